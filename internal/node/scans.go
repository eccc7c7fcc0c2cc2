package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/topology"
	"lanternfall.example/tallow/internal/repl/peer"
)

// A client's SCAN at a node also covers the partitions that this has lately lost, or at its read port all. Each page is one exchange with a primary:
//
//	request  | partition | payload |
//	answer   | neutral reply, or nothing if the read was refused |
const (
	purposeScan peer.Purpose = "scan"
	scanSilence              = 3 * time.Second
)

var errScanRefused = errors.New("the partition's primary refused the read")

// A scanLane is one of the links on which a node is asked at once.
type scanLane struct {
	to     clustermap.Member
	number clustermap.PartitionID
}

// scanLinks keeps one idle link for each lane, for errandIdle.
type scanLinks struct{ idle sync.Map }

func (l *scanLinks) take(to scanLane) *peer.Conn {
	if conn, found := l.idle.LoadAndDelete(to); found {
		return *conn.(**peer.Conn)
	}
	return nil
}

func (l *scanLinks) keep(to scanLane, conn *peer.Conn) {
	if _, hasOne := l.idle.LoadOrStore(to, &conn); hasOne {
		_ = conn.Close()
		return
	}
	time.AfterFunc(errandIdle, func() {
		if l.idle.CompareAndDelete(to, &conn) {
			_ = conn.Close()
		}
	})
}

// ScanElsewhere implements server.Backend.
func (n *Node) ScanElsewhere(ctx context.Context, id clustermap.PartitionID, payload []byte) (reply []byte, err error) {
	layout := n.Map()
	owner := layout.Node(topology.Owner(layout, layout.Partitions[id])).Member()
	lane := scanLane{owner, id % server.ScanLanes}
	conn := n.scanLinks.take(lane)
	if conn == nil {
		if conn, err = n.dial(ctx, owner, purposeScan); err != nil {
			return nil, err
		}
	}
	answer, err := exchangeWithin(scanSilence, conn, wire.AppendBytes(wire.AppendUint(nil, uint64(id)), payload))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	defer n.scanLinks.keep(lane, conn)
	in := wire.NewReader(answer)
	if reply = append(reply, in.Bytes()...); len(reply) == 0 {
		return nil, errScanRefused
	}
	return reply, nil
}

// answerScan is called off the core.
func (n *Node) answerScan(frame []byte) ([]byte, error) {
	in := wire.NewReader(frame)
	id := in.Uint()
	c := call.New(in.Bytes())
	if id >= uint64(len(n.Map().Partitions)) || c.Decode() != nil || c.Writes {
		return nil, wire.ErrMalformed
	}
	answer := make(chan []byte, 1)
	request := &call.Request{Partition: clustermap.PartitionID(id), Payload: c.Payload, Reply: call.Reply{Whole: true}}
	request.Owner = ownRequest(func() {
		if request.Outcome != call.Done || request.Reply.More != nil {
			request.DiscardReply()
		}
		answer <- wire.AppendBytes(nil, request.Reply.Body)
	})
	n.Post(func() { n.host.Submit(request) })
	select {
	case frame = <-answer:
		return frame, nil
	case <-n.life.Done():
		return nil, n.life.Err()
	}
}
