package node

import (
	"context"
	"errors"
	"iter"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// This file has a primary log the expiries that are to be told, and answers for the cluster's events. feeds.go has the feeds.

// reapInterval is most of the time from an expiry to its event.
const reapInterval = 50 * time.Millisecond

// served yields the partitions that take requests here. It runs on the core.
func (n *Node) served() iter.Seq[*values.Partition] {
	return func(yield func(*values.Partition) bool) {
		m := n.Map()
		if n.life.Err() != nil || !m.Standby.Role.ServesClients() {
			return
		}
		for _, p := range m.Partitions {
			if p.Leader == n.self && n.serves(p.ID) && !yield(n.store.Partition(p.ID)) {
				return
			}
		}
	}
}

func (n *Node) serves(id clustermap.PartitionID) bool {
	r := n.host.Replica(id)
	return r != nil && r.Serving()
}

// A reaper belongs to the core.
type reaper struct {
	*Node
	// busy has the partitions with a search or a reap under way.
	busy map[clustermap.PartitionID]bool
}

func (n *Node) reapExpiries(ctx context.Context) {
	r := reaper{n, map[clustermap.PartitionID]bool{}}
	n.every(ctx, reapInterval, func() {
		if n.Map().Events.TellsExpiries() {
			n.OnCore(func() {
				for p := range n.served() {
					r.search(p)
				}
			})
		}
	})
}

func (r reaper) search(p *values.Partition) {
	if r.busy[p.ID()] || r.host.Now() == 0 || r.life.Err() != nil {
		return
	}
	if search := p.SearchOverdue(r.host.Now(), func(names [][]byte) { r.reap(p, names) }); search != nil {
		r.busy[p.ID()] = true
		r.tasks.Go(search)
	}
}

// reap leaves a failure to the next search, which finds the same keys.
func (r reaper) reap(p *values.Partition, names [][]byte) {
	if len(names) == 0 {
		delete(r.busy, p.ID())
		return
	}
	request := &call.Request{Partition: p.ID(), Write: true, Payload: command.Reap.OwnPayload(names...)}
	isLong := len(names) >= 64 || len(request.Payload) >= 64<<10 // so that more are likely to be due
	request.Owner = ownRequest(func() {
		if delete(r.busy, p.ID()); isLong && succeeded(request) {
			r.Post(func() { r.search(p) })
		}
	})
	r.Submit([]*call.Request{request})
}

// eventsReport gives this node's part of a survey. Only a question needs the core.
func (n *Node) eventsReport(question *survey.EventsQuestion) (report survey.Events) {
	m := n.Map()
	if m == nil {
		return report
	}
	report = survey.Events{Revision: m.Events.Revision, Notify: m.Events.Notify, Partitions: len(m.Partitions)}
	if question == nil {
		return report
	}
	n.OnCore(func() {
		if n.host == nil {
			return
		}
		report.Lag, report.Streams = n.feedLag().Milliseconds(), n.feedStreams()
		chores := n.streamChores()
		for p := range n.served() {
			if events := p.Events(); (question.Revision == 0 || events != nil && events.Revision >= question.Revision) && chores[p.ID()] == nil {
				report.Ready = append(report.Ready, p.ID())
			}
		}
	})
	return report
}

// setNotify returns the question that tells whether the change is in force.
func (n *Node) setNotify(ctx context.Context, notify clustermap.Notify) (*survey.EventsQuestion, error) {
	ctx, cancel := context.WithTimeout(ctx, survey.Patience)
	defer cancel()
	revision, err := controller.SetNotify(ctx, n.knownControllers(), n.config.Credentials, notify)
	switch {
	case errors.Is(err, controller.ErrNotifyInDoubt):
		return nil, command.Error("UNKNOWN " + err.Error())
	case err != nil:
		return nil, command.Error("ERR " + err.Error())
	}
	return &survey.EventsQuestion{Revision: revision}, nil
}
