package failover

import (
	"cmp"
	"errors"
	"fmt"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has the two orders by which a standby comes to take writes.

func (e *edit) promote(order *Promote, unixSeconds int64) error {
	switch own := e.Map.Standby; {
	case own.Role.ServesClients() && own.Began > order.Began && own.Peer != 0:
		return nil
	case own.Role != clustermap.Follows || own.Began != order.Began:
		return ErrRoleChanged
	case own.Instant == nil:
		return ErrNoInstant
	case order.Yield != 0 && own.Instant.Yield != order.Yield:
		return errors.New("the instant is not the source's last")
	}
	old := clustermap.Predecessor{Cluster: e.Map.Standby.Peer, Seeds: e.Map.Standby.Seeds, Heir: e.Map.Cluster}
	if e.Map.Level >= clustermap.Level7 {
		old.PeerAddrs = e.lastSource().PeerAddrs
	}
	if err := e.goOnFromInstant(unixSeconds); err != nil {
		return err
	}
	standby := e.changeStandby()
	if standby.Promotion.Switched = order.Yield != 0; order.Yield == 0 {
		standby.Untold = append(without(standby.Untold, standby.Peer), old)
	}
	standby.Seeds = nil
	return nil
}

// goOnFromInstant is a forced recovery of every partition, with the instant as its floor (S5).
func (e *edit) goOnFromInstant(unixSeconds int64) error {
	instant, source := e.Map.Standby.Instant, e.lastSource()
	promotion, err := e.leaveSource(clustermap.Promoting, unixSeconds, func(p *clustermap.Partition) Failover {
		return Failover{Floor: new(instant.Ends[p.ID])}
	})
	if err != nil {
		return err
	}
	if promotion.Instant, promotion.LacksArchive = instant.Time, instant.Archived; instant.Time < source.Hold.Until {
		promotion.Earlier = source.Hold
	}
	return nil
}

// goOnFromLogs is a forced recovery of every partition from the longest of its logs. As after a rebuild, the set names
// an incarnation that no process has, so that every replica is asked. It is the highest, so that no restart makes a copy count as empty.
func (e *edit) goOnFromLogs(unixSeconds int64) error {
	_, err := e.leaveSource(clustermap.Serves, unixSeconds, func(p *clustermap.Partition) Failover {
		p.Former, p.InSync = p.InSync, nil
		for _, replica := range p.Replicas {
			p.InSync = append(p.InSync, clustermap.Member{Node: replica.Node, Incarnation: ^clustermap.Incarnation(0)})
		}
		return Failover{Rebuilt: true}
	})
	return err
}

// lastSource returns the cluster's own clock and hold if it has just handed over, so that its data is its own.
func (s *State) lastSource() *clustermap.Source {
	return cmp.Or(s.Map.Standby.Source, &clustermap.Source{Clock: s.Map.LoggedClock(), Hold: s.Map.ResendHold()})
}

// leaveSource seals every partition in a generation above the source's. begin may change the partition that it is given.
func (e *edit) leaveSource(role clustermap.Role, unixSeconds int64, begin func(*clustermap.Partition) Failover) (*clustermap.Promotion, error) {
	source := e.lastSource()
	generation := max(source.Generation, e.Map.Generation()) + 1
	if generation > clustermap.MaxGeneration {
		return nil, fmt.Errorf("generation %d is above the last one, %d", generation, clustermap.MaxGeneration)
	}
	// The partitions go from the source's time to this cluster's. The difference is logged as a step, so that no key ages by it.
	stepped := source.Clock.Stepped
	if instant := e.Map.Standby.Instant; instant != nil && instant.Taken != 0 {
		stepped = instant.Stepped + e.Map.StandbySkew().Milliseconds()
	}
	standby := e.takeRole(role)
	standby.Term++
	standby.Promotion = clustermap.Promotion{At: unixSeconds * 1000, Generation: generation, Stepped: stepped - e.Map.Clock.Stepped}
	if e.Map.Level >= clustermap.Level7 {
		standby.Promotion.Layout = source.Layout
	}
	standby.Source, standby.Horizon = nil, nil
	dated := date(unixSeconds)
	for _, old := range e.Map.Partitions {
		p := e.changePartition(old.ID)
		p.Dated = dated
		e.seal(p.ID, clustermap.Epoch(generation)<<32|clustermap.Epoch(dated+1), begin(p))
	}
	return &standby.Promotion, nil
}

// promotedFrom returns the entry after which a partition goes on, while a promotion is under way and nobody has forced it further.
func promotedFrom(m *clustermap.Map, p *clustermap.Partition) (instant clustermap.Position, promoted bool) {
	if m.Standby.Role != clustermap.Promoting || p.Epoch.Generation() != m.Standby.Promotion.Generation {
		return instant, false
	}
	return m.Standby.Instant.Ends[p.ID], true
}

// usableEnd counts a log as empty if it runs past the instant in the source's history, since it could not be cut back (S5).
func usableEnd(m *clustermap.Map, p *clustermap.Partition, end clustermap.Position) clustermap.Position {
	if instant, promoted := promotedFrom(m, p); promoted && instant.Less(end) && end.Epoch.Generation() < p.Epoch.Generation() &&
		!broken.Rule("S5 a log that runs past the instant may lead") {
		return clustermap.Position{}
	}
	return end
}

func (e *edit) endPromotion() {
	if e.Map.Standby.Role == clustermap.Promoting && len(e.Failovers) == 0 {
		e.takeRole(clustermap.Serves).Instant = nil
	}
}

// forget deletes nothing.
func (e *edit) forget(order *Forget, unixSeconds int64) error {
	own := e.Map.Standby
	var untold []clustermap.Predecessor
	switch {
	case own.Peer == 0 && (len(own.Untold) == 0 && !own.Promotion.LacksArchive || own.Began != order.Began):
		return nil
	case own.Began != order.Began:
		return ErrRoleChanged
	case own.Role == clustermap.Follows:
		if err := e.stopFollowing(order, unixSeconds); err != nil {
			return err
		}
	case !own.Role.ServesClients():
		untold = e.takeRole(clustermap.Serves).Untold // it forgets only its successor
	}
	standby := e.changeStandby()
	standby.Peer, standby.Seeds, standby.Untold = 0, nil, untold
	if own.Role != clustermap.Yielding { // calling a switch off changes nothing about the archive
		standby.Promotion.LacksArchive = false
	}
	return nil
}

func (e *edit) stopFollowing(order *Forget, unixSeconds int64) error {
	switch {
	case e.Map.Standby.Instant != nil:
	case e.Map.Level < clustermap.Level7: // which starts empty
		e.discardAll()
		e.changeStandby().Instant = &clustermap.Cut{Ends: make(clustermap.Ends, len(e.Map.Partitions))}
	case order.AcceptsLoss:
		return e.goOnFromLogs(unixSeconds)
	default:
		return ErrNotOneInstant
	}
	return e.goOnFromInstant(unixSeconds)
}
