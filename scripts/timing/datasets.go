package main

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// A dataset is some keys of one shape. Each has a hash tag of its own, which the keys derived from it share.
type dataset struct {
	name           string
	keys, elements int
	// load is a command's start, and element what it takes for each of them. Without that, each gets a command of its own.
	load, element string
}

var (
	smallStrings  = dataset{"100 B", 10_000, 1, "SET $key", "$small"}
	largeStrings  = dataset{"100 KB", 300, 1, "SET $key", "$large"}
	counters      = dataset{"integer", 10_000, 1, "SET $key", "1"}
	smallHashes   = dataset{"20 fields", 3000, 20, "HSET $key", "$member $n"}
	largeHashes   = dataset{"20,000 fields", 12, 20_000, "HSET $key", "$member $n"}
	smallSets     = dataset{"50 members", 3000, 50, "SADD $key", "$member"}
	poolSets      = dataset{"300 members", 12, 300, "SADD $key", "$member"}
	largeSets     = dataset{"20,000 members", 12, 20_000, "SADD $key", "$member"}
	smallLists    = dataset{"50 elements", 3000, 50, "RPUSH $key", "$member"}
	largeLists    = dataset{"20,000 elements", 12, 20_000, "RPUSH $key", "$member"}
	smallBoards   = dataset{"100 scores", 3000, 100, "ZADD $key", "$n $member"}
	largeBoards   = dataset{"20,000 scores", 12, 20_000, "ZADD $key", "$n $member"}
	hotBoard      = dataset{"one board of 1,000,000", 1, 1_000_000, "ZADD $key", "$n $member"}
	smallLeases   = dataset{"15 expiring fields", 3000, 15, "HSETEX $key EX 9999 FIELDS 1 $member $n", ""}
	largeLeases   = dataset{"30,000 expiring fields", 6, 30_000, smallLeases.load, ""}
	smallStreams  = dataset{"30 entries", 2000, 30, "XADD $key 1-$n player $member event $small", ""}
	largeStreams  = dataset{"30,000 entries", 6, 30_000, smallStreams.load, ""}
	smallBitmaps  = dataset{"bitmap of 300 B", 5000, 3, "APPEND $key $small", ""}
	largeBitmaps  = dataset{"bitmap of 3 MB", 6, 30, "APPEND $key $large", ""}
	smallSketches = dataset{"150 counted", 2000, 150, "PFADD $key", "$unique"}
	largeSketches = dataset{"30,000 counted", 24, 30_000, "PFADD $key", "$unique"}
	smallMaps     = dataset{"40 places", 3000, 40, "GEOADD $key", "$degrees $degrees $member"}
	largeMaps     = dataset{"30,000 places", 12, 30_000, "GEOADD $key", "$degrees $degrees $member"}
	smallMessages = dataset{"messages of 100 B", 24, 1, "", "$small"}
	largeMessages = dataset{"messages of 100 KB", 6, 1, "", "$large"}
)

const makeTwin = "COPY $key $key:twin REPLACE"

// afterLoad has the command that completes a key, by its dataset's load. A twin is there to be combined with.
var afterLoad = map[string]string{
	smallSets.load: makeTwin, smallBoards.load: makeTwin, smallBitmaps.load: makeTwin, smallSketches.load: makeTwin,
	smallStreams.load: "XGROUP CREATE $key workers $",
}

// noise is what values are cut from, so that no store can compress them.
var noise = func() string {
	text := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // never fails
	return string(text)
}()

func randomValue(size int) string { return noise[rand.N(len(noise)-size):][:size] }

// keyStart tells a key from a value.
const keyStart = "{timed "

func memberName(n int) string { return "player:" + strconv.Itoa(n) }

// expand returns a template's words for one key and one of its elements.
func (d dataset) expand(template []string, key, n int) []any {
	words := make([]any, len(template))
	for i, word := range template {
		words[i] = d.expandWord(word, key, n)
	}
	return words
}

func (d dataset) expandWord(word string, key, n int) string {
	if suffix, isKey := strings.CutPrefix(word, "$key"); isKey {
		return keyStart + d.name + strconv.Itoa(key) + "}" + suffix
	}
	prefix, variable, _ := strings.Cut(word, "$")
	if script := timedScripts[variable]; script != nil {
		return script.Hash()
	}
	switch variable {
	case "n":
		return prefix + strconv.Itoa(n)
	case "half":
		return prefix + strconv.Itoa(d.elements/2)
	case "tenth":
		return prefix + strconv.Itoa(d.elements/10)
	case "member":
		return memberName(n)
	case "any":
		return memberName(rand.N(d.elements))
	case "unique":
		return memberName(rand.Int())
	case "value":
		return d.expandWord(d.element, key, n)
	case "small":
		return randomValue(100)
	case "large":
		return randomValue(100_000)
	case "all":
		return strconv.Itoa(d.elements)
	case "bit":
		return strconv.Itoa(rand.N(8 * d.elements * len(d.expandWord(d.load[strings.LastIndex(d.load, "$"):], key, n))))
	case "degrees":
		return strconv.FormatFloat(rand.Float64(), 'f', 5, 64)
	case "elsewhere":
		return d.expandWord("$key", rand.N(d.keys), n)
	}
	return word
}

// loadCommands returns the commands that make one of the keys afresh.
func (d dataset) loadCommands(key int) [][]any {
	chunk := 1000
	if d.element == "" {
		chunk = 1
	}
	commands := [][]any{d.expand([]string{"DEL", "$key"}, key, 0)}
	for first := 0; first < d.elements && d.load != ""; first += chunk {
		command := d.expand(strings.Fields(d.load), key, first)
		for n := first; n < min(first+chunk, d.elements); n++ {
			command = append(command, d.expand(strings.Fields(d.element), key, n)...)
		}
		commands = append(commands, command)
	}
	if last, found := afterLoad[d.load]; found {
		commands = append(commands, d.expand(strings.Fields(last), key, 0))
	}
	return commands
}
