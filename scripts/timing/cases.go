package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// A dataset is some keys of one shape. Each has a hash tag of its own, which the keys derived from it share.
type dataset struct {
	name           string
	keys, elements int
	// load is a command's start, and element what it takes for each of them.
	load, element string
}

var (
	smallStrings = dataset{"100 B", 10_000, 1, "SET $key", "$small"}
	largeStrings = dataset{"100 KB", 300, 1, "SET $key", "$large"}
	counters     = dataset{"integer", 10_000, 1, "SET $key", "1"}
	smallHashes  = dataset{"20 fields", 3000, 20, "HSET $key", "$member $n"}
	largeHashes  = dataset{"20,000 fields", 12, 20_000, "HSET $key", "$member $n"}
	smallSets    = dataset{"50 members", 3000, 50, "SADD $key", "$member"}
	poolSets     = dataset{"300 members", 12, 300, "SADD $key", "$member"}
	largeSets    = dataset{"20,000 members", 12, 20_000, "SADD $key", "$member"}
	smallLists   = dataset{"50 elements", 3000, 50, "RPUSH $key", "$member"}
	largeLists   = dataset{"20,000 elements", 12, 20_000, "RPUSH $key", "$member"}
	smallBoards  = dataset{"100 scores", 3000, 100, "ZADD $key", "$n $member"}
	largeBoards  = dataset{"20,000 scores", 12, 20_000, "ZADD $key", "$n $member"}
	hotBoard     = dataset{"one board of 1,000,000", 1, 1_000_000, "ZADD $key", "$n $member"}
)

// A timedCase is a command, or several that take turns and leave the data as it was.
type timedCase struct {
	family   string
	data     dataset
	commands string // separated by semicolons
	// heavy marks a command that handles a whole large value, and so is not pipelined.
	heavy bool
}

// scripts stand in, on Valkey, for the commands that it lacks.
var scripts = map[string]string{
	"ZREVAROUND": `local r = redis.call('ZREVRANK', KEYS[1], ARGV[1]) local first = math.max(r - ARGV[2], 0)
		return {r, first, redis.call('ZREVRANGE', KEYS[1], first, r + ARGV[2], 'WITHSCORES')}`,
	"ZMREVRANK": `local all = {} for i, m in ipairs(ARGV) do all[i] = redis.call('ZREVRANK', KEYS[1], m, 'WITHSCORE') end return all`,
	"ZINCRTIE": `local s = math.floor(redis.call('ZSCORE', KEYS[1], ARGV[2]) or 0) + ARGV[1] + ARGV[3]
		redis.call('ZADD', KEYS[1], s, ARGV[2]) return tostring(s)`,
	"FREEZE": `return redis.call('SET', KEYS[1] .. ':frozen', 1)`,
	"THAW":   `return redis.call('DEL', KEYS[1] .. ':frozen')`,
}

func allCases() (cases []timedCase) {
	// The commands of whole are heavy on large values.
	add := func(family string, small, large dataset, point, whole []string) {
		for i, commands := range append(point, whole...) {
			cases = append(cases, timedCase{family, small, commands, false})
			if large != small {
				cases = append(cases, timedCase{family, large, commands, i >= len(point)})
			}
		}
	}
	add("string", smallStrings, largeStrings,
		[]string{"GETRANGE $key 10 20", "SETRANGE $key 10 abc", "APPEND $key x"}, []string{"GET $key", "MGET $key $key $key $key", "SET $key $value"})
	add("string", counters, counters, []string{"INCR $key"}, nil)
	add("key", smallStrings, largeStrings, []string{"EXISTS $key", "EXPIRE $key 9999;PERSIST $key"}, nil)
	add("key", smallHashes, largeHashes, nil, []string{"COPY $key $key:copy;DEL $key:copy"})
	add("hash", smallHashes, largeHashes,
		[]string{"HGET $key $member", "HSET $key $member $n", "HINCRBY $key $member 1", "HRANDFIELD $key", "HSCAN $key 0"}, []string{"HGETALL $key"})
	add("set", smallSets, largeSets,
		[]string{"SISMEMBER $key $member", "SADD $key new$n;SREM $key new$n", "SRANDMEMBER $key 5", "SADD $key $unique;SPOP $key"},
		[]string{"SMEMBERS $key", "SINTERCARD 2 $key $key:twin", "SUNIONSTORE $key:union $key $key:twin"})
	add("set", poolSets, poolSets, []string{"SADD $key $unique;SPOP $key"}, nil)
	add("list", smallLists, largeLists,
		[]string{"RPUSH $key $member;LPOP $key", "LINDEX $key $n", "LSET $key $n $member", "LRANGE $key 0 19", "LPUSH $key $member;LTRIM $key 0 -2"},
		[]string{
			"LRANGE $key 0 -1", "LPOS $key absent", "SORT_RO $key ALPHA LIMIT 0 10",
			"LINSERT $key BEFORE player:$half new$n;LREM $key 1 new$n",
		})
	add("zset", smallBoards, largeBoards,
		[]string{
			"ZSCORE $key $member", "ZREVRANK $key $member", "ZINCRBY $key 1 $member", "ZADD $key -1 new$n;ZREM $key new$n",
			"ZREVRANGE $key 0 19 WITHSCORES", "ZRANGEBYSCORE $key $n +inf LIMIT 0 20", "ZCOUNT $key $n +inf", "ZSCAN $key 0",
			"ZINCRBY $key 1 $member;ZREVRANK $key $member",
		},
		[]string{"ZRANGE $key 0 -1 WITHSCORES", "ZUNIONSTORE $key:union 2 $key $key:twin", "ZRANGESTORE $key:range $key 0 -1"})
	add("leaderboard", smallBoards, largeBoards, []string{
		"ZREVAROUND $key $member 5", "ZMREVRANK $key" + strings.Repeat(" $any", 20), "ZINCRTIE $key 1 $member 0.5", "FREEZE $key;THAW $key",
	}, nil)
	add("script", smallBoards, largeBoards,
		[]string{"EVALSHA $update 1 $key 1 $member", "EVALSHA $long 1 $key 1 $member", "EVALSHA_RO $rank 1 $key $member"}, []string{"EVALSHA_RO $json 1 $key"})
	add("script", hotBoard, hotBoard, []string{"ZINCRBY $key $n $member", "EVALSHA $update 1 $key $n $member"}, nil)
	return cases
}

func (c timedCase) templates() (templates [][]string) {
	for command := range strings.SplitSeq(c.commands, ";") {
		templates = append(templates, strings.Fields(command))
	}
	return templates
}

func (c timedCase) String() string {
	var names []string
	for _, template := range c.templates() {
		names = append(names, template[0])
	}
	if _, rest, runsScript := strings.Cut(c.commands, "EVALSHA"); runsScript {
		_, name, _ := strings.Cut(rest, "$")
		names[0] += " " + strings.Fields(name)[0]
	}
	if strings.Contains(c.commands, " 0 -1") {
		names[0] += " of all"
	}
	return fmt.Sprintf("%s | %s | %s", c.family, strings.Join(names, "+"), c.data.name)
}

var smallValue, largeValue = strings.Repeat("v", 100), strings.Repeat("v", 100_000)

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
		return "{" + d.name + strconv.Itoa(key) + "}" + suffix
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
		return smallValue
	case "large":
		return largeValue
	}
	return word
}

// loadCommands returns the commands that make one of the keys afresh. A set gets a twin to be combined with.
func (d dataset) loadCommands(key int) [][]any {
	const chunk = 1000
	commands := [][]any{d.expand([]string{"DEL", "$key"}, key, 0)}
	for first := 0; first < d.elements; first += chunk {
		command := d.expand(strings.Fields(d.load), key, 0)
		for n := first; n < min(first+chunk, d.elements); n++ {
			command = append(command, d.expand(strings.Fields(d.element), key, n)...)
		}
		commands = append(commands, command)
	}
	if d.load == smallSets.load || d.load == smallBoards.load {
		commands = append(commands, d.expand([]string{"COPY", "$key", "$key:twin", "REPLACE"}, key, 0))
	}
	return commands
}
