package command

import (
	"maps"
	"slices"
	"strings"
)

// A command's categories, and what it needs of its keys, follow from its flags and its family. The lists here hold only
// what Valkey decides command by command, and may name commands that Tallow leaves out. Tests of package acl compare with Valkey.

// Categories lists those by which a user's rules can name commands, in Valkey's order.
var Categories = strings.Fields("keyspace read write set sortedset list hash string bitmap hyperloglog geo stream " +
	"pubsub admin fast slow blocking dangerous connection transaction scripting")

func setOf(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}

// groupCategories has the families whose category is not their name.
var groupCategories = map[string]string{"generic": "keyspace", "sorted-set": "sortedset", "transactions": "transaction"}

var extraMembers = map[string]map[string]bool{
	"fast": setOf(`unlink exists touch type renamenx expire pexpire expireat pexpireat persist ttl pttl expiretime pexpiretime dbsize move swapdb
		get setnx getset getdel getex delifeq delex mget append strlen incr decr incrby decrby incrbyfloat getbit bitfield_ro pfadd
		hset hmset hsetnx hget hmget hgetdel hdel hexists hlen hstrlen hincrby hincrbyfloat
		hexpire hpexpire hexpireat hpexpireat hpersist httl hpttl hexpiretime hpexpiretime hgetex hsetex
		lpush rpush lpushx rpushx lpop rpop llen sadd srem smove spop scard sismember smismember
		zadd zincrby zrem zcard zscore zmscore zrank zrevrank zcount zlexcount zpopmin zpopmax bzpopmin bzpopmax
		xadd xdel xlen xack xclaim xautoclaim xsetid publish spublish multi discard watch unwatch
		ping echo auth hello select readonly readwrite asking reset quit role time
		version freeze thaw frozen zmrank zmrevrank zincrtie`),
	"admin": setOf(`role config|get config|set config|resetstat config|rewrite slowlog|get slowlog|len slowlog|reset
		client|list client|kill client|pause client|unpause client|unblock client|no-evict
		acl|setuser acl|getuser acl|deluser acl|list acl|users acl|dryrun acl|log acl|load acl|save`),
	"dangerous":  setOf("keys flushall flushdb swapdb sort sort_ro info restore migrate"),
	"set":        setOf("sort sort_ro"),
	"sortedset":  setOf("sort sort_ro"),
	"list":       setOf("sort sort_ro"),
	"write":      setOf("function|load function|delete function|flush function|restore"),
	"blocking":   setOf("wait waitaof xread xreadgroup"),
	"connection": setOf("wait waitaof command"),
}

var subcommands = map[string]string{
	"acl":      "cat deluser dryrun genpass getuser help list load log save setuser users whoami",
	"client":   "caching capa getname getredir help id info kill list no-evict no-touch pause reply setinfo setname tracking trackinginfo unblock unpause",
	"cluster":  "help info keyslot myid nodes shards slots",
	"command":  "count docs getkeys getkeysandflags help info list",
	"config":   "get help resetstat rewrite set",
	"function": "delete dump flush help kill list load restore stats",
	"object":   "encoding freq idletime refcount",
	"pubsub":   "channels numpat numsub shardchannels shardnumsub",
	"script":   "debug exists flush help kill load show",
	"slowlog":  "get help len reset",
}

// changesSettings is a flag of subcommands, which have no rows.
var changesSettings = setOf("acl|setuser acl|deluser script|flush function|load function|delete function|flush function|restore")

// ChangesSettings reports whether a command without a key could undo a later one. It takes no ID, so it must not be resent in doubt.
func (c *Command) ChangesSettings() bool {
	return c.Spec.Is(Local) && len(c.Args) > 1 && changesSettings[c.Spec.Name+"|"+strings.ToLower(string(c.Args[1]))]
}

// Subcommands returns those that a user's rules can name.
func (s *Spec) Subcommands() []string {
	return append(strings.Fields(subcommands[s.Name]), slices.Sorted(maps.Keys(subcommandArities[s.Name]))...)
}

// IsIn reports whether the command is in a category. Subcommand is in lower case, and may be empty.
func (s *Spec) IsIn(category, subcommand string) bool {
	if members := extraMembers[category]; members[s.Name] || members[s.Name+"|"+subcommand] {
		return true
	}
	switch category {
	case "read":
		return s.Is(Read) && !s.Is(RunsScript)
	case "write":
		return s.Is(Write) && !s.Is(RunsScript)
	case "blocking":
		return s.Is(Blocks)
	case "slow":
		return !s.IsIn("fast", subcommand)
	case "dangerous":
		return s.IsIn("admin", subcommand)
	case "keyspace":
		return groupCategories[s.Group] == category && !s.Is(FollowsPatterns)
	}
	return category == s.Group || category == groupCategories[s.Group]
}

// Access is what a command needs of a key, or what a pattern grants. One that needs neither bit sees only that the
// key exists, or its size, and any pattern that matches allows that.
type Access uint8

// The bits of an Access.
const (
	ReadAccess Access = 1 << iota
	WriteAccess
	FullAccess = ReadAccess | WriteAccess
)

// keyAccess is what a command needs of its first key, and of the others.
type keyAccess struct{ first, rest Access }

var (
	revealsNoValue = setOf("exists touch type object memory strlen hexists hlen hstrlen llen scard sismember zcard xlen version frozen watchtoken watchid blockstep")
	returnsResult  = setOf("incr decr incrby decrby incrbyfloat hincrby hincrbyfloat zincrby zincrtie getex hgetex setbit bitfield xreadgroup move")
	onlyWrites     = setOf("xclaim xautoclaim")
)

func accessOf(r *row) keyAccess {
	switch is := func(flags Flags) bool { return r.Flags&flags != 0 }; {
	case revealsNoValue[r.Name] || is(Local):
		return keyAccess{}
	case !is(Write):
		return keyAccess{ReadAccess, ReadAccess}
	case is(ReplacesFirstKey):
		return keyAccess{WriteAccess, ReadAccess}
	case is(WritesIfStoring) || r.Name == "copy":
		return keyAccess{ReadAccess, WriteAccess}
	case r.Name == "pfmerge":
		return keyAccess{FullAccess, ReadAccess}
	case is(Renames | MovesElement):
		return keyAccess{FullAccess, WriteAccess}
	case is(ReturnsData|KeepsReturned) && !onlyWrites[r.Name] || returnsResult[r.Name]:
		return keyAccess{FullAccess, FullAccess}
	case is(DeletesKeys) || r.Keys.Step > 1: // each key has its own value
		return keyAccess{WriteAccess, WriteAccess}
	}
	return keyAccess{WriteAccess, FullAccess} // data may flow from any other key
}

// AccessAt returns what the command needs of one of its keys. It decides the outcome of scripts, so a change needs a new feature level.
func (c *Command) AccessAt(i int) Access {
	switch {
	case c.Spec.Is(RunsScript) && isOnlyRouted(c.Args):
		return 0
	case c.Spec.Is(OptionReturnsData) && slices.ContainsFunc(c.Args[3:], func(option []byte) bool { return IsWord(option, "get") }):
		return FullAccess
	case i == 0:
		return c.Spec.access.first
	}
	return c.Spec.access.rest
}

// PatternOption returns "BY" or "GET" if that option has the command read keys which it does not name.
func (c *Command) PatternOption() string {
	if !c.Spec.Is(FollowsPatterns) || c.Spec.Is(RunsScript) {
		return ""
	}
	for i := 2; i < len(c.Args)-1; i++ {
		if isOption := IsWord(c.Args[i], "by") || IsWord(c.Args[i], "get"); isOption && slices.Contains(c.Args[i+1], '*') {
			return strings.ToUpper(string(c.Args[i]))
		}
	}
	return ""
}

// Channels returns those to which the command publishes or subscribes.
func (c *Command) Channels() (names [][]byte, arePatterns bool) {
	switch {
	case c.Spec.Is(Publishes):
		return c.Args[1:2], false
	case !c.Spec.Is(PubSub) || c.Spec.Is(Stateless) || strings.HasSuffix(c.Spec.Name, "unsubscribe"):
		return nil, false
	}
	return c.Args[1:], strings.HasPrefix(c.Spec.Syntax, "pattern")
}

// IsLeftOut reports whether a name, in lower case, is that of a command of Valkey's which Tallow lacks.
func IsLeftOut(name string) bool {
	for _, f := range families {
		if slices.Contains(strings.Fields(f.leftOut.Names), name) {
			return true
		}
	}
	return false
}
