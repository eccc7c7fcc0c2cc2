package node

import (
	"context"
	"errors"
	"iter"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// This file answers for the cluster's events. reaper.go has the expiries, and feeds.go the feeds.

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
