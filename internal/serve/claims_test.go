package serve

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A claimingNode's large writes need their backup's promise.
type claimingNode struct{ *grantingPrimary }

const largeWriteBytes = 100

func newClaimingPrimary() claimingNode {
	p := claimingNode{newGrantingPrimary()}
	p.r.host.Machine = p
	p.fixture.SetLevels(clustermap.Level5, clustermap.Level5)
	p.backup.TellCapacity()
	return p
}

func (claimingNode) DiskClaimOf(*call.Call) call.DiskClaim {
	return call.DiskClaim{Bytes: largeWriteBytes}
}

func (p claimingNode) Admit(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool {
	return c.DiskPromised != call.DiskDenied && p.grantingPrimary.Admit(id, c, now, reply)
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
			if until, wasSent := p.backup.AnswerClaims(func() bool { asked++; return asked > denials }); wasSent {
				loggedAt = until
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
