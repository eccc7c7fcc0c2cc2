package node

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
)

// ownRequest is the Owner of a request that the node makes itself. It runs on the
// core as the request ends.
type ownRequest func()

// exportWait is how long an export waits for its turn before the command is told to ask again.
const exportWait = 3 * time.Second

// exportRoom bounds the values that a node's exports hold at a time.
func (b budget) exportRoom() int64 { return b.total / 16 }

// serveTransfers answers `tallow backup` or `tallow restore` until it hangs up.
func (n *Node) serveTransfers(conn *peer.Conn) error {
	cuts := cutter{node: n}
	for {
		frame, err := conn.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		request, err := transfer.DecodeRequest(bytes.Clone(frame)) // the log keeps a batch
		if err == nil {
			err = n.Map().Level.CheckTool(conn.Remote().Level)
		}
		if err != nil {
			return errors.Join(err, writeTransferReply(conn, transfer.Reply{Outcome: transfer.Refused, Reason: err.Error()}))
		}
		if err := n.serveTransfer(request, &cuts, conn); err != nil {
			return err
		}
	}
}

func (n *Node) serveTransfer(request transfer.Request, cuts *cutter, conn *peer.Conn) error {
	if m := n.Map(); m == nil || m.Version < request.Map {
		return writeTransferReply(conn, transfer.Reply{Outcome: transfer.Again, Reason: "it has not yet heard of the restore or the switch"})
	}
	if !sharesHistory(n.Map(), conn.Remote()) {
		return writeTransferReply(conn, transfer.Reply{Outcome: transfer.Again, Reason: "its map is not of the history that this command knows"})
	}
	switch request.Verb {
	case transfer.VerbFill:
		return writeTransferReply(conn, n.fill(request))
	case transfer.VerbRun:
		return writeTransferReply(conn, n.runCommands(request))
	case transfer.VerbEntries, transfer.VerbOldEntries:
		return n.sendEntries(request, conn)
	case transfer.VerbArchived:
		return writeTransferReply(conn, n.noteArchived(request))
	case transfer.VerbEnds:
		return writeTransferReply(conn, cuts.reportEnds(request.Hold))
	case transfer.VerbRelease:
		return writeTransferReply(conn, cuts.release())
	default:
		return n.sendPartition(request, conn)
	}
}

// sharesHistory reports whether m has gone on from the map that a command had when it called, or may yet reach it.
// Otherwise the same positions may name other entries. A command that names no map passes.
func sharesHistory(m *clustermap.Map, caller peer.Hello) bool {
	theirs := clustermap.Stamp{Era: clustermap.EraID(caller.Era), Version: clustermap.Version(caller.Version)}
	return m.History().Contains(theirs) || m.Version < theirs.Version && m.Stamp().Era == theirs.Era
}

// sendPartition answers with the number of keys, and with a snapshot unless that number is all that is wanted.
func (n *Node) sendPartition(request transfer.Request, conn *peer.Conn) error {
	reply, snapshot := n.probe(request)
	if snapshot != nil {
		defer snapshot.Close()
		// An export holds one value at a time, which may be all that its partition has.
		share := min(snapshot.StreamBytes(), resp.MaxArgumentBytes, n.budget.exportRoom())
		turn, cancel := context.WithTimeout(n.life, exportWait)
		defer cancel()
		if n.copier.exports.Acquire(turn, share) != nil {
			return writeTransferReply(conn, transfer.Reply{Outcome: transfer.Busy})
		}
		defer n.copier.exports.Release(share)
	}
	if err := writeTransferReply(conn, reply); snapshot == nil || err != nil {
		return err
	}
	snapshot.ReadSideBySide()
	out := bufio.NewWriterSize(pacedWriter{n.life, &n.copier.pace.output, new(outgoingCopy), conn}, copyChunk)
	_, err := snapshot.WriteTo(out)
	return errors.Join(err, out.Flush())
}

func writeTransferReply(conn *peer.Conn, reply transfer.Reply) error {
	return errors.Join(conn.SetWriteDeadline(time.Now().Add(copyTimeout)), conn.WriteFrame(reply.Encode()))
}

// probe reads a partition as a client would. An export's snapshot is opened just as
// the read is confirmed. So it holds every write that was acknowledged before the
// request, and a deposed primary never gives one (R4).
func (n *Node) probe(request transfer.Request) (transfer.Reply, *snapshot.Snapshot) {
	var reply transfer.Reply
	var snapshot *snapshot.Snapshot
	own := &call.Request{Partition: request.Partition, Payload: transfer.Probe()}
	ended := n.runOwn([]*call.Request{own}, func() {
		answer := wire.NewReader(own.Reply.Body)
		keys, nextBatch := answer.Uint(), answer.Uint()
		switch reply = transferReply(own); {
		case reply.Outcome != transfer.Done:
		case request.Verb == transfer.VerbCount:
			reply.Number = int64(keys)
		case request.Verb == transfer.VerbPlace:
			reply.Number = int64(nextBatch)
		case request.Verb == transfer.VerbPops:
			reply = n.reportPops(request.Partition)
		case n.Map().Restore.UnderWay():
			reply = restoringReply
		case n.life.Err() != nil:
			reply = stoppingReply
		default:
			snapshot = n.engine.Snapshot(request.Partition)
			n.tapFor(request).KeepFor(clustermap.LogPosition{Partition: request.Partition, Position: snapshot.Position()}, max(request.Hold, replica.TapLease))
		}
	})
	if !ended {
		return stoppingReply, nil // closing the store closes a snapshot that was just opened
	}
	return reply, snapshot
}

// fill commits batches, and answers for the first that fails.
func (n *Node) fill(request transfer.Request) (reply transfer.Reply) {
	var calls []*call.Request
	for _, batch := range request.Batches {
		calls = append(calls, &call.Request{Partition: request.Partition, Write: true, Behind: true, Payload: batch})
	}
	if !n.runOwn(calls, func() {}) {
		return stoppingReply
	}
	for _, own := range calls {
		if reply = transferReply(own); reply.Outcome != transfer.Done {
			break
		}
	}
	return reply
}

// runCommands answers for the first that fails.
func (n *Node) runCommands(request transfer.Request) transfer.Reply {
	var calls []*call.Request
	var decoded command.Call
	for _, payload := range request.Batches {
		if err := decoded.Decode(payload); err != nil {
			return transfer.Reply{Outcome: transfer.Refused, Reason: err.Error()}
		}
		calls = append(calls, &call.Request{Partition: request.Partition, Write: decoded.Writes, Behind: decoded.Writes, Payload: payload})
	}
	if !n.runOwn(calls, func() {}) {
		return stoppingReply
	}
	digits, zero := bytes.Repeat([]byte{'1'}, len(calls)), resp.AppendInt(nil, 0)
	for i, own := range calls {
		switch body := own.Reply.Body; {
		case own.Outcome != call.Done:
			return transferReply(own)
		case resp.IsError(body) && strings.HasPrefix(resp.ErrorMessage(body), "TRYAGAIN "):
			return transfer.Reply{Outcome: transfer.Again, Reason: resp.ErrorMessage(body)}
		case resp.IsError(body):
			return transfer.Reply{Outcome: transfer.Refused, Reason: resp.ErrorMessage(body)}
		case bytes.Equal(body, zero):
			digits[i] = '0'
		}
	}
	return transfer.Reply{Outcome: transfer.Done, Reason: string(digits)}
}

// runOwn submits requests, and runs then on the core as the last of them ends. It
// returns false if the node stops first.
func (n *Node) runOwn(calls []*call.Request, then func()) bool {
	left, ended := len(calls), make(chan struct{})
	for _, own := range calls {
		own.Owner = ownRequest(func() {
			if left--; left == 0 {
				then()
				close(ended)
			}
		})
	}
	n.Submit(calls)
	select {
	case <-ended:
		return true
	case <-n.life.Done():
		return false
	}
}

var (
	stoppingReply  = transfer.Reply{Outcome: transfer.Again, Reason: "the node is stopping"}
	restoringReply = transfer.Reply{Outcome: transfer.Refused, Reason: "the cluster is being restored"}
)

func transferReply(own *call.Request) transfer.Reply {
	switch {
	case own.Outcome != call.Done:
		return transfer.Reply{Outcome: transfer.Again, Reason: "it is not a working primary"}
	case own.Write && len(own.Reply.Body) > 0:
		return transfer.Reply{Outcome: transfer.Refused, Reason: resp.ErrorMessage(own.Reply.Body)}
	}
	return transfer.Reply{Outcome: transfer.Done}
}
