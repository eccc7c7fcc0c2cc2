package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file has the orders that change a cluster's role in a pair. Each may be given twice.
//
//	Serves ── Follow ──► Follows ── Promote, Forget ──► Promoting ──► Serves
//	Serves ── Yield ──► Yielding ── Follow ──► Follows, or ── Forget ──► Serves
//	Serves ── Replace ──► Replaced ── Follow ──► Follows, or ── Forget ──► Serves
//
// A switch is Yield and Follow at the source, and only then Promote at the standby. So the source alone decides
// whether a switch is called off, and the two never both serve.

// A StandbyOrder has one of its fields.
type StandbyOrder struct {
	Follow  *Follow     `cbor:",omitempty"`
	Promote *Promote    `cbor:",omitempty"`
	Yield   *Succession `cbor:",omitempty"`
	Replace *Succession `cbor:",omitempty"`
	Forget  *Forget     `cbor:",omitempty"`
}

// Follow makes the cluster a standby.
type Follow struct {
	Source *SourceMap
	Seeds  []string
	// Closed is the attempt of a restore, under which the cluster has been closed to clients and found empty.
	Closed uint64 `cbor:",omitempty"`
	// Last is set in a switch. It is the cluster's own last cut, which its successor has as its instant.
	Last *clustermap.Cut `cbor:",omitempty"`
	// AcceptsLoss lets the cluster drop writes that the source lacks.
	AcceptsLoss bool `cbor:",omitempty"`
}

// Promote makes a standby take writes, from its instant on.
type Promote struct {
	// Began is that of the role for which the order is meant.
	Began clustermap.Version
	// Yield, if set, is that of the last cut of a source that now follows. The instant must have it too.
	Yield clustermap.Version `cbor:",omitempty"`
}

// A Succession tells a source of the standby that takes its place.
type Succession struct {
	Source, Successor clustermap.ClusterID
	// Seeds are the successor's controllers.
	Seeds []string
	// Term is the successor's, for Replace. Basis is the Changed of the source's Standby, for Yield.
	Term  uint64             `cbor:",omitempty"`
	Basis clustermap.Version `cbor:",omitempty"`
	// Heir, for Replace, is the standby that was promoted in the source's place. The Successor may have followed it since.
	Heir clustermap.ClusterID `cbor:",omitempty"`
}

// Forget has the cluster serve on its own.
type Forget struct {
	// Began is that of the role for which the order is meant.
	Began clustermap.Version
	// AcceptsLoss lets a standby that has no instant go on from what its replicas hold.
	AcceptsLoss bool `cbor:",omitempty"`
}

// Refusals that a command may meet before it gives its order.
var (
	ErrStandbyNeedsLevel = errors.New("a standby needs feature level 6 in both clusters; finish the upgrade first")
	ErrNoInstant         = errors.New("the standby has no instant to go on from yet; `tallow status` shows what it waits for")
	ErrNotOneInstant     = errors.New("the cluster has no instant, so its replicas may hold parts of different moments, or nothing; nothing has changed; " +
		"let it catch up, or give --accept-data-loss to serve what is left of each partition")
	ErrRoleChanged = errors.New("the cluster's role has changed meanwhile; see `tallow status`")
)

// ErrRival is an old source's answer to a cluster that claims its place, when that has gone to another, or it has taken it back.
var ErrRival = errors.New("the old source has another successor, or serves again, so two clusters take writes; keep clients from one, and run `tallow standby forget` here")

// CheckServes refuses what only a cluster that takes writes may do.
func CheckServes(m *clustermap.Map) error {
	switch m.Standby.Role {
	case clustermap.Follows:
		return errors.New("the cluster is a standby, and takes its data and settings from its source")
	case clustermap.Yielding:
		return errors.New("the cluster is handing over to its standby")
	case clustermap.Replaced:
		return errors.New("the cluster has been replaced by its standby")
	default:
		return nil
	}
}

func (e *edit) obeyStandby(order *StandbyOrder, unixSeconds int64) error {
	switch {
	case !e.Map.Created():
		return errors.New("the cluster has not been created")
	case e.Map.Level < clustermap.Level6:
		return ErrStandbyNeedsLevel
	case order.Follow != nil:
		return e.follow(order.Follow)
	case order.Promote != nil:
		return e.promote(order.Promote, unixSeconds)
	case order.Yield != nil:
		return e.yield(order.Yield)
	case order.Replace != nil:
		return e.replace(order.Replace)
	case order.Forget != nil:
		return e.forget(order.Forget, unixSeconds)
	}
	return errors.New("the order is empty")
}

func (e *edit) changeStandby() *clustermap.Standby {
	m := e.changeMap()
	m.Standby.Changed = m.Version
	return &m.Standby
}

func (e *edit) takeRole(role clustermap.Role) *clustermap.Standby {
	standby := e.changeStandby()
	standby.Role, standby.Began = role, standby.Changed
	return standby
}

// CheckFollow says why a cluster can't follow a source. If it can, mustBeEmpty says that its data has nothing to do with that one's.
func CheckFollow(m *clustermap.Map, source *SourceMap) (mustBeEmpty bool, err error) {
	own, theirs := &m.Standby, source.Settings.Standby
	switch {
	case source.Settings.Cluster == m.Cluster:
		return false, errors.New("a cluster can't follow itself; --controllers are the standby's, and the argument is the source's")
	case min(m.Level, source.Settings.Level) < clustermap.Level6:
		return false, ErrStandbyNeedsLevel
	case source.Settings.Level > m.Level:
		return false, errSourceIsNewer
	case len(source.Routes.Holders) != len(m.Partitions):
		return false, fmt.Errorf("the source has %d partitions, and this cluster %d; create the standby with `tallow init --partitions %[1]d`", len(source.Routes.Holders), len(m.Partitions))
	case own.Role == clustermap.Follows && own.Peer == source.Settings.Cluster:
		return false, nil
	case !theirs.Role.ServesClients():
		return false, fmt.Errorf("the source takes no writes, since its role is %q; follow the cluster that does", theirs.Role)
	case hasSucceeded(m, source):
		return false, nil
	case own.Role == clustermap.Follows:
		return false, errors.New("the cluster follows another source; run `tallow standby forget` and FLUSHALL first")
	case own.Role != clustermap.Serves:
		return false, fmt.Errorf("the cluster's role is %q, and that is not its successor; see `tallow status`", own.Role)
	}
	return true, nil
}

// hasSucceeded reports whether source has been promoted in the place of the cluster, or of the one that it follows.
func hasSucceeded(m *clustermap.Map, source *SourceMap) bool {
	own, theirs, predecessor := &m.Standby, source.Settings.Standby, m.Cluster
	if own.Role == clustermap.Follows {
		predecessor = own.Peer
	}
	return theirs.Peer == predecessor && theirs.Term > own.Term || own.Role == clustermap.Replaced && own.Peer == source.Settings.Cluster
}

// DroppedByFollowing names the writes that a cluster may have and a related source lacks, or is empty if there are none.
func DroppedByFollowing(m *clustermap.Map, source *SourceMap) string {
	own, theirs := &m.Standby, source.Settings.Standby
	promotedTo := control.FormatInstant(theirs.Promotion.Instant)
	switch {
	case own.Role != clustermap.Follows && theirs.Peer == m.Cluster:
		return "every write that it took after " + promotedTo + ", the instant to which its standby was promoted"
	case own.Role != clustermap.Follows:
		return "every write that it took after the instant to which its standby was promoted"
	case own.Instant == nil:
	case own.Peer == source.Settings.Cluster:
		if source.hasGoneBack(own.Source) {
			return "the writes up to " + control.FormatInstant(own.Instant.Time) + " that its source has lost by going back to old folders"
		}
	case hasPulledRivalGeneration(m, source):
		return "its whole copy, since the old source has been recovered or restored unknown to the promoted cluster"
	case !theirs.Promotion.Switched && own.Instant.Time > theirs.Promotion.Instant:
		return "the old source's writes from " + promotedTo + " to " + control.FormatInstant(own.Instant.Time) + ", which the promoted cluster lacks"
	}
	return ""
}

func (e *edit) follow(order *Follow) error {
	if order.Last != nil {
		return e.handOverCluster(order)
	}
	mustBeEmpty, err := CheckFollow(e.Map, order.Source)
	switch restore := e.Map.Restore; {
	case err != nil:
		return err
	case mustBeEmpty && (order.Closed == 0 || restore.Attempt != order.Closed || restore.Filling), !mustBeEmpty && restore.UnderWay():
		return errors.New("a restore has come between; finish it, or run `tallow restore --abandon`")
	case mustBeEmpty:
		e.changeMap().Restore = clustermap.Restore{Step: restore.Step + 1, Ended: restore.Attempt}
	case !order.AcceptsLoss:
		if dropped := DroppedByFollowing(e.Map, order.Source); dropped != "" {
			return fmt.Errorf("this cluster would drop %s; nothing has changed; give --accept-data-loss to go on, "+
				"or save them first: keep clients away, and run `tallow standby forget` and `tallow backup` here", dropped)
		}
	}
	own := e.Map.Standby
	isRepeat := own.Role == clustermap.Follows && own.Peer == order.Source.Settings.Cluster
	if startsOver := mustBeEmpty || isRepeat && order.Source.hasGoneBack(own.Source) || hasPulledRivalGeneration(e.Map, order.Source); startsOver || !isRepeat {
		rivals := RivalPartitions(e.Map, order.Source)
		if e.beginFollowing(order.Source.Settings.Cluster); startsOver {
			e.discardAll()
		} else {
			each(rivals, e.discardPartition)
		}
	}
	e.changeStandby().Seeds = order.Seeds
	e.adopt(order.Source)
	return nil
}

// Positions compare only within one history (S7). A promotion and a forced recovery each take the next generation, and two
// clusters that know nothing of each other take the same one. A cluster that has gone back to old folders takes its own epochs again.

// RivalPartitions returns those of an old source that may be in a generation or an epoch which its successor has for another history.
func RivalPartitions(m *clustermap.Map, successor *SourceMap) (rivals []clustermap.PartitionID) {
	if m.Level < clustermap.Level7 || m.Standby.Role == clustermap.Follows {
		return nil
	}
	theirs := successor.Settings.Standby
	mayHaveGoneBack := !m.History().Remembers(theirs.Promotion.Layout) // which it can't rule out after a further switch
	shared := m.Standby.Promotion.Generation                           // in which it began to serve
	if theirs.Peer == m.Cluster {
		shared = theirs.Promotion.Generation - 1
	}
	for _, p := range m.Partitions {
		if mayHaveGoneBack || p.Epoch.Generation() > shared && !broken.Rule("S7 an old source keeps a generation that its successor has used") {
			rivals = append(rivals, p.ID)
		}
	}
	return rivals
}

// hasPulledRivalGeneration reports whether a standby may have entries of such a partition, as it turns to the successor.
func hasPulledRivalGeneration(m *clustermap.Map, successor *SourceMap) bool {
	own := &m.Standby
	return m.Level >= clustermap.Level7 && own.Role == clustermap.Follows && own.Peer != successor.Settings.Cluster &&
		own.Source != nil && own.Source.Generation >= successor.Settings.Standby.Promotion.Generation
}

// beginFollowing ends every epoch. It keeps the logs, and the instant if there is one.
func (e *edit) beginFollowing(peer clustermap.ClusterID) {
	if e.Map.Standby.Role != clustermap.Follows {
		e.changeStandby().Instant = nil
	}
	standby := e.takeRole(clustermap.Follows)
	standby.Peer, standby.Source = peer, nil
	for id := range e.Map.Partitions {
		p := e.changePartition(clustermap.PartitionID(id))
		p.Epoch, p.Phase, p.Leader, p.Successor, p.Former = p.Epoch+1, clustermap.Following, clustermap.Member{}, 0, nil
	}
	clear(e.Failovers)
	e.Lapses, e.Map.Hot = nil, withoutEdges(e.Map.Hot)
}

// discardAll has every replica deleted. Even an empty cluster has entries, at the same positions as its source's.
func (e *edit) discardAll() {
	standby := e.changeStandby()
	standby.Emptied, standby.Instant, standby.Horizon = standby.Changed, nil, nil
	for _, p := range e.Map.Partitions {
		e.discardPartition(p.ID)
	}
}

func (e *edit) discardPartition(id clustermap.PartitionID) {
	for _, replica := range e.Map.Partitions[id].Replicas {
		e.setDiscard(id, replica.Node, !broken.Rule("S2 a standby keeps its own entries"))
	}
}

func (e *edit) yield(order *Succession) error {
	switch own := e.Map.Standby; {
	case order.Source != e.Map.Cluster:
		return clustermap.ErrForeignCluster
	case own.Role == clustermap.Yielding && own.Peer == order.Successor:
		return nil
	case own.Changed != order.Basis:
		return ErrRoleChanged
	case own.Role != clustermap.Serves:
		return fmt.Errorf("the source can't hand over, since its role is %q", own.Role)
	case e.Map.Restore.UnderWay():
		return errors.New("the source is being restored")
	}
	standby := e.takeRole(clustermap.Yielding)
	standby.Peer, standby.Seeds = order.Successor, order.Seeds
	return nil
}

// handOverCluster makes a source that has stopped the standby of its successor, whose term it takes in advance.
func (e *edit) handOverCluster(order *Follow) error {
	switch own := e.Map.Standby; {
	case own.Peer != order.Source.Settings.Cluster || len(order.Last.Ends) != len(e.Map.Partitions):
		return ErrRoleChanged
	case own.Role == clustermap.Follows && own.Instant != nil && own.Instant.Yield == order.Last.Yield:
		return nil
	case own.Role != clustermap.Yielding || own.Changed != order.Last.Yield:
		return ErrRoleChanged
	case !isLastCut(e.Map, order.Last):
		return errors.New("a partition of the source has failed over since its last cut")
	}
	e.beginFollowing(order.Source.Settings.Cluster)
	standby, last := e.changeStandby(), *order.Last
	last.Taken = last.Time - e.Map.Clock.Stepped // it is dated by this cluster's time
	standby.Instant, standby.Seeds = last.At(e.Map.Level), order.Seeds
	standby.Term++
	return nil
}

// isLastCut reports whether a source that yields has logged nothing since a cut. A failover logs a marker, which no successor would have,
// so that the source would have to copy that partition anew.
func isLastCut(m *clustermap.Map, cut *clustermap.Cut) bool {
	return !slices.ContainsFunc(m.Partitions, func(p *clustermap.Partition) bool {
		return p.Phase != clustermap.Active || p.Epoch != cut.Ends[p.ID].Epoch
	})
}

// replace succeeds only if the cluster gives way to this successor, since that one then takes itself to be alone.
func (e *edit) replace(order *Succession) error {
	own := e.Map.Standby
	hasGivenWay := own.Role == clustermap.Follows || own.Role == clustermap.Replaced
	switch {
	case order.Source != e.Map.Cluster:
		return clustermap.ErrForeignCluster
	case hasGivenWay && (own.Peer == order.Successor || own.Peer == order.Heir):
		if own.Instant != nil && own.Instant.Yield != 0 {
			e.takeRole(own.Role) // which voids the last order of a switch, if that is still on its way
		}
		return nil
	case hasGivenWay || own.Term >= order.Term:
		return ErrRival
	}
	standby := e.takeRole(clustermap.Replaced)
	standby.Peer, standby.Seeds, standby.Term, standby.Instant = order.Successor, order.Seeds, order.Term, nil
	for _, p := range e.Map.Partitions {
		e.fence(p.ID, 0, control.Replaced) // so that a primary that has not heard is deposed
	}
	return nil
}

// OwedNotices returns the old sources that the cluster must tell of their replacement.
func OwedNotices(m *clustermap.Map) []clustermap.Predecessor {
	if !m.Standby.Role.ServesClients() {
		return nil
	}
	return m.Standby.Untold
}

// Notice returns the order that tells one of them.
func Notice(m *clustermap.Map, old clustermap.Predecessor) *Order {
	return &Order{Standby: &StandbyOrder{Replace: &Succession{
		Source: old.Cluster, Successor: m.Cluster, Heir: old.Heir, Seeds: slices.Clone(m.Controllers), Term: m.Standby.Term,
	}}}
}

func without(untold []clustermap.Predecessor, cluster clustermap.ClusterID) []clustermap.Predecessor {
	return slices.DeleteFunc(slices.Clone(untold), func(old clustermap.Predecessor) bool { return old.Cluster == cluster })
}
