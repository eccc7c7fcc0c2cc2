package controller

import (
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// orphanedAfter is how long a node's leader must be silent before the node turns to one that lacks its map.
	orphanedAfter = 2 * time.Second
	// outOfTouchAfter is the silence after which either end doubts the link between a node and the leader.
	outOfTouchAfter = 600 * time.Millisecond
	// KnockInterval is how often a node that is out of touch, and has nothing to report yet, sends an empty message.
	KnockInterval = control.HeartbeatInterval
)

// Attachment is the part of a node's session that decides, with no I/O or clock: whom to
// report to, what to answer, and which maps to take. L names a link to a controller.
type Attachment[L comparable] struct {
	Registration control.Registration
	// Holdings is called whenever an offer is made.
	Holdings func() control.Holdings
	// Leader is the link on which to send while the node is in touch.
	Leader L
	// TouchedAt is when that link was last known to work both ways. Set it at the start.
	TouchedAt time.Time

	have      clustermap.Stamp // the newest map handed to the node
	welcomed  clustermap.Stamp // the first
	created   bool             // that map has partitions
	heardAt   time.Time        // from Leader
	offeredAt time.Time
}

// InTouch reports whether sending to Leader is enough. If not, the node sends to every controller, and they pass it on.
func (a *Attachment[L]) InTouch(now time.Time) bool { return now.Sub(a.TouchedAt) <= outOfTouchAfter }

// heard turns to the link on which a notice came, unless the present one is known to be better.
func (a *Attachment[L]) heard(now time.Time, from L, notice *Notice) {
	switch {
	case !notice.NoWayBack:
		a.Leader, a.heardAt, a.TouchedAt = from, now, now
	case from == a.Leader || !a.InTouch(now):
		a.Leader, a.heardAt, a.TouchedAt = from, now, time.Time{}
	}
}

// Register takes a notice, other than a refusal, before the welcome. It returns the welcome, or else perhaps a reply.
func (a *Attachment[L]) Register(now time.Time, from L, notice *Notice) (*control.Welcome, *NodeMessage) {
	a.heard(now, from, notice)
	if member, ok := notice.Welcomed[a.Registration.Boot]; ok && notice.Map != nil {
		a.take(notice.Map)
		a.welcomed = a.have
		return &control.Welcome{Member: member, Map: notice.Map}, nil
	}
	if notice.Lost != nil {
		return nil, a.offer(now, notice.Lost)
	}
	return nil, &NodeMessage{Registration: &a.Registration, Follows: notice.LastIncarnation} // signs of life pace the retries
}

// Follow takes a notice after the welcome. It returns nil for one from a stray controller, such as one that was started
// with a wrong list. It strips a map that does not follow from the node's: the leader sees that the node lacks it, and sends it again.
func (a *Attachment[L]) Follow(now time.Time, from L, notice *Notice) (update *control.Update, reply *NodeMessage) {
	stray := notice.Has.Cluster != a.have.Cluster || notice.Lost != nil
	if stray && from != a.Leader && now.Sub(a.heardAt) < orphanedAfter {
		return nil, nil
	}
	a.heard(now, from, notice)
	update = new(notice.Update)
	if d := update.Map; d != nil && !stray && a.fits(d, notice.Has.Era) {
		a.take(d)
	} else {
		update.Map = nil
	}
	if notice.Lost != nil {
		reply = a.offer(now, notice.Lost)
	}
	return update, reply
}

// fits reports whether d, which ends in the given era, leads on from the node's map. The leader
// goes by the node's last report, and the node may have taken a map of other controllers since.
func (a *Attachment[L]) fits(d *clustermap.Delta, era clustermap.EraID) bool {
	history := clustermap.History{Cluster: d.Cluster, Version: d.To, Eras: d.Eras}
	if len(d.Eras) == 0 {
		history.Eras = []clustermap.Era{{ID: era}}
	}
	return d.From <= a.have.Version && a.have.Version < d.To && history.Contains(a.have)
}

func (a *Attachment[L]) take(d *clustermap.Delta) {
	a.have.Cluster, a.have.Version, a.created = d.Cluster, d.To, a.created || len(d.Partitions) > 0
	if len(d.Eras) > 0 {
		a.have.Era = d.Eras[len(d.Eras)-1].ID
	}
}

func (a *Attachment[L]) offer(now time.Time, lost *Lost) *NodeMessage {
	if now.Sub(a.offeredAt) < failover.OfferInterval {
		return nil
	}
	a.offeredAt = now
	offer := a.Holdings().Offer(a.Registration, lost.Best)
	offer.Welcomed = a.welcomed
	return &NodeMessage{Offer: offer}
}

// Report wraps a report.
func (a *Attachment[L]) Report(report *control.Report) *NodeMessage {
	return &NodeMessage{Name: a.Registration.Name, Has: a.have, Blank: !a.created, Report: report}
}

// Disowned reports whether a refusal after the welcome means that the node should register afresh. That is so if
// it holds nothing, and the controllers that welcomed it are gone.
func (a *Attachment[L]) Disowned(from L, refusal *Refusal) bool {
	return !a.created && from == a.Leader && !refusal.Temporary
}
