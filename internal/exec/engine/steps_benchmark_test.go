package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const benchmarkPlayers = 2000

func playerShare(i int) string {
	return strings.ReplaceAll("HINCRBY {p}:profile xp 40; INCRBY {p}:wallet 5; LPUSH {p}:history match; LTRIM {p}:history 0 19", "{p}", fmt.Sprintf("{%d}", i%benchmarkPlayers))
}

func boardShare(i int) (line string) {
	for player := range 10 {
		line += fmt.Sprintf("ZINCRBY board 25 %s;", playerName((10*i+player)*7919%100_000))
	}
	return line
}

// BenchmarkMatch times each slot's part in a match, as a block of its own and as a share of one across slots.
func BenchmarkMatch(b *testing.B) {
	plain := func(share func(int) string) func(*node, int) [][]byte {
		return func(n *node, i int) [][]byte {
			return [][]byte{n.block(splitBlock(fmt.Sprintf("ONCE %d-%d %s", startTime, i, share(i)))...).AppendPayload(nil)}
		}
	}
	prepared := func(n *node, i int) [][]byte {
		step, share := n.attempt(fmt.Sprint(i), "INCR board; "+playerShare(i)).step, n.block(splitBlock(playerShare(i))...)
		key, _ := share.Key()
		step.Kind, step.Slot = twophase.Prepare, clustermap.SlotOf(key)
		finish := twophase.Step{Kind: twophase.Finish, Slot: step.Slot, Attempt: step.Attempt, Commit: true}
		return [][]byte{step.AppendPayload(nil, share), finish.AppendPayload(nil, nil)}
	}
	forget := twophase.Step{Kind: twophase.Forget}
	decided := func(n *node, i int) [][]byte {
		step := n.attempt(fmt.Sprint(i), boardShare(i)+playerShare(i)).step
		step.Kind, step.Slot, step.Writers, step.Around = twophase.Decide, step.Pivot, make([]clustermap.Slot, 10), make([][]byte, 11)
		step.Around[0], step.Around[10] = resp.AppendArray(nil, 50), []byte(strings.Repeat(string(resp.AppendInt(nil, 20)), 40))
		payloads := [][]byte{step.AppendPayload(nil, n.block(splitBlock(boardShare(i))...))}
		if forget.Attempts = append(forget.Attempts, step.Attempt); len(forget.Attempts) == 500 {
			payloads, forget.Attempts = append(payloads, forget.AppendPayload(nil, nil)), nil
		}
		return payloads
	}
	for _, c := range []struct {
		name    string
		entries func(*node, int) [][]byte
	}{{"player/plain", plain(playerShare)}, {"player/across", prepared}, {"board/plain", plain(boardShare)}, {"board/across", decided}} {
		b.Run(c.name+"/primary", func(b *testing.B) { benchmarkEntries(b, c.entries, &call.Reply{}) })
		b.Run(c.name+"/backup", func(b *testing.B) { benchmarkEntries(b, c.entries, nil) })
	}
}

func benchmarkEntries(b *testing.B, entriesOf func(*node, int) [][]byte, reply *call.Reply) {
	n := newSteppingNode(b)
	n.fill("ZADD", "board", 100_000, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	var payloads [][]byte
	for i := range b.N {
		payloads = append(payloads, entriesOf(n, i)...)
	}
	entry, c := n.nextEntry(nil), new(call.Call)
	b.ReportAllocs()
	b.ResetTimer()
	for _, entry.Payload = range payloads {
		n.core.Lock()
		for c.Reset(entry.Payload); !n.engine.Prepare(testPartition, c, n.slice.Wake); {
			n.leaveCore(call.Waiting)
		}
		if reply != nil {
			reply.Discard()
		}
		if err := n.applyWhole(testPartition, &entry, c, reply); err != nil {
			b.Fatal(err)
		}
		n.core.Unlock()
		entry.Seq++
	}
}
