// Package luatext tells what the text of a script proves, without compiling it.
package luatext

import (
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// MayPublish is false only if a script can't send a message. It must then reach redis.call and redis.pcall
// only by those names or by a local's, and give each use a literal that names another command.
func MayPublish(text string) bool {
	scanner, lexer := parse.NewScanner(strings.NewReader(withoutShebang(text)), ""), new(parse.Lexer)
	w := window{aliases: map[string]bool{}}
	for w.at(0).Type != parse.EOF {
		next, err := scanner.Scan(lexer)
		if err != nil {
			return true
		}
		w.tokens[copy(w.tokens[:], w.tokens[1:])] = next
		if !w.isHarmless() {
			return true
		}
	}
	return false
}

func withoutShebang(text string) string {
	if strings.HasPrefix(text, "#!") {
		_, text, _ = strings.Cut(text, "\n")
	}
	return text
}

const behind, ahead = 3, 5

// A window has the tokens around one.
type window struct {
	tokens [behind + 1 + ahead]ast.Token
	// aliases has the names of the locals that were given such a function.
	aliases map[string]bool
}

func (w *window) at(offset int) *ast.Token { return &w.tokens[behind+offset] }

func (w *window) is(offset int, types ...int) bool { return slices.Contains(types, w.at(offset).Type) }

func (w *window) names(offset int, names ...string) bool {
	return w.is(offset, parse.TIdent) && slices.Contains(names, w.at(offset).Str)
}

func (w *window) isHarmless() bool {
	switch {
	case !w.is(0, parse.TIdent) || w.is(-1, '.', ':'):
		return true
	case w.aliases[w.at(0).Str] && !w.is(-1, parse.TLocal):
		return w.callsOther(1)
	case !w.names(0, "redis", "server"):
		return !w.names(0, "_G", "load", "loadstring")
	case !w.is(1, '.'):
		return false
	case !w.names(2, "call", "pcall"):
		return true
	case w.is(-3, parse.TLocal) && w.is(-1, '=') && w.is(3, ';', parse.TIdent, parse.TLocal, parse.TIf, parse.TFor, parse.TWhile, parse.TReturn):
		w.aliases[w.at(-2).Str] = true
		return true
	}
	return w.callsOther(3)
}

// callsOther reports whether a list of arguments starts at an offset, with the name of a command that does not publish.
func (w *window) callsOther(offset int) bool {
	isLiteral := w.is(offset, '(') && w.is(offset+1, parse.TString) && w.is(offset+2, ',', ')')
	return isLiteral && !strings.HasSuffix(strings.ToLower(w.at(offset+1).Str), "publish")
}
