package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// Errors of a UserEditor.
var (
	ErrNoLeader      = errors.New("no leader of the controllers answers, so the users were not changed")
	ErrChangeInDoubt = errors.New("the controllers' leader stopped answering, so the users may or may not have changed")
)

const leaderSearchPause = 50 * time.Millisecond

// A UserEditor changes the users that the controllers keep.
type UserEditor struct {
	Controllers []string
	Credentials peer.Credentials
	// Known, if set, saves reading the rules of its users again.
	Known acl.Table
	// Base, if set, has the era and the version of the only users that may be changed. Any others give [failover.ErrUsersChanged].
	Base *clustermap.Stamp
}

// Change has edit change the newest table, again if another editor comes first, and returns the map that has been committed.
func (e UserEditor) Change(ctx context.Context, edit func(acl.Table) error) (*clustermap.Map, error) {
	link, whole, err := e.findLeader(ctx)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	m, err := new(clustermap.Map).Apply(whole)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(m.CheckServable(), failover.CheckUsersAllowed(m)); err != nil {
		return nil, err
	}
	for e.Base == nil || *e.Base == (clustermap.Stamp{Era: m.Stamp().Era, Version: m.Users.Changed}) {
		next, err := e.edited(m.Users, edit)
		if err != nil {
			return nil, err
		}
		reply, err := link.Ask(ctx, &AdminRequest{Have: m.Version, Order: &failover.Order{Users: &next, UsersEra: m.Stamp().Era}})
		if err != nil || reply.View == nil {
			return nil, ErrChangeInDoubt
		}
		if reply.Refused != "" && reply.Refused != failover.ErrUsersChanged.Error() {
			return nil, errors.New(reply.Refused)
		}
		if delta := reply.View.Map; delta.To != m.Version {
			if m, err = m.Apply(delta); err != nil {
				return nil, ErrChangeInDoubt
			}
		}
		if reply.Refused == "" {
			return m, nil
		}
	}
	return nil, failover.ErrUsersChanged
}

func (e UserEditor) edited(users clustermap.Users, edit func(acl.Table) error) (clustermap.Users, error) {
	table, err := e.Known.Decode(users)
	if err != nil {
		return users, err
	}
	if err := edit(table); err != nil {
		return users, err
	}
	next, err := table.ForMap()
	next.Changed = users.Changed
	return next, err
}

// findLeader asks every controller at once, so that a silent one costs no time. It returns the leader's whole map.
func (e UserEditor) findLeader(ctx context.Context) (*AdminLink, *clustermap.Delta, error) {
	search, stop := context.WithCancel(ctx)
	defer stop()
	leaders, failures := make(chan *AdminLink), make(chan error, len(e.Controllers))
	for _, address := range e.Controllers {
		go func() {
			link, err := DialAdmin(ctx, address, e.Credentials) // a controller would log a handshake that the search cut short
			if err == nil {
				err = offerIfLeader(search, link, leaders)
			}
			failures <- err
		}()
	}
	var cause error
	for range e.Controllers {
		select {
		case cause = <-failures:
		case link := <-leaders:
			reply, err := link.Ask(ctx, new(AdminRequest))
			if err != nil || reply.View == nil {
				link.Close()
				return nil, nil, ErrNoLeader
			}
			return link, reply.View.Map, nil
		}
	}
	return nil, nil, fmt.Errorf("%w: %w", ErrNoLeader, cause)
}

// offerIfLeader watches one controller until it leads, or ctx ends.
func offerIfLeader(ctx context.Context, link *AdminLink, leaders chan<- *AdminLink) (err error) {
	for err == nil {
		var reply *AdminReply
		var offer chan<- *AdminLink
		if reply, err = link.Ask(ctx, &AdminRequest{Have: math.MaxInt64}); err == nil && reply.View != nil {
			offer = leaders
		}
		select {
		case offer <- link:
			return nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(leaderSearchPause):
		}
	}
	link.Close()
	return err
}
