package vitals

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
)

// pulseSpacing gives a busy link several round trips in each period.
const pulseSpacing = Period / 5

// A Pulse is what a node tells a peer of itself. It rides on a frame that leaves anyway.
type Pulse struct {
	// Sent is the time on the sender's clock. Echo is the receiver's last Sent, plus the time since that arrived.
	Sent, Echo time.Duration
	Turn       time.Duration
	Condition  Condition
	Levels     Levels
	// Packets counts what the sender has sent to the receiver, probes aside.
	Packets Packets
	// Only a pulse that IsLong has AsksForTrials, and the level of Withheld. It needs level 7.
	IsLong, AsksForTrials bool
}

// These bits travel with the condition.
const longBit, trialsBit = 1 << 5, 1 << 6

// carried returns the levels that travel.
func (p *Pulse) carried() []float64 {
	if p.IsLong {
		return p.Levels[:]
	}
	return p.Levels[:Withheld]
}

// Condition is what a node's peers need to know of its verdict.
type Condition uint8

// A node is Ailing if it limps or has begun to look as if it does, and Congested if that is for its network.
const (
	Well Condition = iota
	Ailing
	Congested
)

// Packets counts the packets sent in one direction, and those of them that had to be sent again.
type Packets struct{ Sent, Lost uint64 }

func (p Packets) plus(other Packets) Packets {
	return Packets{p.Sent + other.Sent, p.Lost + other.Lost}
}

// Pulse returns the pulse to send over link now, if one is due.
func (m *Monitor) Pulse(now time.Duration, link *Link) (pulse Pulse, due bool) {
	if now-link.pulsedAt < pulseSpacing {
		return Pulse{}, false
	}
	link.pulsedAt = now
	pulse = Pulse{Sent: now, Turn: m.turn, Condition: m.Condition(), Levels: m.Levels(now), Packets: link.told}
	pulse.IsLong, pulse.AsksForTrials = m.HasLevel7, m.HasLevel7 && m.trials.asks
	if link.heard.Sent != 0 {
		pulse.Echo = link.heard.Sent + now - link.heardAt
	}
	return pulse, true
}

// levelUnit is the step in which levels travel. They are raised by one first, so that none is negative.
const levelUnit = 1e-6

// AppendTo encodes p as varints: sent | echo | turn | condition | packets sent | packets lost | level...
func (p *Pulse) AppendTo(dst []byte) []byte {
	condition := uint64(p.Condition)
	if p.IsLong {
		condition |= longBit
	}
	if p.AsksForTrials {
		condition |= trialsBit
	}
	dst = wire.AppendUint(dst, uint64(p.Sent), uint64(p.Echo), uint64(p.Turn), condition, p.Packets.Sent, p.Packets.Lost)
	for _, level := range p.carried() {
		dst = wire.AppendUint(dst, uint64(math.Ceil((level-unmeasured)/levelUnit)))
	}
	return dst
}

// Read decodes what AppendTo wrote.
func (p *Pulse) Read(in *wire.Reader) {
	p.Sent, p.Echo, p.Turn = time.Duration(in.Uint()), time.Duration(in.Uint()), time.Duration(in.Uint())
	condition := in.Uint()
	p.Condition, p.IsLong, p.AsksForTrials = Condition(condition&^(longBit|trialsBit)), condition&longBit != 0, condition&trialsBit != 0
	p.Packets, p.Levels[Withheld] = Packets{Sent: in.Uint(), Lost: in.Uint()}, unmeasured
	for sign := range p.carried() {
		p.Levels[sign] = float64(in.Uint())*levelUnit + unmeasured
	}
}
