package twophase

import (
	"bytes"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestSharingOfEachKindOfShare(t *testing.T) {
	for want, shares := range map[Sharing][]string{
		Together: {"INCR a", "LPUSH a x; LTRIM a 0 9", "SET a 1; GET a", "GET a; DEL b", "LLEN a; DEL a", "HGETALL a; HGET a f", "SETBIT a 9 1"},
		Alone: {
			"GET a; DEL a", "GET a; SET a 1", "HGET a f; HDEL a f", "LRANGE a 0 -1; LTRIM a 1 0", "XRANGE a - +; XTRIM a MAXLEN 0",
			"MGET {p}a {p}b; INCR {p}c; UNLINK {p}c {p}b", "SMEMBERS {p}a; SMOVE {p}a {p}b m", "RENAME {p}a {p}b", "LPOS a x", "BITCOUNT a",
			"ZREMRANGEBYRANK a 0 -11", "LREM a 0 x", "LINSERT a BEFORE x y", "DELEX a IFEQ x", "GETEX a EX 5",
		},
		Votes: {"SET a 1 GET", "LPOP a", "STRICT INCR a", "IFVERSION 1 GET a", "EVAL return 1 a", "GET a; DEL a; SUNION {a}1 {a}2", "COPY {p}a {p}b"},
	} {
		for _, share := range shares {
			var commands []command.Command
			for line := range strings.SplitSeq(share, ";") {
				cmd, err := command.Parse(bytes.Fields([]byte(line)))
				if err != nil {
					t.Fatal(line, err)
				}
				commands = append(commands, cmd)
			}
			if got := SharingOf(commands); got != want {
				t.Errorf("%s: got %d, want %d", share, got, want)
			}
		}
	}
}

// A listed command must not be able to stop its block, use keys that it does not name, or remove what only its reply would keep.
func TestListedCommandsAreFitToBeOpen(t *testing.T) {
	const unfit = command.RunsScript | command.FollowsPatterns | command.Blocks | command.ChangesShelf | command.FeedsCopies | command.PerPartition
	for _, spec := range command.All() {
		listed := listings[spec.Opcode]
		switch {
		case listed.sharing == Votes:
		case spec.Is(unfit), spec.Is(command.ReplacesFirstKey), spec.Selects == command.RandomElements, spec.Selects == command.CountedElements:
			t.Errorf("%s may be open", spec.Name)
		case listed.sharing == Together && spec.Is(command.ReturnsData|command.StreamsResult|command.Renames|command.Seeks):
			t.Errorf("%s may share its keys", spec.Name)
		}
	}
}
