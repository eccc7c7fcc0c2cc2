package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A snapshot has a connection to itself, so that it delays no write:
//
//	sender    a frame of varints: partition, epoch, origin (see audit.go), and the position that it has applied
//	receiver  an empty frame, if it expects that snapshot
//	sender    the store's snapshot stream, with an empty frame before each frame that is urgent
//	receiver  an empty frame, once it has installed it
const purposeSnapshot peer.Purpose = "snapshot"

const (
	copyChunk = 64 << 10
	// copyTimeout ends a snapshot whose other end has stopped.
	copyTimeout    = 15 * time.Second
	installTimeout = 2 * time.Minute
)

// errUnexpectedSnapshot is routine: one of the two nodes has a newer map than the other.
var errUnexpectedSnapshot = errors.New("the snapshot is not wanted")

// copier implements replica.Copies.
type copier struct {
	node    *Node
	pace    *copyPace
	exports *semaphore.Weighted // bytes; see exportRoom
	copyQueue
	misfits misfits
}

func newCopier(n *Node) *copier {
	return &copier{
		node: n, pace: newCopyPace(n.config.CopyRate),
		exports:   semaphore.NewWeighted(n.budget.exportRoom()),
		copyQueue: copyQueue{failures: make(copyFailures)},
	}
}

// Send implements replica.Copies.
func (c *copier) Send(p clustermap.PartitionID, epoch clustermap.Epoch, to clustermap.Member, urgent bool, done func()) replica.Copy {
	n := c.node
	ctx, cancel := context.WithCancel(n.life)
	job := &outgoingCopy{partition: p, epoch: epoch, to: to, cancel: cancel}
	job.urgent.Store(urgent)
	c.add(job)
	if ctx.Err() != nil {
		return job // the node is stopping
	}
	n.tasks.Go(func() {
		defer cancel()
		err := c.send(ctx, job)
		wanted := err == nil || ctx.Err() == nil && !errors.Is(err, errUnexpectedSnapshot)
		if err != nil && wanted {
			n.logger.Warn("cannot send a snapshot", "partition", p, "to", to, "error", err)
		}
		n.OnCore(func() {
			if wanted {
				c.failures.note(to, err, time.Now())
			}
			c.remove(job)
			done()
		})
	})
	return job
}

func (c *copier) send(ctx context.Context, job *outgoingCopy) error {
	select {
	case <-job.turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	conn, err := c.node.dial(ctx, job.to, purposeSnapshot)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := c.stream(ctx, job, conn); err != nil {
		return err
	}
	c.node.Post(func() { c.release(job) }) // many small snapshots can then share the receiver's flush
	return awaitConsent(conn, installTimeout)
}

func (c *copier) stream(ctx context.Context, job *outgoingCopy, conn *peer.Conn) error {
	var origin clustermap.NodeID
	var applied clustermap.Position
	c.node.OnCore(func() { origin, applied = c.node.originOf(job.partition), c.node.engine.Applied(job.partition) })
	header := wire.AppendUint(nil, uint64(job.partition), uint64(job.epoch), uint64(origin), uint64(applied.Epoch), uint64(applied.Seq))
	if err := conn.WriteFrame(header); err != nil {
		return err
	}
	if err := awaitConsent(conn, copyTimeout); errors.Is(err, io.EOF) {
		return errUnexpectedSnapshot
	} else if err != nil {
		return err
	}
	var snapshot *snapshot.Snapshot
	c.node.OnCore(func() {
		if ctx.Err() == nil { // otherwise this node no longer leads the epoch
			snapshot = c.node.engine.Snapshot(job.partition)
		}
	})
	if snapshot == nil {
		return ctx.Err()
	}
	snapshot.ReadSideBySide()
	job.total.Store(snapshot.StreamBytes())
	out := bufio.NewWriterSize(pacedWriter{ctx, &c.pace.output, job, conn}, copyChunk)
	_, err := snapshot.WriteTo(out)
	return errors.Join(err, out.Flush(), snapshot.Close())
}

func awaitConsent(conn *peer.Conn, timeout time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := conn.ReadFrame(); err != nil {
		return fmt.Errorf("the receiver did not take it: %w", err)
	}
	return nil
}

// pacedWriter holds a snapshot to the node's copy rate, and counts its progress.
type pacedWriter struct {
	ctx     context.Context
	limiter *copyLimiter
	job     *outgoingCopy
	conn    *peer.Conn
}

func (w pacedWriter) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, copyChunk) {
		if err := w.writeChunk(chunk); err != nil {
			return written, err
		}
		written += len(chunk)
		w.job.sent.Add(int64(len(chunk)))
	}
	return written, nil
}

func (w pacedWriter) writeChunk(chunk []byte) error {
	if w.job.urgent.Load() {
		return errors.Join(w.conn.SetWriteDeadline(time.Now().Add(copyTimeout)), w.conn.WriteFrame(nil), w.conn.WriteFrame(chunk))
	}
	if err := w.limiter.wait(w.ctx, len(chunk)); err != nil {
		return err
	}
	return errors.Join(w.conn.SetWriteDeadline(time.Now().Add(copyTimeout)), w.conn.WriteFrame(chunk))
}

// pacedReader reads what a pacedWriter sends, for as long as it keeps coming. It holds all
// that a node receives to one rate, however many send to it, unless it is urgent.
type pacedReader struct {
	ctx     context.Context
	limiter *copyLimiter
	conn    *peer.Conn
	unread  []byte
}

func (r *pacedReader) Read(buffer []byte) (read int, err error) {
	for urgent := false; len(r.unread) == 0; urgent = true {
		if err = r.conn.SetReadDeadline(time.Now().Add(copyTimeout)); err != nil {
			return 0, err
		}
		if r.unread, err = r.conn.ReadFrame(); err == nil && !urgent {
			err = r.limiter.wait(r.ctx, len(r.unread))
		}
		if err != nil {
			return 0, err
		}
	}
	read = copy(buffer, r.unread)
	r.unread = r.unread[read:]
	return read, nil
}

func (n *Node) receiveSnapshot(from clustermap.Member, conn *peer.Conn) error {
	header, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	in := wire.NewReader(header)
	p, epoch, origin := clustermap.PartitionID(in.Uint()), clustermap.Epoch(in.Uint()), clustermap.NodeID(in.Uint())
	wanted := false
	n.OnCore(func() { wanted = in.Err() == nil && n.host.Expects(p, epoch, from) })
	if !wanted {
		return errUnexpectedSnapshot
	}
	committed := clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: clustermap.Seq(in.Uint())}
	if err := conn.WriteFrame(nil); err != nil {
		return err
	}
	space, _ := n.store.DiskSpace()
	if n.copier.misfits.recent(p, space, time.Now()) {
		return diskspace.ErrNoSpace
	}
	staged, err := n.engine.Stage(p, &pacedReader{ctx: n.life, limiter: &n.copier.pace.intake, conn: conn})
	if errors.Is(err, diskspace.ErrNoSpace) {
		n.copier.misfits.note(p, space, time.Now())
		n.OnCore(func() {
			if n.host.FreeSpaceFor(p, epoch, from, committed) {
				n.logger.Warn("deleting a copy that has fallen behind, since its replacement does not fit beside it", "partition", p)
			}
		})
	}
	if err != nil {
		return err
	}
	staged.Origin = origin
	installed := make(chan struct{})
	n.OnCore(func() {
		wanted = n.host.Offer(p, epoch, from, staged, func() { close(installed) })
	})
	if !wanted {
		staged.Discard()
		return errUnexpectedSnapshot
	}
	<-installed
	n.messenger.noteSkip(p)
	return conn.WriteFrame(nil)
}
