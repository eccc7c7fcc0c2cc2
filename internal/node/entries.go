package node

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/background"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
)

// longestEntryStream lets the reader ask again long before its leases run out.
const longestEntryStream = replica.TapLease / 5

// unread is a partition's committed entries that a reader lacks.
type unread struct {
	after   clustermap.LogPosition
	through clustermap.Seq
	lost    bool
	// first are those that came from memory at once. For most partitions that is all, and spares the core a turn.
	first []call.Entry
}

// sendEntries renews a reader's leases, and streams the committed entries of the partitions that this node leads.
// They are not held to the copy rate, since the reader could then never catch up. One chunk is read from the disk at a time.
func (n *Node) sendEntries(request transfer.Request, conn *peer.Conn) error {
	var partitions []unread
	n.eachLog(request, func(tap replica.Tap, after clustermap.LogPosition) {
		tap.KeepFor(after, max(request.Hold, replica.TapLease))
		if through, lost := tap.Unread(after); through != 0 || lost {
			partitions = append(partitions, unread{after, through, lost, tap.InMemory(after)})
		}
	})
	deadline := time.Now().Add(longestEntryStream)
	err := errors.Join(writeTransferReply(conn, transfer.Reply{Outcome: transfer.Done}), conn.SetWriteDeadline(deadline.Add(copyTimeout)))
	out := bufio.NewWriterSize(conn, copyChunk)
	chunks := chunkWriter{out: out}
	for i, partition := range partitions {
		if partitions[i].first = nil; err == nil {
			err = n.sendUnread(request, partition, deadline, &chunks)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(transfer.EndEntries(out), out.Flush())
}

func (n *Node) tapFor(request transfer.Request) replica.Tap {
	tap := n.host.Tap(request.Reader)
	tap.AtBackups = request.Verb == transfer.VerbOldEntries
	return tap
}

// eachLog visits a request's positions on the core, a few in each turn. Thousands at once would keep clients waiting for milliseconds.
func (n *Node) eachLog(request transfer.Request, visit func(replica.Tap, clustermap.LogPosition)) {
	const perTurn = 256
	for some := range slices.Chunk(request.After, perTurn) {
		n.onHost(func() {
			for _, after := range some {
				visit(n.tapFor(request), after)
			}
		})
	}
}

func (n *Node) sendUnread(request transfer.Request, partition unread, deadline time.Time, out *chunkWriter) error {
	chunk := transfer.Chunk{After: partition.after, Entries: partition.first}
	if partition.lost {
		return out.write(chunk)
	}
	for chunk.After.Seq < partition.through && time.Now().Before(deadline) {
		if len(chunk.Entries) == 0 {
			var err error
			if chunk.Entries, err = n.readCommitted(request, chunk.After); len(chunk.Entries) == 0 {
				return err
			}
		}
		if err := out.write(chunk); err != nil {
			return err
		}
		chunk.After.Position, chunk.Entries = chunk.Entries[len(chunk.Entries)-1].Position, nil
	}
	return nil
}

// A chunkWriter encodes the chunks of one stream. No client waits for them, so it gives way after each part of a long one.
type chunkWriter struct {
	out     io.Writer
	encoded []byte
}

func (w *chunkWriter) write(chunk transfer.Chunk) error {
	w.encoded = chunk.Append(w.encoded[:0])
	for part := range slices.Chunk(w.encoded, copyChunk) {
		if _, err := w.out.Write(part); err != nil {
			return err
		}
		if len(part) == copyChunk {
			background.GiveWay()
		}
	}
	return nil
}

func (n *Node) readCommitted(request transfer.Request, after clustermap.LogPosition) ([]call.Entry, error) {
	read := make(chan []call.Entry, 1)
	n.Post(func() {
		if n.host != nil {
			n.tapFor(request).Read(after, func(entries []call.Entry) { read <- entries })
		}
	})
	select {
	case entries := <-read:
		return entries, nil
	case <-n.life.Done():
		return nil, context.Cause(n.life)
	}
}
