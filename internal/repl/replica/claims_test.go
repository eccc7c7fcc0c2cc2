package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A smallDisk has room for one large write.
type smallDisk struct{ Machine }

const largeWriteBytes = 100

func (smallDisk) HasDiskSpace(claim replog.DiskClaim) bool { return claim.Bytes < 2*largeWriteBytes }

func TestNodePromisesItsSpaceOnlyOnce(t *testing.T) {
	for name, end := range map[string]func(first *Replica, isFree func() bool){
		"withdrawn":   func(first *Replica, _ func() bool) { first.receiveClaim(claimNote{ticket: 1}) },
		"forgotten":   func(first *Replica, _ func() bool) { first.host.now += 2 * first.host.claimLife },
		"failed over": func(first *Replica, _ func() bool) { first.config.Epoch++ },
		"applied": func(first *Replica, isFree func() bool) {
			first.receiveClaim(claimNote{ticket: 1, until: 7})
			if first.host.now += 2 * first.host.claimLife; isFree() {
				t.Error("the space was free before its write had been applied")
			}
			first.applied = 7
		},
	} {
		h, leader := newLoneHost(new(testLog)), &peer{member: clustermap.Member{Node: 1}}
		h.peers, h.peerByNode, h.machine = []*peer{leader}, []*peer{nil, leader}, smallDisk{}
		for id := range clustermap.PartitionID(2) {
			h.replicas = append(h.replicas, newReplica(h, id, &clustermap.Partition{Epoch: 1, Leader: leader.member}))
			h.replicas[id].since = 1
		}
		promises := func(r *Replica) bool {
			r.receiveClaim(claimNote{ticket: 1, DiskClaim: replog.DiskClaim{Bytes: largeWriteBytes}})
			return leader.takeClaimNotes()[0].promised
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
