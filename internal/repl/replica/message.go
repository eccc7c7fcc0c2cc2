package replica

import (
	"fmt"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
	"lanternfall.example/tallow/internal/repl/vitals"
)

// frameFormat versions the frames between Hosts. Every field is a varint.
//
//	frame   format | receiver's incarnation | health | message...
//	probe   2 | partition | epoch | attempt
//	hello   3 | partition | epoch | attempt | since | applied | panicked at | damaged | missed | base | count | end...
//	append  4 or 11 | partition | epoch | commit | previous | count | entry...
//	ack     5 or 10 | partition | epoch | since | synced | applied | panicked at
//	ask     6 | round | sync
//	echo    14 | round heard | round settled | map version | era
//	pulse   8 | see [vitals.Pulse.AppendTo]
//	room    9 | growth | spare (both in two's complement)
//	query   12 | partition | epoch | since | ticket
//	index   13 | partition | epoch | ticket | applied | time
//	claim   15 | partition | epoch | ticket | bytes | frees | until
//	promise 16 | partition | epoch | since | ticket | promised
//	release 17 or 20 | partition | epoch | pops | basis
//	its ack 18 or 21 | partition | epoch | since | pops | pops that it had | was sure
//	mark    19 | synced
//	pops   up to | count | distance of an exception below that... (17 and 18 have only "up to")
//	entry   epoch | time | seed | payload length | payload
//
// A position (base, end, previous) is an epoch and a sequence number. A frame
// without messages is a heartbeat.
const frameFormat = 1

// health is the sender's view of a link.
type health uint64

const (
	deaf    health = 1 << iota // it does not hear the receiver
	stalled                    // a read or sync of its disk has hung
)

type kind uint64

const (
	kindProbe       kind = iota + 2 // leader: send a hello
	kindHello                       // follower: this is my log
	kindAppend                      // leader: entries, and the commit point
	kindAck                         // follower: how far I have synced and applied
	kindAsk                         // echo this round
	_                               // releases before 0.4 sent an echo without an era
	kindPulse                       // this is how fast I am
	kindCapacity                    // this is the room on my disk
	kindUnreadyAck                  // follower: an ack, and I could not take over at once
	kindShownAppend                 // leader: an append, and I have applied up to its commit point
	kindQuestion                    // follower: what must my reads show?
	kindReadIndex                   // leader: this much
	kindEcho                        // none of my partitions has changed since this version and era of the map
	kindClaim                       // leader: set this disk space aside, or free it
	kindPromise                     // follower: I have, or I can't
	kindRelease                     // leader: the replies of these pops may leave
	kindReleaseAck                  // follower: I have heard
	kindMark                        // this is how far my log is synced

	// These need clustermap.Level6. They exist only in frames, and stand for the two kinds when a set of pops has exceptions.
	kindReleaseExcept
	kindReleaseAckExcept
)

// message is the union of all kinds.
type message struct {
	kind      kind
	partition clustermap.PartitionID
	epoch     clustermap.Epoch

	attempt    uint32             // of a probe, or of the latest that a follower has had
	since      clustermap.Version // names the follower's copy
	commit     clustermap.Seq
	synced     clustermap.Seq
	applied    clustermap.Seq
	damaged    bool
	missed     bool // an append did not continue the follower's log
	panickedAt clustermap.Seq
	history    History
	prev       clustermap.Position
	entries    []replog.Entry
	index      readIndex

	capacity replog.Capacity
	claim    claimNote
	release  releaseNote
	mark     control.Mark

	ask
	echo
	pulse *vitals.Pulse
}

func appendFrameHeader(dst []byte, to clustermap.Incarnation, h health) []byte {
	return wire.AppendUint(dst, frameFormat, uint64(to), uint64(h))
}

// SignOfLife returns a heartbeat that can be sent on behalf of a Host that is too busy to send its own.
func SignOfLife(to clustermap.Incarnation, diskStalled bool) []byte {
	if diskStalled {
		return appendFrameHeader(nil, to, stalled)
	}
	return appendFrameHeader(nil, to, 0)
}

func readFrameHeader(in *wire.Reader) (clustermap.Incarnation, health, error) {
	if format := in.Uint(); format != frameFormat && in.Err() == nil {
		return 0, 0, fmt.Errorf("peer frame has format %d, and this node reads %d", format, frameFormat)
	}
	return clustermap.Incarnation(in.Uint()), health(in.Uint()), in.Err()
}

func (m *message) appendTo(dst []byte) []byte {
	switch m.kind {
	case kindAsk:
		return wire.AppendUint(dst, uint64(m.kind), m.round, flag(m.sync))
	case kindCapacity:
		return wire.AppendUint(dst, uint64(m.kind), uint64(m.capacity.Growth), uint64(m.capacity.Spare), uint64(m.capacity.SortedSet))
	case kindMark:
		return wire.AppendUint(dst, uint64(m.kind), uint64(m.mark))
	case kindEcho:
		return wire.AppendUint(dst, uint64(m.kind), m.heard, m.settled, uint64(m.changed.Version), uint64(m.changed.Era))
	case kindPulse:
		return m.pulse.AppendTo(wire.AppendUint(dst, uint64(m.kind)))
	}
	sent := m.kind
	if m.kind == kindRelease && len(m.release.Except) > 0 {
		sent = kindReleaseExcept
	} else if m.kind == kindReleaseAck && len(m.release.Except)+len(m.release.before.Except) > 0 {
		sent = kindReleaseAckExcept
	}
	dst = wire.AppendUint(dst, uint64(sent), uint64(m.partition), uint64(m.epoch))
	switch m.kind {
	case kindProbe:
		dst = wire.AppendUint(dst, uint64(m.attempt))
	case kindHello:
		dst = wire.AppendUint(dst, uint64(m.attempt), uint64(m.since), uint64(m.applied), uint64(m.panickedAt), flag(m.damaged), flag(m.missed))
		dst = wire.AppendUint(appendPosition(dst, m.history.Base), uint64(len(m.history.Ends)))
		for _, end := range m.history.Ends {
			dst = appendPosition(dst, end)
		}
	case kindClaim:
		dst = wire.AppendUint(dst, m.claim.ticket, uint64(m.claim.Bytes), flag(m.claim.Frees), uint64(m.claim.until))
	case kindPromise:
		dst = wire.AppendUint(dst, uint64(m.since), m.claim.ticket, flag(m.claim.promised))
	case kindRelease:
		dst = wire.AppendUint(m.release.appendTo(dst, sent != m.kind), uint64(m.release.basis))
	case kindReleaseAck:
		dst = m.release.appendTo(wire.AppendUint(dst, uint64(m.since)), sent != m.kind)
		dst = wire.AppendUint(m.release.before.appendTo(dst, sent != m.kind), flag(m.release.before.isSure))
	case kindQuestion:
		dst = wire.AppendUint(dst, uint64(m.since), m.index.ticket)
	case kindReadIndex:
		dst = wire.AppendUint(dst, m.index.ticket, uint64(m.index.seq), uint64(m.index.now))
	case kindAppend, kindShownAppend:
		dst = wire.AppendUint(dst, uint64(m.commit))
		dst = wire.AppendUint(appendPosition(dst, m.prev), uint64(len(m.entries)))
		for i := range m.entries {
			e := &m.entries[i]
			dst = wire.AppendBytes(wire.AppendUint(dst, uint64(e.Epoch), uint64(e.Time), uint64(e.Seed)), e.Payload)
		}
	case kindAck, kindUnreadyAck:
		dst = wire.AppendUint(dst, uint64(m.since), uint64(m.synced), uint64(m.applied), uint64(m.panickedAt))
	}
	return dst
}

// read decodes the next message over m, reusing its slices. Payloads share the input.
func (m *message) read(in *wire.Reader) error {
	m.kind = kind(in.Uint())
	switch m.kind {
	case kindAsk:
		m.round, m.sync = in.Uint(), in.Uint() != 0
		return in.Err()
	case kindCapacity:
		m.capacity = replog.Capacity{Growth: int64(in.Uint()), Spare: int64(in.Uint()), SortedSet: int64(in.Uint())}
		return in.Err()
	case kindMark:
		m.mark = control.Mark(in.Uint())
		return in.Err()
	case kindEcho:
		m.heard, m.settled, m.changed = in.Uint(), in.Uint(), clustermap.Stamp{Version: clustermap.Version(in.Uint()), Era: clustermap.EraID(in.Uint())}
		return in.Err()
	case kindPulse:
		if m.pulse == nil {
			m.pulse = new(vitals.Pulse)
		}
		m.pulse.Read(in)
		return in.Err()
	}
	m.partition, m.epoch = clustermap.PartitionID(in.Uint()), clustermap.Epoch(in.Uint())
	switch m.kind {
	case kindProbe:
		m.attempt = uint32(in.Uint())
	case kindHello:
		m.attempt = uint32(in.Uint())
		m.since, m.applied, m.panickedAt = clustermap.Version(in.Uint()), clustermap.Seq(in.Uint()), clustermap.Seq(in.Uint())
		m.damaged, m.missed = in.Uint() != 0, in.Uint() != 0
		m.history = History{Base: readPosition(in), Ends: m.history.Ends[:0]}
		for range in.Count() {
			m.history.Ends = append(m.history.Ends, readPosition(in))
		}
	case kindClaim:
		m.claim = claimNote{ticket: in.Uint(), DiskClaim: replog.DiskClaim{Bytes: int64(in.Uint()), Frees: in.Uint() != 0}, until: clustermap.Seq(in.Uint())}
	case kindPromise:
		m.since, m.claim = clustermap.Version(in.Uint()), claimNote{ticket: in.Uint(), promised: in.Uint() != 0}
	case kindRelease, kindReleaseExcept:
		m.release = releaseNote{PopSet: readPopSet(in, m.kind == kindReleaseExcept), basis: clustermap.Version(in.Uint())}
		m.kind = kindRelease
	case kindReleaseAck, kindReleaseAckExcept:
		hasExceptions := m.kind == kindReleaseAckExcept
		m.kind, m.since = kindReleaseAck, clustermap.Version(in.Uint())
		m.release = releaseNote{PopSet: readPopSet(in, hasExceptions), before: releaseMark{readPopSet(in, hasExceptions), in.Uint() != 0}}
	case kindQuestion:
		m.since, m.index = clustermap.Version(in.Uint()), readIndex{ticket: in.Uint()}
	case kindReadIndex:
		m.index = readIndex{in.Uint(), clustermap.Seq(in.Uint()), int64(in.Uint())}
	case kindAppend, kindShownAppend:
		m.commit, m.prev = clustermap.Seq(in.Uint()), readPosition(in)
		m.readEntries(in)
	case kindAck, kindUnreadyAck:
		m.since = clustermap.Version(in.Uint())
		m.synced, m.applied = clustermap.Seq(in.Uint()), clustermap.Seq(in.Uint())
		m.panickedAt = clustermap.Seq(in.Uint())
	default:
		in.Fail()
	}
	return in.Err()
}

func (m *message) readEntries(in *wire.Reader) {
	m.entries = m.entries[:0]
	last := m.prev
	for range in.Count() {
		next := clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: last.Seq + 1}
		if next.Epoch < last.Epoch || next.Epoch > m.epoch {
			in.Fail()
			return
		}
		m.entries = append(m.entries, replog.Entry{Position: next, Time: int64(in.Uint()), Seed: uint32(in.Uint()), Payload: in.Bytes()})
		last = next
	}
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendPosition(dst []byte, p clustermap.Position) []byte {
	return wire.AppendUint(dst, uint64(p.Epoch), uint64(p.Seq))
}

func readPosition(in *wire.Reader) clustermap.Position {
	return clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: clustermap.Seq(in.Uint())}
}
