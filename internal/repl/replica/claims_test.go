package replica

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A claimingNode's disk has room for one large write.
type claimingNode struct{ *grantingPrimary }

const largeWriteBytes = 100

func newClaimingPrimary() claimingNode {
	p := claimingNode{newGrantingPrimary()}
	p.r.host.Machine, p.r.lead.settings.Level, p.backup.peer.knowsCapacity = p, clustermap.Level5, true
	return p
}

func (claimingNode) DiskClaimOf(*call.Call) call.DiskClaim {
	return call.DiskClaim{Bytes: largeWriteBytes}
}

func (claimingNode) HasDiskSpace(claim call.DiskClaim) bool { return claim.Bytes < 2*largeWriteBytes }

func (p claimingNode) Admit(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool {
	return c.DiskPromised != call.DiskDenied && p.grantingPrimary.Admit(id, c, now, reply)
}

// takeNotes empties a peer's outbox, and returns what it said of claims.
func takeNotes(t *testing.T, p *peer) (notes []claimNote) {
	in := wire.NewReader(p.outbox)
	p.outbox = nil
	for _, _, err := readFrameHeader(&in); in.Len() > 0; {
		var m message
		if err != nil || m.read(&in) != nil {
			t.Fatal("the frame is malformed")
		}
		if m.kind == kindClaim || m.kind == kindPromise {
			notes = append(notes, m.claim)
		}
	}
	return notes
}

func TestLargeWriteRunsOnlyOnceItsBackupHasPromisedTheSpace(t *testing.T) {
	for denials, want := range map[int][]string{0: {"large", "behind"}, 2: {"large", "behind"}, 1000: {"behind"}} {
		p, asked, loggedAt := newClaimingPrimary(), 0, clustermap.Seq(0)
		large := p.send("large", &call.Request{})
		large.Abandoned.Store(denials == 0) // as a gateway does to a long write
		p.send("behind", &call.Request{})
		if p.settle(); len(p.ran) > 0 {
			t.Fatalf("%q ran before the backup had answered", p.ran)
		}
		p.run(p.r.host.tuning.Hold, func() {
			for _, note := range takeNotes(t, p.backup.peer) {
				if loggedAt = note.until; note.Bytes > 0 {
					asked++
					p.backup.receive(&message{kind: kindPromise, claim: claimNote{ticket: note.ticket, promised: asked > denials}})
				}
			}
		})
		if large.Outcome != call.Done || !slices.Equal(p.ran, want) || (loggedAt != 0) != (len(want) == 2) {
			t.Errorf("after %d denials it ended as %v, %q ran, and the backup keeps the space until entry %d", denials, large.Outcome, p.ran, loggedAt)
		}
	}
}

// A skippingNode's partition has been stopped by an entry that exceeded no grant.
type skippingNode struct{ claimingNode }

func (skippingNode) DiskClaimOf(c *call.Call) call.DiskClaim {
	return call.DiskClaim{Bytes: c.DiskNeed}
}

func (p skippingNode) Apply(id clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if p.r.lead.restartedAt == 0 && c.Kind != call.Grant {
		return call.OverGrant, nil
	}
	return p.claimingNode.Apply(id, entry, c, reply, slice)
}

func TestWriteSkippedBehindAStoppedScriptClaimsNothing(t *testing.T) {
	p := skippingNode{newClaimingPrimary()}
	p.r.host.Machine = p
	p.send("delete", &call.Request{})
	if p.settle(); len(p.ran) != 1 || p.r.lead.restartedAt == 0 {
		t.Errorf("%q ran, after a restart at entry %d", p.ran, p.r.lead.restartedAt)
	}
}

func TestSilentBackupHoldsUpNoClaim(t *testing.T) {
	p := newClaimingPrimary()
	p.send("large", &call.Request{})
	if p.run(p.r.host.tuning.Hold/2, func() {}); len(p.ran) != 1 {
		t.Error("the write did not run")
	}
}

func TestNodePromisesItsSpaceOnlyOnce(t *testing.T) {
	for name, end := range map[string]func(first *replica, isFree func() bool){
		"withdrawn":   func(first *replica, _ func() bool) { first.receiveClaim(claimNote{ticket: 1}) },
		"forgotten":   func(first *replica, _ func() bool) { first.host.now += 2 * first.host.tuning.Hold },
		"failed over": func(first *replica, _ func() bool) { first.config.Epoch++ },
		"applied": func(first *replica, isFree func() bool) {
			first.receiveClaim(claimNote{ticket: 1, until: 7})
			if first.host.now += 2 * first.host.tuning.Hold; isFree() {
				t.Error("the space was free before its write had been applied")
			}
			first.applied = 7
		},
	} {
		h, leader := newClaimingPrimary().r.host, &peer{member: clustermap.Member{Node: 1}}
		h.peers, h.peerByNode, h.replicas = []*peer{leader}, []*peer{nil, leader}, nil
		for id := range clustermap.PartitionID(2) {
			h.replicas = append(h.replicas, newReplica(h, id, &clustermap.Partition{Epoch: 1, Leader: leader.member}))
			h.replicas[id].since = 1
		}
		promises := func(r *replica) bool {
			r.receiveClaim(claimNote{ticket: 1, DiskClaim: call.DiskClaim{Bytes: largeWriteBytes}})
			return takeNotes(t, leader)[0].promised
		}
		isFree := func() bool { return promises(h.replicas[1]) }
		if !promises(h.replicas[0]) || isFree() {
			t.Fatal("the space was not promised to the first claim alone")
		}
		if end(h.replicas[0], isFree); !isFree() {
			t.Errorf("a claim that is %s keeps its space", name)
		}
	}
}
