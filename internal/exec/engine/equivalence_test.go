package engine_test

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/proto/resp"
)

// This file holds every way in which the differential test lets the two sides
// differ. Each is something Valkey leaves undefined, or is in docs/commands.md#differences-from-valkey.

// clockSlack is how far apart, in milliseconds, the two sides may run one command.
const clockSlack = 30_000

func hasWord(args []string, words ...string) bool {
	return slices.ContainsFunc(args, func(arg string) bool { return slices.Contains(words, strings.ToLower(arg)) })
}

func isNamed(args []string, names ...string) bool { return hasWord(args[:1], names...) }

func isRandom(args []string) bool {
	return isNamed(args, "spop", "srandmember", "hrandfield", "zrandmember")
}

func usesNameOrder(args []string) bool {
	return strings.Contains(args[0], "lex") || hasWord(args, "bylex")
}

// isIncomparable picks out the commands that neither side is sent.
func isIncomparable(args []string) bool {
	limit := slices.Index(args[:len(args)-1], "LIMIT")
	isRange := strings.Contains(args[0], "range") && args[0][0] == 'z'
	switch {
	case isRandom(args) && len(args) > 2:
		// Tallow refuses a count that would exhaust Valkey's memory.
		count, _ := strconv.ParseInt(args[2], 10, 64)
		return count < -1_000_000
	case isRange && limit > 0 && strings.HasPrefix(args[limit+1], "-"):
		// A negative offset selects nothing, except in Valkey's large encoding.
		return true
	case isNamed(args, "pfcount"):
		// Valkey stores one key's count in its string.
		return len(args) == 2
	case isNamed(args, "lset") && len(args) > 2:
		// Valkey lets a huge index wrap round.
		return len(args[2]) > 18
	case isNamed(args, "hgetdel", "hpersist", "httl", "hpttl", "hexpiretime", "hpexpiretime"):
		// Valkey takes any word for FIELDS.
		return len(args) > 2 && args[2] != "FIELDS"
	case isRange || isNamed(args, "zcount"):
		// Valkey reads a blank bound as 0, and skips spaces before a number.
		return slices.ContainsFunc(args, func(arg string) bool {
			bound := strings.TrimLeft(arg, "(")
			return bound == "" || bound[0] == ' '
		})
	default:
		return false
	}
}

// riskyWeights returns the operands of an intersection, and by their position the weights that can make a product NaN.
func riskyWeights(args []string) (keys []string, weights map[int]float64) {
	at := 1 + strings.Count(args[0], "store")
	if !isNamed(args, "zinter", "zinterstore") || len(args) <= at {
		return nil, nil
	}
	count, _ := strconv.Atoi(args[at])
	if count < 1 || count >= len(args)-at {
		return nil, nil
	}
	keys, options := args[at+1:at+1+count], args[at+1+count:]
	for i := range len(options) - count {
		if !strings.EqualFold(options[i], "weights") {
			continue
		}
		weights = map[int]float64{}
		for position, text := range options[i+1 : i+1+count] {
			if weight, err := strconv.ParseFloat(text, 64); err == nil && (weight == 0 || math.IsInf(weight, 0)) {
				weights[position] = weight
			}
		}
	}
	return keys, weights
}

// multipliesZeroByInfinity reports whether an intersection does so for a member of its result.
// Valkey 9.1.0 takes that for 0 only in the smallest operand (valkeyfixes_test.go).
func (p *pair) multipliesZeroByInfinity(args []string) bool {
	keys, weights := riskyWeights(args)
	for position, weight := range weights {
		members := flatten(p.valkey.call(slices.Concat(words("zinter", strconv.Itoa(len(keys))), keys)...))
		for _, text := range flatten(p.valkey.call(slices.Concat(words("zmscore", keys[position]), members)...)) {
			if score, err := strconv.ParseFloat(text, 64); err == nil && math.IsNaN(score*weight) {
				return true
			}
		}
	}
	return false
}

// unfitForBlock picks out commands that cannot be compared without looking between them.
func unfitForBlock(args []string) bool {
	cmd, err := parse(args)
	_, risky := riskyWeights(args)
	return err != nil || !strings.HasPrefix(string(cmd.Key), "{t}") || isIncomparable(args) || isRandom(args) || usesNameOrder(args) || strings.HasSuffix(args[0], "scan") ||
		strings.HasPrefix(args[0], "sort") || len(risky) > 0
}

func equivalent(args []string, got, want resp.Value) bool {
	switch {
	case got.Kind != want.Kind:
		return false
	case got.Kind == resp.Error:
		return errorClass(got) == errorClass(want)
	case isNamed(args, "pttl", "pexpiretime") && want.Int > 0:
		return max(got.Int-want.Int, want.Int-got.Int) < clockSlack
	case isNamed(args, "ttl", "expiretime") && want.Int > 0:
		return max(got.Int-want.Int, want.Int-got.Int) < clockSlack/1000
	case isNamed(args, "httl", "hpttl", "hexpiretime", "hpexpiretime"):
		return slices.EqualFunc(got.Elements, want.Elements, func(got, want resp.Value) bool { return equivalent(words(args[0][1:]), got, want) })
	case strings.HasPrefix(args[0], "geo"):
		return slices.Equal(asPlaces(args, got), asPlaces(args, want))
	case isNamed(args, "hgetall"):
		return slices.Equal(sortedGroups(flatten(got), 2), sortedGroups(flatten(want), 2))
	case isNamed(args, "hkeys", "hvals", "keys", "smembers", "sunion", "sinter", "sdiff"):
		return slices.Equal(sortedGroups(flatten(got), 1), sortedGroups(flatten(want), 1))
	case isNamed(args, "xinfo", "xpending"):
		return withoutStreamTimes(got).String() == withoutStreamTimes(withoutTrimmedLag(want, math.MaxInt64)).String()
	case args[0][0] == 'z', strings.HasPrefix(args[0], "bz"):
		return withPlainScores(got).String() == withPlainScores(want).String()
	default:
		return got.String() == want.String()
	}
}

// omitsLength picks out the command whose reply has lags, but not the length of their stream.
func omitsLength(args []string) bool {
	return len(args) == 3 && isNamed(args, "xinfo") && strings.EqualFold(args[1], "groups")
}

// withoutTrimmedLag lowers the lags of Valkey 9.1.0, which count trimmed entries, to the length of their stream, as given or as the reply shows it.
func withoutTrimmedLag(reply resp.Value, length int64) resp.Value {
	reply.Elements = slices.Clone(reply.Elements)
	for i := range reply.Elements {
		switch name, part := reply.Elements[max(i-1, 0)].Text(), &reply.Elements[i]; {
		case part.Kind != resp.Int:
			*part = withoutTrimmedLag(*part, length)
		case name == "length":
			length = part.Int
		case name == "lag":
			part.Int = min(part.Int, length)
		}
	}
	return reply
}

// withPlainScores rewrites the two scores that Valkey prints in more than one way:
// -0, which only its large encoding keeps, and numbers of 17 digits, for which it
// does not always find the shortest form.
func withPlainScores(value resp.Value) resp.Value {
	if number, err := strconv.ParseFloat(value.Text(), 64); err == nil {
		if number == 0 {
			value.Bytes = []byte("0")
		} else if len(value.Bytes) >= 17 {
			value.Bytes = resp.FormatDouble(nil, number)
		}
	}
	for i, element := range value.Elements {
		value.Elements[i] = withPlainScores(element)
	}
	return value
}

// asNumbers prints every number in one way, since ZSCAN on Valkey's large encoding
// prints scores unlike its other commands.
func asNumbers(texts []string) []string {
	for i, text := range texts {
		if number, err := strconv.ParseFloat(text, 64); err == nil && number == 0 {
			texts[i] = "0"
		} else if err == nil {
			texts[i] = strconv.FormatFloat(number, 'g', -1, 64)
		}
	}
	return texts
}

// errorClass is an error's text, cut short where the two sides word the rest differently.
func errorClass(failure resp.Value) string {
	for _, start := range []string{"ERR string exceeds maximum allowed size", "ERR unknown type name", "ERR member "} {
		if strings.HasPrefix(failure.Text(), start) {
			return start
		}
	}
	return failure.Text()
}

// flatten lists the texts in a reply, whatever its nesting.
func flatten(value resp.Value) (texts []string) {
	if value.Kind == resp.Bulk || value.Kind == resp.Double {
		return []string{value.Text()}
	}
	for _, element := range value.Elements {
		texts = append(texts, flatten(element)...)
	}
	return texts
}

func sortedGroups(texts []string, width int) (groups []string) {
	for group := range slices.Chunk(texts, width) {
		groups = append(groups, strconv.Quote(strings.Join(group, "|")))
	}
	slices.Sort(groups)
	return groups
}
