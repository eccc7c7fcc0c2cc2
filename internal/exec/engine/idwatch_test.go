package engine_test

import (
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const watchEnded = "-TRYAGAIN another write"

// watching returns a node at which the IDs a, b and c are watched, in that order, under the token 7.
func watching(t *testing.T) *node {
	n := newNode(t, engine.Options{})
	n.expect("SET warm 1", "+OK")
	for _, name := range []string{"a", "b", "c", "a"} {
		n.expect(once(name, "WATCHID jobs 7"), "+OK")
	}
	return n
}

func TestWatchedRetriesRunInTheirOrder(t *testing.T) {
	n := watching(t)
	n.expect(once("a", "RPUSH jobs a"), ":1") // a late first attempt that is in its turn
	n.expect(once("other", "RPUSH jobs other"), ":2")
	n.expect(once("b", "IFWATCHED 7 RPUSH jobs b; LLEN jobs"), "*[:3 :3]")
	n.expect(once("c", "IFWATCHED 7 STRICT RPUSH jobs c"), ":4")
	n.expect(once("a", "IFWATCHED 7 RPUSH jobs a"), ":1")
	n.expect(once("c", "STRICT RPUSH jobs c"), ":4")
	n.expect(once("a", "WATCHID jobs 8"), "-IDREUSED")
	n.expectSameOnBackup()
}

func TestWatchedRetryNeverRunsBehindALaterID(t *testing.T) {
	for name, between := range map[string]func(*node){
		"a late first attempt":      func(n *node) { n.expect(once("c", "RPUSH jobs c"), ":1") },
		"another watch of later ID": func(n *node) { n.expect(once("b", "WATCHID jobs 8"), "+OK") },
		"a restart":                 (*node).reopen,
		"another primary": func(n *node) {
			entry := n.nextEntry(nil)
			entry.Epoch = clustermap.Epoch(1 << 20)
			n.apply(entry, new(call.Reply))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := watching(t)
			between(n)
			n.expect(once("a", "IFWATCHED 7 RPUSH jobs a"), watchEnded)
			n.expect(once("unwatched", "IFWATCHED 7 RPUSH jobs x"), watchEnded)
			n.expect("LPOS jobs a", "_")
		})
	}
}
