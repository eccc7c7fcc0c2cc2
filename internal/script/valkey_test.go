package script_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var (
	namedVariable = regexp.MustCompile(`(?:local|global|field|upvalue|method) '[^']*' \((a \w+ value)\)`)
	syntaxMistake = regexp.MustCompile(`(Error compiling script).*`)
)

// blur hides the deliberate differences in the words of errors.
func blur(wire string) string {
	return syntaxMistake.ReplaceAllString(namedVariable.ReplaceAllString(wire, "$1"), "$1")
}

func compare(t *testing.T, scripts []string) {
	valkey, differences, errors := startValkey(t), 0, 0
	for _, source := range scripts {
		got, want := run(t, source), valkey(source)
		if want[0] == '-' {
			errors++
		}
		if blur(got) != blur(want) {
			t.Errorf("%.3000s\n got %.400q\nwant %.400q", source, got, want)
			if differences++; differences == 6 {
				t.FailNow()
			}
		}
	}
	if errors > len(scripts)*2/3 {
		t.Errorf("%d of %d scripts fail, so little is compared", errors, len(scripts))
	}
}

func TestFixedScriptsMatchValkey(t *testing.T) {
	t.Parallel()
	compare(t, append(scriptsIn(t, "same_as_valkey.txt"),
		"local t={"+strings.Repeat("1,2,x=3,", 5000)+"unpack({7,8})} return {#t,t[10002],t.x}",
		"return #{"+strings.Repeat("1,", 30000)+"}",
		"return 'a'"+strings.Repeat("..1", 150),
	))
}

// A generator makes random scripts.
type generator struct {
	*rand.Rand
	grammar map[string][]string
}

var symbol = regexp.MustCompile(`<[A-Z]+>`)

// expand replaces each symbol by one of its forms. The first two of those end the recursion.
func (g generator) expand(form string, depth int) string {
	return symbol.ReplaceAllStringFunc(form, func(name string) string {
		forms := g.grammar[name]
		if depth <= 0 && strings.Contains(strings.Join(forms, ""), name) {
			forms = forms[:2]
		}
		return g.expand(forms[g.IntN(len(forms))], depth-1)
	})
}

// randomScripts reads a grammar whose lines have a symbol and some of its forms, with " | " between those.
func randomScripts(t *testing.T, file string, depth int, seed uint64, count int) (scripts []string) {
	g := generator{rand.New(rand.NewPCG(seed, 0)), map[string][]string{}}
	for _, line := range scriptsIn(t, file) {
		name, forms, _ := strings.Cut(line, " ")
		g.grammar[name] = append(g.grammar[name], strings.Split(forms, " | ")...)
	}
	for range count {
		scripts = append(scripts, strings.ReplaceAll(g.expand("<SCRIPT>", depth), "∅", ""))
	}
	return scripts
}

func TestRandomScriptsMatchValkey(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"grammar_language.txt", "grammar_libraries.txt"} {
		for _, depth := range []int{4, 6} {
			t.Run(fmt.Sprint(file, "/", depth), func(t *testing.T) { compare(t, randomScripts(t, file, depth, *seedFlag, *countFlag)) })
		}
	}
}
