package release

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// numbered returns a command that ends with the arguments which each makes of 0 to count-1.
func numbered(start client.Command, count int, each func(i int) []any) client.Command {
	for i := range count {
		start = append(start, each(i)...)
	}
	return start
}

// rareEncodings returns the commands that leave values in the forms which only a size, or a series of changes, gives.
// Each names its key first.
func rareEncodings(prefix string) []client.Command {
	key := func(name string) string { return prefix + "{rare}" + name }
	member := func(i int) []any { return []any{fmt.Sprint("member:", i)} }
	field := func(i int) []any { return []any{fmt.Sprint("field:", i), i} }
	scored := func(i int) []any { return []any{i % 97, fmt.Sprint("member:", i)} }
	long := func(bytes int) string { return strings.Repeat("0123456789", bytes/10) }
	return []client.Command{
		{"SET", key("wide chunks, big"), long(300_000)},
		{"SET", key("narrow chunks"), long(8000)},
		{"APPEND", key("narrow chunks"), long(9000)},
		{"SETRANGE", key("narrow chunks"), 30_000, "after a gap"},
		numbered(client.Command{"HSET", key("packed, not ordered")}, 200, field),
		{"HSET", key("long field"), "short", 1, "long", long(300_000)},
		numbered(client.Command{"RPUSH", key("exceptions")}, 1000, member),
		{"LPUSH", key("exceptions"), "before slot 0", long(20_000)},
		{"LINSERT", key("exceptions"), "BEFORE", "member:500", "an extra"},
		{"LREM", key("exceptions"), 1, "member:400"},
		{"LTRIM", key("exceptions"), 0, 900},
		numbered(client.Command{"ZADD", key("merged buckets")}, 1000, scored),
		{"ZINCRBY", key("merged buckets"), 0.5, "member:7"},
		{"ZREM", key("merged buckets"), "member:8"},
		{"ZINCRTIE", key("merged buckets"), 3, "member:9", 0.25},
		{"ZREMRANGEBYRANK", key("merged buckets"), 100, 199},
		{"ZUNIONSTORE", key("union"), 1, key("merged buckets"), "WEIGHTS", 2},
		numbered(client.Command{"SADD", key("popped")}, 600, member),
		{"SPOP", key("popped"), 100},
		{"SORT", key("popped"), "ALPHA", "STORE", key("popped")},
	}
}

// A storedBlock is a MULTI block that ran under an ID.
type storedBlock struct {
	ID       string
	Commands [][]string
	// Reply is the elements of its reply, as text.
	Reply []string
}

func (b *storedBlock) send(t *testing.T, c *client.Client) []string {
	t.Helper()
	commands := make([]client.Command, len(b.Commands))
	for i, words := range b.Commands {
		commands[i] = numbered(nil, len(words), func(i int) []any { return []any{words[i]} })
	}
	reply, err := c.Once(b.ID).Multi(t.Context(), commands...)
	check(t, err)
	texts, err := reply.Strings()
	check(t, err)
	return texts
}

// addRareEncodings returns the keys that it has written. It also stores a reply that takes several records.
func (want *contents) addRareEncodings(t *testing.T, c *client.Client, prefix string) (keys []sample.Key) {
	var names []string
	for _, command := range rareEncodings(prefix) {
		sample.Do(t, c, command...)
		names = append(names, command[1].(string))
	}
	for _, name := range slices.Compact(names) {
		keys = append(keys, sample.Read(t, c, name))
	}
	first, second := prefix+"{taken}1", prefix+"{taken}2"
	sample.Do(t, c, "MSET", first, strings.Repeat("reply", 300_000), second, "short")
	block := storedBlock{ID: client.NewRequestID(time.Now(), "take"), Commands: [][]string{{"GETDEL", first}, {"GETDEL", second}}}
	block.Reply = block.send(t, c)
	want.Blocks = append(want.Blocks, block)
	return keys
}
