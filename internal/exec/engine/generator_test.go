package engine_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
)

// generator makes random commands from the syntax column of the command table, so
// that a new row is tested, and its documented syntax with it, without more work.
type generator struct {
	*rand.Rand
	specs []*command.Spec
	// population is how many members the collections draw from.
	population int
	spec       *command.Spec
	// isForValkey leaves out what Tallow has taken from Valkey 9.2, since the tests compare with 9.1.
	isForValkey bool
}

func newGenerator(seed uint64, population int, include func(*command.Spec) bool) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), population: population}
	for _, spec := range command.All() {
		if spec.Is(command.Read|command.Write) && !spec.Is(command.PerPartition|command.CarriesStep|command.FeedsCopies) && spec.Group != "scripting" && include(spec) {
			g.specs = append(g.specs, spec)
		}
	}
	g.spec = g.specs[0] // a key may be drawn before the first command
	return g
}

// placeholders fills those words of a group's syntax that the generator does not know, or that mean something else there.
var placeholders = map[groupWord]func(g *generator, syntax []string) string{}

type groupWord struct{ group, word string }

func addPlaceholders(group string, words map[string]func(*generator) string) {
	for word, fill := range words {
		placeholders[groupWord{group, word}] = func(g *generator, _ []string) string { return fill(g) }
	}
}

var (
	integers = strings.Fields("0 0 1 1 2 3 5 10 50 200 -1 -1 -2 -3 -10 -200")
	oddities = append(strings.Fields(`9223372036854775807 -9223372036854775808 9223372036854775808
		-9223372036854775807 4611686018427387904 oops 1.5 +1 01 -0 1e3 nan ( 1_0`), "", " 1", "1 ")
	decimals = strings.Fields(`0 1 1 2 3 -1 0.1 0.2 1.5 -2.5 1e2 3.0 .5 5. 1e-7 0.000001234 1e17 1e21 123456789.125
		inf -inf +inf 1.7e308 4.9e-324 1e400 1e-400`)
	lifetimes = strings.Fields("1000000 900000000 1000000 900000000 5 0 -5")
	moments   = strings.Fields("1 0 4000000000 4000000000000 5000000000000")
	patterns  = strings.Fields(`* m* *1 m? m[1-3]* [^m]* m\1 *[ m[3-1] ?? **2* [a-`)
)

func (g *generator) oneOf(choices []string) string { return choices[g.IntN(len(choices))] }

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) key() string {
	at := slices.IndexFunc(valueTypes, func(cases typeCases) bool { return cases.group == g.spec.Group })
	if at < 0 || g.chance(7) {
		at = g.IntN(len(valueTypes))
	}
	return g.oneOf(valueTypes[at].keys)
}

// keyAmong is key for a family that has no type of its own.
func (g *generator) keyAmong(usual ...string) string {
	if g.chance(7) {
		return g.oneOf(words("{t}h1", "{t}l1"))
	}
	return g.oneOf(usual)
}

func (g *generator) member() string {
	switch n := strconv.Itoa(g.IntN(g.population)); {
	case g.chance(3):
		return g.oneOf([]string{"", "\xff\x00\r\n", strings.Repeat("long", 40)})
	case g.chance(30):
		return n
	default:
		return "m" + n
	}
}

func (g *generator) number(usual []string) string {
	if g.chance(6) {
		return g.oneOf(oddities)
	}
	return g.oneOf(usual)
}

func (g *generator) bound(args []string) string {
	if strings.Contains(g.spec.Name, "lex") || slices.Contains(args, "BYLEX") {
		return g.oneOf([]string{"-", "+", "[" + g.member(), "(" + g.member(), "[" + g.member(), g.member()})
	}
	if strings.Contains(g.spec.Name, "score") || g.spec.Name == "zcount" || slices.Contains(args, "BYSCORE") {
		return g.oneOf([]string{"", "", "("}) + g.number(slices.Concat(decimals, integers))
	}
	return g.number(integers)
}

// fill returns a value for a placeholder of the syntax.
func (g *generator) fill(placeholder string, args []string) string {
	if own := placeholders[groupWord{g.spec.Group, placeholder}]; own != nil {
		return own(g, args)
	}
	switch placeholder {
	case "key", "key1", "key2", "newkey", "source", "destination":
		return g.key()
	case "member", "field", "element", "pivot":
		return g.member()
	case "value", "old":
		return g.oneOf([]string{g.member(), g.number(integers), g.number(decimals), g.member() + g.member() + g.member()})
	case "score", "weight", "tiebreak":
		return g.number(decimals)
	case "increment":
		if strings.HasSuffix(g.spec.Name, "float") {
			return g.number(decimals)
		}
	case "min", "max", "start", "stop":
		return g.bound(args)
	case "seconds", "milliseconds":
		return g.number(lifetimes)
	case "unix-seconds", "unix-milliseconds":
		return g.number(moments)
	case "pattern":
		if g.spec.Is(command.FollowsPatterns) {
			return g.oneOf([]string{"#", "nosort", "{t}s*", "{t}h*->m1"})
		}
		return g.oneOf(patterns)
	case "cursor", "0":
		return "0"
	}
	return g.number(integers)
}

// expand picks one reading of a syntax, leaving its placeholders in.
func (g *generator) expand(syntax string) (words []string) {
	for syntax = strings.TrimSpace(syntax); syntax != ""; syntax = strings.TrimSpace(syntax) {
		if syntax[0] != '[' {
			var word string
			word, syntax, _ = strings.Cut(syntax, " ")
			words = append(words, g.oneOf(strings.Split(word, "|")))
			continue
		}
		end := closingBracket(syntax)
		words = append(words, g.expandOption(syntax[1:end], words)...)
		syntax = syntax[end+1:]
	}
	return words
}

func closingBracket(syntax string) int {
	for i, depth := 0, 0; ; i++ {
		switch syntax[i] {
		case '[':
			depth++
		case ']':
			if depth--; depth == 0 {
				return i
			}
		}
	}
}

func (g *generator) expandOption(option string, before []string) (words []string) {
	option, repeats := strings.CutSuffix(option, " ...")
	switch {
	case option == "WEIGHTS weight" && g.chance(50):
		return append([]string{"WEIGHTS"}, slices.Repeat([]string{"weight"}, countOf(before, "key"))...)
	case option == "WEIGHTS weight":
		return nil
	case repeats:
		return slices.Repeat(strings.Fields(option), g.IntN(4))
	case g.chance(60):
		return nil
	case strings.HasPrefix(option, "AGGREGATE"):
		return g.expand(option)
	default:
		return g.expand(g.oneOf(strings.Split(option, "|")))
	}
}

func countOf(words []string, word string) int {
	return len(slices.DeleteFunc(slices.Clone(words), func(other string) bool { return other != word }))
}

// command returns a random command, which now and then is damaged on purpose.
func (g *generator) command() []string {
	for {
		if args := g.anyCommand(); !g.isForValkey || args[0] != "delex" && !slices.Contains(args, "IFNE") {
			return args
		}
	}
}

func (g *generator) anyCommand() []string {
	g.spec = g.specs[g.IntN(len(g.specs))]
	words := g.expand(g.spec.Syntax)
	args := []string{g.spec.Name}
	for _, word := range words {
		switch {
		case word == "numkeys" || word == "numfields":
			word = strconv.Itoa(countOf(words, strings.TrimSuffix(word[len("num"):], "s")))
		case word == strings.ToLower(word):
			word = g.fill(word, words)
		}
		args = append(args, word)
	}
	if g.chance(12) && len(args) > 2 {
		return g.damage(args)
	}
	return args
}

// damage drops an argument, or inserts a keyword, which is how flags come to conflict.
func (g *generator) damage(args []string) []string {
	at := 2 + g.IntN(len(args)-2)
	keywords := strings.FieldsFunc(g.spec.Syntax+" BOGUS", func(r rune) bool { return r < 'A' || r > 'Z' })
	if g.chance(30) {
		return slices.Delete(args, at, at+1)
	}
	return slices.Insert(args, at+g.IntN(2), g.oneOf(keywords))
}

// refill returns commands that replace one key with a full value of its own type.
func (g *generator) refill() [][]string {
	kind := valueTypes[g.IntN(len(valueTypes))]
	key := g.oneOf(kind.keys)
	return [][]string{{"del", key}, kind.refill(g, key)}
}

// withElements adds some to a command. Either all of them are plain or none is.
func (g *generator) withElements(args []string, element func(plain bool) []string) []string {
	plain := g.chance(40)
	for range 1 + g.IntN(g.population) {
		args = append(args, element(plain)...)
	}
	return args
}

// sortable returns a member. A plain one is a number, which suits SORT.
func (g *generator) sortable(plain bool) []string {
	if plain {
		return words(strconv.Itoa(g.IntN(g.population)))
	}
	return words(g.member())
}
