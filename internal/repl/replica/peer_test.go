package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/repl/vitals"
)

func TestPatienceIsSharedOnlyWhenMostPeersAreSlow(t *testing.T) {
	const peers, gap = 6, 200 * time.Millisecond
	for slow, wantSuspected := range map[int]bool{0: true, peers / 2: true, peers/2 + 1: false} {
		h := &Host{tuning: DefaultTuning()}
		for i := range peers {
			p := &peer{contacted: true}
			if i < slow {
				p.longestGap = gap
			}
			h.peers = append(h.peers, p)
		}
		h.SetTime(gap)
		h.tickPeers(h.tuning.Tick)
		if punctual := h.peers[peers-1]; punctual.suspected != wantSuspected {
			t.Errorf("with %d slow peers of %d, one that was never slow before is suspected: %v", slow, peers, punctual.suspected)
		}
	}
}

// suspectedAfterPause reports whether a peer whose frames come so far apart is suspected when the next is late by pause.
func suspectedAfterPause(h *Host, spacing, pause time.Duration) bool {
	p := &peer{contacted: true}
	h.peers = []*peer{p}
	for range 100 {
		h.SetTime(h.now + spacing)
		h.heard(p, 0)
	}
	h.SetTime(h.now + spacing + pause)
	h.tickPeers(h.tuning.Tick)
	return p.suspected
}

func TestBusyAndIdleLinksBearTheSamePause(t *testing.T) {
	tuning := DefaultTuning()
	for _, spacing := range []time.Duration{time.Millisecond, tuning.Heartbeat} {
		for pause, want := range map[time.Duration]bool{95 * time.Millisecond: false, 105 * time.Millisecond: true} {
			if got := suspectedAfterPause(&Host{tuning: tuning}, spacing, pause); got != want {
				t.Errorf("with frames %v apart, a pause of %v is suspected: %v", spacing, pause, got)
			}
		}
	}
}

// crowdedHost waits for a processor so many times as long as it runs, and so do its peers.
func crowdedHost(times int) *Host {
	h := &Host{tuning: DefaultTuning()}
	links := []*vitals.Link{{Machine: "a"}, {Machine: "b"}}
	for _, link := range links {
		link.Hear(0, &vitals.Pulse{Sent: 1, Levels: vitals.Levels{vitals.Queued: float64(times)}})
	}
	h.vitals.Examine(0, vitals.Sample{Length: vitals.Period, Ran: time.Millisecond, Queued: time.Duration(times) * time.Millisecond}, links)
	return h
}

func TestLateTicksDoNotAddToThePatienceOfCrowdedMachines(t *testing.T) {
	h, p := crowdedHost(20), &peer{contacted: true}
	h.peers = []*peer{p}
	for late := 4 * h.tuning.Tick; !p.suspected; h.tickPeers(late) {
		h.SetTime(h.now + late)
	}
	if most := maxFalseAlarms * h.tuning.Silence; h.now != most {
		t.Errorf("the peer is suspected after %v, not %v", h.now, most)
	}
}

func TestOwnPauseOnCrowdedMachinesBlamesNoPeer(t *testing.T) {
	h, p := crowdedHost(20), &peer{contacted: true}
	h.peers = []*peer{p}
	h.SetTime(time.Minute)
	if h.tickPeers(time.Minute); p.suspected {
		t.Error("the peer is suspected")
	}
}

func TestCrowdedMachinesBearLongerPauses(t *testing.T) {
	h := crowdedHost(6)
	if suspectedAfterPause(h, time.Millisecond, 4*h.tuning.Silence) {
		t.Error("a peer is suspected as soon as on idle machines")
	}
}

func TestPartOfAFrameDoesNotClearAHungDisk(t *testing.T) {
	h, p := &Host{tuning: DefaultTuning()}, &peer{contacted: true}
	h.peers, h.peerByNode = []*peer{p}, []*peer{p}
	for range 20 {
		h.SetTime(h.now + h.tuning.Tick)
		h.heard(p, stalled)
		h.Receiving(p.member)
		h.tickPeers(h.tuning.Tick)
	}
	if !p.suspected {
		t.Error("the peer is not suspected")
	}
}
