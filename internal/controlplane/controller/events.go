package controller

import (
	"context"
	"errors"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// ErrNotifyInDoubt is the error of SetNotify that a repeat may overcome.
var ErrNotifyInDoubt = errors.New("no leader of the controllers answers, so the setting may or may not have changed")

// SetNotify changes the cluster's keyspace notifications, and returns a revision of its events that has the change.
func SetNotify(ctx context.Context, controllers []string, credentials peer.Credentials, notify clustermap.Notify) (revision uint64, err error) {
	link, whole, err := UserEditor{Controllers: controllers, Credentials: credentials}.findLeader(ctx)
	if err != nil {
		return 0, ErrNotifyInDoubt
	}
	defer link.Close()
	m, err := new(clustermap.Map).Apply(whole)
	if err != nil {
		return 0, err
	}
	if err := failover.CheckEventsAllowed(m); err != nil {
		return 0, err
	}
	reply, err := link.Ask(ctx, &AdminRequest{Order: &failover.Order{Events: &failover.EventsOrder{Notify: &notify}}})
	switch {
	case err != nil || reply.View == nil:
		return 0, ErrNotifyInDoubt
	case reply.Refused != "":
		return 0, errors.New(reply.Refused)
	}
	return reply.View.Map.Events.Revision, nil
}
