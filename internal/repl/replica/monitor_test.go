package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const jumboFrame = 9000

func TestOnlyAMonitoredPeerIsSentPaddingWhichItIgnores(t *testing.T) {
	const intervals = 3
	watched, other := &peer{member: clustermap.Member{Node: 1, Incarnation: 1}}, &peer{member: clustermap.Member{Node: 2, Incarnation: 1}}
	h := &Host{tuning: DefaultTuning(), peers: []*peer{watched, other}, monitored: map[clustermap.Member]time.Duration{watched.member: monitorFor}}
	sender := &peer{member: clustermap.Member{Incarnation: 1}}
	receiver := &Host{tuning: h.tuning, self: watched.member, peerByNode: []*peer{sender}, replicas: []*Replica{{}}}
	large := make(map[*peer]int)
	for ; h.now < intervals*paddingInterval; h.now += h.tuning.Tick {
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
	if large[watched] != intervals || large[other] != 0 || !sender.contacted {
		t.Errorf("the monitored peer was sent %d large frames, and the other %d; heard: %v", large[watched], large[other], sender.contacted)
	}
}

func TestMonitoredPeersTakeTurnsAtPadding(t *testing.T) {
	const peers, rounds = 5, 2
	h := &Host{tuning: DefaultTuning(), monitored: map[clustermap.Member]time.Duration{}}
	for node := range clustermap.NodeID(peers) {
		p := &peer{member: clustermap.Member{Node: node + 1, Incarnation: 1}}
		h.peers, h.monitored[p.member] = append(h.peers, p), time.Hour
	}
	var large [peers]int
	for ; h.now < peers*rounds*paddingInterval; h.now += h.tuning.Tick {
		h.tickPeers(h.tuning.Tick)
		for i, p := range h.peers {
			large[i], p.outbox = large[i]+len(p.outbox)/paddingBytes, nil
		}
	}
	if large != [peers]int{rounds, rounds, rounds, rounds, rounds} {
		t.Errorf("the peers were sent %v large frames", large)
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
