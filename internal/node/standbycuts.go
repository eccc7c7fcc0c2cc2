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

// errOldMap also ends the link, so that the standby tries another node. This one may be cut off from its controllers.
var errOldMap = errors.New("the node that takes the cuts has an old map")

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
		reply, refusal := n.takeCut(cutter, request)
		if refusal != nil {
			reply.Error = refusal.Error()
		}
		frame, _ = cbor.Marshal(reply) // this type always encodes
		if err := errors.Join(conn.SetWriteDeadline(time.Now().Add(copyTimeout)), conn.WriteFrame(frame)); err != nil || errors.Is(refusal, errOldMap) {
			return err
		}
	}
}

func (n *Node) takeCut(cutter *tap.Cutter, request control.CutRequest) (reply control.CutReply, err error) {
	m := n.awaitMapVersion(request.Map)
	if m == nil || !m.Created() {
		return reply, errOldMap
	}
	knowsBusiest, err := n.surveyLogs(cutter)
	if err == nil && !knowsBusiest {
		time.Sleep(tap.SurveyInterval)
		_, err = n.surveyLogs(cutter)
	}
	if err != nil {
		return reply, err
	}
	var cut clustermap.Cut
	n.onHost(func() {
		own := n.host.Map()
		cut = clustermap.Cut{Time: n.host.Now(), Stepped: own.LoggedClock().Stepped, Archived: len(n.archives) > 0 || own.Standby.Promotion.LacksArchive}
	})
	if cut.Time == 0 {
		return reply, errors.New("the source does not know the time yet")
	}
	ends, err := cutter.Take(n.life)
	if err != nil {
		return reply, err
	}
	newest := n.awaitMapVersion(cutter.NewestMap()) // S6
	if newest == nil {
		return reply, errOldMap
	}
	if cut.Ends = clustermap.Ends(ends); m.Standby.Role == clustermap.Yielding && m.Standby.Changed == newest.Standby.Changed {
		cut.Yield = m.Standby.Changed
	}
	if reply.Cut = &cut; request.WantsMap && request.Has != newest.Stamp() {
		reply.Map = newest.Since(0)
	}
	return reply, nil
}

// awaitMapVersion returns the node's map once that has reached a version, or nil if it takes longer than a map is on its way.
func (n *Node) awaitMapVersion(version clustermap.Version) *clustermap.Map {
	const patience = 250 * time.Millisecond
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(confirmPoll) {
		if m := n.Map(); m.Version >= version {
			return m
		}
	}
	return nil
}

func (n *Node) surveyLogs(cutter *tap.Cutter) (knowsBusiest bool, err error) {
	ctx, cancel := context.WithTimeout(n.life, tap.SurveyPatience)
	defer cancel()
	return cutter.Survey(ctx)
}
