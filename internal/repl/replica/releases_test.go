package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestSuccessorWithdrawsATakeOnlyIfNoQuorumCanHaveHeardOfItsRelease(t *testing.T) {
	unaware, aware, restarted := releaseMark{isSure: true}, releaseMark{PopSet{UpTo: 1 << 20}, true}, releaseMark{}
	for name, c := range map[string]struct {
		copies, quorum int
		own            releaseMark
		others         []releaseMark
		isOpen         bool
	}{
		"nobody has heard":         {3, 1, unaware, []releaseMark{unaware}, false},
		"it has heard":             {3, 1, aware, []releaseMark{unaware}, true},
		"the backup has heard":     {3, 1, unaware, []releaseMark{aware}, true},
		"it has restarted":         {3, 1, restarted, []releaseMark{unaware}, true},
		"the backup has restarted": {3, 1, unaware, []releaseMark{restarted}, true},
		"two are silent in a move": {4, 1, unaware, []releaseMark{unaware}, true},
		"two of five may know":     {5, 2, unaware, []releaseMark{unaware, unaware, aware}, false},
		"three of five may know":   {5, 2, unaware, []releaseMark{unaware, restarted}, true},
	} {
		t.Run(name, func(t *testing.T) {
			const take = 7
			r := NewFixture(newLoneHost(new(testLog))).Replica
			r.config.Replicas, r.config.ExtraQuorum, r.releases = make([]clustermap.Replica, c.copies), uint8(c.quorum-1), c.own
			r.InheritReleases()
			r.AnnounceReleases(PopSet{UpTo: take})
			for _, mark := range c.others {
				f := &follower{releases: new(followerReleases), replica: r, peer: new(peer)}
				r.lead.followers = append(r.lead.followers, f)
				f.receiveReleaseAck(releaseNote{before: mark})
				f.receiveReleaseAck(releaseNote{before: releaseMark{r.releases.PopSet, true}})
			}
			if r.ProvesHeld(take) == c.isOpen {
				t.Errorf("the take stays open: %t", !c.isOpen)
			}
		})
	}
}

func TestReplicaIsNoLongerSureOfReleasesOnceAWitnessMayHaveLeft(t *testing.T) {
	r := NewFixture(newLoneHost(new(testLog)))
	r.releases.isSure = true
	if r.noteReplicas(r.config); !r.releases.isSure {
		t.Error("it is unsure although nothing has changed")
	}
	if r.noteReplicas(&clustermap.Partition{Replicas: []clustermap.Replica{{Node: 2}}}); r.releases.isSure {
		t.Error("it is still sure")
	}
}
