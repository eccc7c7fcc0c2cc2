package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// TestReplicasAgreeWhateverTheyCache applies one log to engines that differ in all
// that may differ: memory, encodings, restarts, snapshots, and building replies or not.
func TestReplicasAgreeWhateverTheyCache(t *testing.T) { checkReplicasAgree(t, nil) }

// checkReplicasAgree has wrap, if set, change each random command.
func checkReplicasAgree(t *testing.T, wrap func([]string) []string) {
	roomy := newNode(t, engine.Options{})
	cramped := newNode(t, engine.Options{Store: records.Options{Memory: 256 << 10}, Packing: values.Packing{Elements: 2}})
	backup := newNode(t, engine.Options{Packing: values.Packing{Elements: 16}})
	g := newGenerator(*seedFlag, 120, func(*command.Spec) bool { return true })
	calls := callMaker{g: g, node: roomy, wrap: wrap}
	var coldCalls uint64
	for step := range *stepsFlag {
		roomy.now += int64(g.IntN(400) - 100)
		entry := roomy.nextEntry(calls.next())
		var want, got call.Reply
		roomy.apply(entry, &want)
		cramped.apply(entry, &got)
		backup.apply(entry, nil)
		if want, got := roomy.finish(&want).String(), cramped.finish(&got).String(); got != want {
			t.Fatalf("seed %d, step %d: %.300q\ncramped: %.300s\n  roomy: %.300s", *seedFlag, step, calls.last, got, want)
		}
		if step%500 != 499 {
			continue
		}
		if digest := roomy.digest(); cramped.digest() != digest || backup.digest() != digest {
			t.Fatalf("seed %d: digests differ after step %d", *seedFlag, step)
		}
		coldCalls += cramped.engine.Stats().ColdCalls
		if g.chance(50) {
			cramped.reopen()
		} else {
			cramped.installFrom(backup)
		}
	}
	if coldCalls == 0 || roomy.engine.Stats().Retries == 0 {
		t.Error("the sequence had no cold call, or no retry")
	}
}

func TestNegativeZeroIsStoredAlikeInEveryEncoding(t *testing.T) {
	packed, spread := newNode(t, engine.Options{}), newNode(t, engine.Options{Packing: values.Packing{Elements: 1}})
	for _, n := range []*node{packed, spread} {
		n.expect("ZADD {t}z 0 a 0 b -0 c; ZINCRBY {t}z -0 d; ZUNIONSTORE {t}u 1 {t}z WEIGHTS -1", "*[:3 ,-0 :4]")
	}
	if packed.digest() != spread.digest() {
		t.Error("the digests differ")
	}
}

// callMaker makes payloads: commands and blocks, with request IDs, retries, watches and versions.
type callMaker struct {
	g       *generator
	node    *node
	last    [][]string
	retries [][]byte
	wrap    func([]string) []string
}

func (m *callMaker) next() []byte {
	if m.g.chance(5) && len(m.retries) > 0 {
		return m.retries[m.g.IntN(len(m.retries))]
	}
	if m.g.chance(12) {
		m.last = m.g.refill()
	} else {
		m.last = slices.DeleteFunc([][]string{m.g.command(), m.g.command()}[:1+m.g.IntN(2)], func(args []string) bool {
			cmd, err := parse(args)
			return err != nil || !strings.HasPrefix(string(cmd.Key), "{t}")
		})
	}
	if len(m.last) == 0 {
		return m.next()
	}
	for i := 0; i < len(m.last) && m.wrap != nil; i++ {
		m.last[i] = m.wrap(m.last[i])
	}
	if m.g.chance(5) {
		m.last[0] = append([]string{"IFVERSION", "0"}, m.last[0]...)
	}
	retriable := m.g.chance(30)
	if retriable {
		id := fmt.Sprint(m.node.now, "-", len(m.node.log))
		if len(m.node.log)%4 == 0 {
			id = fmt.Sprint("keep-", 1+len(m.node.log)%100, "-", id)
		}
		m.last[0] = append([]string{"ONCE", id}, m.last[0]...)
	}
	if m.g.chance(10) {
		absentAt := -max(len(m.node.log)-m.g.IntN(50), 0)
		m.last = append(m.last, []string{"IFUNCHANGED", m.g.key(), fmt.Sprint(absentAt)})
	}
	payload := m.node.block(m.last...).AppendPayload(nil)
	if retriable {
		m.retries = append(m.retries, payload)
	}
	return payload
}

// installFrom replaces the node's partition with a snapshot of another's.
func (n *node) installFrom(source *node) {
	var snapshot *snapshot.Snapshot
	source.onCore(func() { snapshot = source.engine.Snapshot(testPartition) })
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	n.check(err)
	n.check(snapshot.Close())
	staged, err := n.engine.Stage(testPartition, &stream)
	n.check(err)
	n.await(func(done func()) bool { staged.Install(done); return false })
}

func TestFailedCommandChangesNothing(t *testing.T) {
	n := newNode(t, engine.Options{Packing: values.Packing{Elements: 4}})
	g := newGenerator(*seedFlag, 8, func(spec *command.Spec) bool { return spec.Is(command.Write) })
	versions := func() string {
		var reads [][]string
		for _, kind := range valueTypes {
			for _, key := range kind.keys {
				reads = append(reads, []string{"VERSION", key})
			}
		}
		return n.finish(n.submitBlock(reads...)).String()
	}
	for range *stepsFlag {
		if g.chance(20) {
			n.submitBlock(g.refill()...)
		}
		before, args := versions(), g.command()
		if reply := n.call(args...); reply.Kind == resp.Error && versions() != before {
			t.Fatalf("seed %d: %q gave %s but changed a key", *seedFlag, args, reply)
		}
	}
}
