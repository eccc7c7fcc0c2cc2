package replica

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

const tappedBytes = 100

// writeTapped commits entries that differ, under a reader's lease, and returns the position before them.
func (c *testCluster) writeTapped(count int) clustermap.LogPosition {
	r := c.primary.host.replicas[0]
	before := after(1, r.End().Seq)
	c.primary.host.Tap(1).Keep(before)
	for range count {
		c.writeBytes(0, tappedPayload(r.End().Seq+1))
	}
	c.settle()
	return before
}

func tappedPayload(seq clustermap.Seq) []byte { return bytes.Repeat([]byte{byte(seq)}, tappedBytes) }

func TestReaderThatKeepsUpNeedsNoDisk(t *testing.T) {
	c := newTestCluster(t)
	h := c.primary.host
	tapLog(c.primary) // whose entries have no payload
	h.tuning.ChunkBytes = 3 * tappedBytes
	at := c.writeTapped(9)
	c.write(0)
	c.round(c.primary) // this one is not committed
	for end := at.Seq + 9; at.Seq < end; {
		var read []replog.Entry
		if h.Tap(1).Read(at, func(entries []replog.Entry) { read = entries }); len(read) == 0 || len(read) > 3 {
			t.Fatalf("the chunk after %d has %d entries", at.Seq, len(read))
		}
		for _, e := range read {
			if at.Seq++; e.Seq != at.Seq || !bytes.Equal(e.Payload, tappedPayload(at.Seq)) {
				t.Fatalf("in place of entry %d it read %v", at.Seq, e)
			}
		}
	}
	if entries := h.Tap(1).InMemory(at); len(entries) > 0 {
		t.Errorf("it gave entry %d, which is not committed", entries[0].Seq)
	}
}

func TestRecentEntriesKeepToTheirMemory(t *testing.T) {
	c := newTestCluster(t)
	h := c.primary.host
	if h.recentBytes != 0 {
		t.Errorf("without a reader it keeps %d bytes", h.recentBytes)
	}
	tapLog(c.primary)
	h.tuning.TailBytes = 40 * tappedBytes
	oldest := c.writeTapped(20)
	if h.recentBytes > h.tuning.TailBytes/recentDivisor {
		t.Errorf("it keeps %d bytes", h.recentBytes)
	}
	if len(h.Tap(1).InMemory(oldest)) != 0 || len(h.Tap(1).InMemory(after(1, oldest.Seq+18))) != 2 {
		t.Error("it does not keep just the newest")
	}
}

func TestRecentEntriesGo(t *testing.T) {
	for when, happen := range map[string]func(*Replica){
		"they are old": func(r *Replica) {
			r.recent.Items()[0].Time -= (recentTime + time.Millisecond).Milliseconds()
			r.recent.Items()[1].Time += time.Hour.Milliseconds()
			r.sweep()
		},
		"unapplied entries need the room": func(r *Replica) {
			r.host.tailBytes = r.host.tuning.TailBytes
			r.sweep()
		},
		"the log starts again":     func(r *Replica) { r.forgetAfter(0) },
		"the replica has no lead":  (*Replica).stopLeading,
		"a later one can't follow": func(r *Replica) { r.keepRecent(replog.Entry{Position: position(1, r.applied+1)}) },
	} {
		c := newTestCluster(t)
		h := c.primary.host
		tapLog(c.primary)
		if c.writeTapped(2); h.replicas[0].recent.Len() != 2 {
			t.Fatal("the entries were not kept")
		}
		if happen(h.replicas[0]); h.recentBytes != 0 || h.replicas[0].recent.Len() != 0 {
			t.Errorf("when %s, %d bytes stay", when, h.recentBytes)
		}
	}
}

func TestChunkFromMemoryEndsAtTheLastCommittedEntry(t *testing.T) {
	c := newTestCluster(t)
	h := c.primary.host
	tapLog(c.primary)
	at := c.writeTapped(3)
	h.replicas[0].commit = at.Seq + 2
	if entries := h.Tap(1).InMemory(at); len(entries) != 2 {
		t.Errorf("it gave %d entries, of which 2 are committed", len(entries))
	}
}
