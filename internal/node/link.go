package node

import (
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
)

// link is the one connection to another node. Each of its frames holds one or
// more Host frames, each behind its length.
type link struct {
	member clustermap.Member
	conn   *peer.Conn
	queue  *peer.Queue

	// These belong to the core, and are brought up to date at each tick.
	heardAt   time.Time
	bytesRead uint64
	delivered bool // a whole frame has come since
	// These belong to the core too, and say what the Host has been told of.
	packetsSent, packetsLost uint32

	mutex   sync.Mutex
	sealed  [][]byte // huge frames and what came before them, to be sent ahead of pending
	pending []byte
	spare   []byte
	// claimed says that some turn will call flush, or is in it, and so will send
	// whatever is added. That merges frames under load.
	claimed bool
	// flushing keeps frames in order when the heartbeat timer flushes beside a turn.
	flushing bool
}

// maxSpare is the largest send buffer that a link keeps.
const maxSpare = 1 << 20

// add queues a Host frame, and reports whether the caller must call flush.
func (l *link) add(frame []byte) bool {
	var huge []byte
	if len(frame) > replica.MaxLentFrame {
		huge = slices.Insert(frame, 0, wire.AppendUint(nil, uint64(len(frame)))...) // too slow to do while the heartbeat timer waits for the mutex
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if huge != nil {
		l.sealed, l.pending = append(l.sealed, l.pending, huge), nil
	} else {
		l.pending = wire.AppendBytes(l.pending, frame)
	}
	claim := !l.claimed
	l.claimed = true
	return claim
}

func (l *link) flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.flushing {
		return
	}
	l.flushing = true
	for len(l.sealed)+len(l.pending) > 0 {
		batch, send := l.next(), l.queue.Send
		if cap(batch) > maxSpare {
			send = l.queue.Give
		}
		l.mutex.Unlock()
		_ = send(batch) // a failure closes the link, which its reader reports
		l.mutex.Lock()
		if cap(batch) <= maxSpare {
			l.spare = batch[:0]
		}
	}
	l.claimed, l.flushing = false, false
}

func (l *link) next() (batch []byte) {
	if len(l.sealed) > 0 {
		batch = l.sealed[0]
		l.sealed = slices.Delete(l.sealed, 0, 1)
	} else {
		batch, l.pending, l.spare = l.pending, l.spare, nil
	}
	return batch
}
