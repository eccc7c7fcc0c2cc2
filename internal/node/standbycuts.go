package node

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tap"
)

// A node of a source takes the cuts that its standby asks for, so that each hold lasts only for round trips within the source (S1).

// ownCluster is the node's own, as a reader sees it.
type ownCluster struct{ *Node }

func (ownCluster) KeepUp(context.Context, time.Time) error { return nil }

func (c ownCluster) Caller() (string, peer.Credentials) {
	return "cuts at " + c.config.Name, c.config.Credentials
}

// serveCuts answers a standby's controller until it hangs up.
func (n *Node) serveCuts(conn *peer.Conn) error {
	cutter := tap.NewCutter(ownCluster{n})
	defer cutter.Close()
	for {
		frame, err := conn.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var request control.CutRequest
		if err := errors.Join(cbor.Unmarshal(frame, &request), n.Map().Level.CheckTool(conn.Remote().Level)); err != nil {
			return err
		}
		var reply control.CutReply
		if reply.Cut, err = n.takeCut(cutter, request); err != nil {
			reply.Error = err.Error()
		}
		frame, _ = cbor.Marshal(reply) // this type always encodes
		if err := errors.Join(conn.SetWriteDeadline(time.Now().Add(copyTimeout)), conn.WriteFrame(frame)); err != nil {
			return err
		}
	}
}

func (n *Node) takeCut(cutter *tap.Cutter, request control.CutRequest) (*clustermap.Cut, error) {
	m := n.Map()
	if m.Version < request.Map || !m.Created() {
		return nil, errors.New("the node that takes the cuts has an old map")
	}
	knowsBusiest, err := n.surveyLogs(cutter)
	if err == nil && !knowsBusiest {
		time.Sleep(tap.SurveyInterval)
		_, err = n.surveyLogs(cutter)
	}
	if err != nil {
		return nil, err
	}
	cut := &clustermap.Cut{Time: n.Time()}
	if cut.Time == 0 {
		return nil, errors.New("the source does not know the time yet")
	}
	ends, err := cutter.Take(n.life)
	if err != nil {
		return nil, err
	}
	if cut.Ends = clustermap.Ends(ends); m.Standby.Role == clustermap.Yielding && m.Standby.Changed == n.Map().Standby.Changed {
		cut.Yield = m.Standby.Changed
	}
	return cut, nil
}

func (n *Node) surveyLogs(cutter *tap.Cutter) (knowsBusiest bool, err error) {
	ctx, cancel := context.WithTimeout(n.life, tap.SurveyPatience)
	defer cancel()
	return cutter.Survey(ctx)
}
