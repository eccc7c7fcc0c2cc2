package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const jumboFrame = 9000

func TestOnlyAMonitoredPeerIsSentPaddingWhichItIgnores(t *testing.T) {
	const seconds = 3
	watched, other := &peer{member: clustermap.Member{Node: 1, Incarnation: 1}}, &peer{member: clustermap.Member{Node: 2, Incarnation: 1}}
	h := &Host{tuning: DefaultTuning(), peers: []*peer{watched, other}, monitored: map[clustermap.Member]time.Duration{watched.member: monitorFor}}
	sender := &peer{member: clustermap.Member{Incarnation: 1}}
	receiver := &Host{tuning: h.tuning, self: watched.member, peerByNode: []*peer{sender}, replicas: []*replica{{}}}
	large := make(map[*peer]int)
	for ; h.now < seconds*time.Second; h.now += h.tuning.Tick {
		h.tickPeers(h.tuning.Tick)
		for _, p := range h.peers {
			if len(p.outbox) > jumboFrame {
				large[p]++
				if err := receiver.Receive(sender.member, p.outbox); err != nil {
					t.Fatal(err)
				}
			}
			p.outbox = nil
		}
	}
	if large[watched] != seconds || large[other] != 0 || !sender.contacted {
		t.Errorf("the monitored peer was sent %d large frames, and the other %d; heard: %v", large[watched], large[other], sender.contacted)
	}
}

func TestTheFirstFrameAfterALinkBrokeIsLarge(t *testing.T) {
	for _, contacted := range []bool{false, true} {
		p := &peer{contacted: contacted}
		h := &Host{tuning: DefaultTuning(), peerByNode: []*peer{p}}
		if h.LinkUp(p.member); len(p.outbox) > jumboFrame != contacted {
			t.Errorf("contacted before: %v; the frame has %d bytes", contacted, len(p.outbox))
		}
	}
}
