package main

import (
	"fmt"
	"strings"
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

// These families need more than their commands: listeners for the first two, and for the last a route that can't span slots sends one command a key.
const blockingPops, pubSub, acrossSlots = "blocking pops", "pub/sub", "across slots"

const addEntry = "XADD $key MAXLEN ~ $all * player $member event $small"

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
	add("strings and keys", smallStrings, largeStrings,
		[]string{"GETRANGE $key 10 20", "SETRANGE $key 10 abc", "APPEND $key x"}, []string{"GET $key", "MGET $key $key $key $key", "SET $key $value"})
	add("strings and keys", counters, counters, []string{"INCR $key"}, nil)
	add("strings and keys", smallStrings, largeStrings, []string{"EXISTS $key", "EXPIRE $key 9999;PERSIST $key"}, nil)
	add("strings and keys", smallHashes, largeHashes, nil, []string{"COPY $key $key:copy;DEL $key:copy"})
	add("hashes", smallHashes, largeHashes,
		[]string{"HGET $key $member", "HSET $key $member $n", "HINCRBY $key $member 1", "HRANDFIELD $key", "HSCAN $key 0"}, []string{"HGETALL $key"})
	add("sets", smallSets, largeSets,
		[]string{"SISMEMBER $key $member", "SADD $key new$n;SREM $key new$n", "SRANDMEMBER $key 5", "SADD $key $unique;SPOP $key"},
		[]string{"SMEMBERS $key", "SINTERCARD 2 $key $key:twin", "SUNIONSTORE $key:union $key $key:twin"})
	add("sets", poolSets, poolSets, []string{"SADD $key $unique;SPOP $key"}, nil)
	add("lists", smallLists, largeLists,
		[]string{"RPUSH $key $member;LPOP $key", "LINDEX $key $n", "LSET $key $n $member", "LRANGE $key 0 19", "LPUSH $key $member;LTRIM $key 0 -2"},
		[]string{
			"LRANGE $key 0 -1", "LPOS $key absent", "SORT_RO $key ALPHA LIMIT 0 10",
			"LINSERT $key BEFORE player:$half new$n;LREM $key 1 new$n",
		})
	add("sorted sets", smallBoards, largeBoards,
		[]string{
			"ZSCORE $key $member", "ZREVRANK $key $member", "ZINCRBY $key 1 $member", "ZADD $key -1 new$n;ZREM $key new$n",
			"ZREVRANGE $key 0 19 WITHSCORES", "ZRANGEBYSCORE $key $n +inf LIMIT 0 20", "ZCOUNT $key $n +inf", "ZSCAN $key 0",
			"ZINCRBY $key 1 $member;ZREVRANK $key $member",
		},
		[]string{"ZRANGE $key 0 -1 WITHSCORES", "ZUNIONSTORE $key:union 2 $key $key:twin", "ZRANGESTORE $key:range $key 0 -1"})
	add("sorted sets", smallBoards, largeBoards, []string{
		"ZREVAROUND $key $member 5", "ZMREVRANK $key" + strings.Repeat(" $any", 20), "ZINCRTIE $key 1 $member 0.5", "FREEZE $key;THAW $key",
	}, nil)
	add("scripts", smallBoards, largeBoards,
		[]string{"EVALSHA $update 1 $key 1 $member", "EVALSHA $long 1 $key 1 $member", "EVALSHA_RO $rank 1 $key $member"}, []string{"EVALSHA_RO $json 1 $key"})
	add("scripts", hotBoard, hotBoard, []string{"ZINCRBY $key $n $member", "EVALSHA $update 1 $key $n $member"}, nil)
	add("field expiry", smallLeases, largeLeases, []string{
		"HGET $key $member", "HTTL $key FIELDS 1 $member", "HEXPIRE $key 9999 FIELDS 1 $member", "HSETEX $key EX 9999 FIELDS 1 $member $n",
	}, []string{"HGETALL $key"})
	add("streams", smallStreams, largeStreams, []string{"XRANGE $key 1-$n + COUNT 10"}, []string{"XREVRANGE $key + -"})
	add("streams", smallStreams, largeStreams,
		[]string{addEntry, addEntry + ";XREADGROUP GROUP workers one COUNT 1 NOACK STREAMS $key >"}, nil)
	add("bits", smallBitmaps, largeBitmaps,
		[]string{"GETBIT $key $bit", "SETBIT $key $bit 1", "BITFIELD $key INCRBY u8 $bit 1"}, []string{"BITCOUNT $key", "BITOP AND $key:both $key $key:twin"})
	add("HyperLogLog", smallSketches, largeSketches,
		[]string{"PFADD $key $member", "PFCOUNT $key", "PFCOUNT $key $key:twin", "PFMERGE $key:union $key $key:twin"}, nil)
	add("geo", smallMaps, largeMaps, []string{
		"GEOADD $key $degrees $degrees $member", "GEODIST $key $member $any", "GEOSEARCH $key FROMMEMBER $member BYRADIUS 2 km ASC COUNT 10",
	}, []string{"GEOSEARCHSTORE $key:near $key FROMLONLAT 0.5 0.5 BYBOX 60 60 km"})
	add(blockingPops, smallMessages, largeMessages, nil, []string{"RPUSH $key $value;BLPOP $key:done 30"})
	add(pubSub, smallMessages, largeMessages, nil, []string{"PUBLISH $key $value"})
	add(acrossSlots, smallStrings, largeStrings, nil, []string{"MGET" + strings.Repeat(" $elsewhere", 4), "MSET" + strings.Repeat(" $elsewhere $value", 4)})
	return cases
}

func (c timedCase) templates() (templates [][]string) {
	for command := range strings.SplitSeq(c.commands, ";") {
		templates = append(templates, strings.Fields(command))
	}
	return templates
}

func (c timedCase) String() string {
	return fmt.Sprintf("%s | %s | %s", c.family, c.name(), c.data.name)
}

func (c timedCase) name() string {
	var names []string
	for _, template := range c.templates() {
		names = append(names, template[0])
	}
	if _, rest, runsScript := strings.Cut(c.commands, "EVALSHA"); runsScript {
		_, name, _ := strings.Cut(rest, "$")
		names[0] += " " + strings.Fields(name)[0]
	}
	switch {
	case strings.Contains(c.commands, " 0 -1"), strings.HasSuffix(c.commands, " + -"):
		names[0] += " of all"
	case strings.Contains(c.commands, ":twin"):
		names[0] += " of two"
	}
	return strings.Join(names, "+")
}
