package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// ErrSuperseded refuses a step of a restore whose place another has taken.
var ErrSuperseded = errors.New("another run of `tallow restore` has taken over")

// ErrRestoreForced refuses to open a cluster that may have lost a part of what was restored.
var ErrRestoreForced = errors.New("`tallow recover` forced a partition during the restore, so a part of the backup may be missing")

// RestoreStep changes the map's Restore to To, if To is its very next step.
type RestoreStep struct {
	// From is the attempt that must be under way. It is all that fences an order of release 0.1, which has no Step.
	From uint64
	To   clustermap.Restore
	// Homes are where partitions must be to hold what they will be filled with.
	Homes []Retarget `cbor:",omitempty"`
}

func (e *edit) stepRestore(step *RestoreStep) error {
	now, to := e.Map.Restore, step.To
	numbered := to.Step != 0
	switch {
	case now == to: // the order was given twice
		return nil
	case now.Attempt != step.From, numbered && to.Step != now.Step+1:
		return ErrSuperseded
	case numbered && now.Filling && !to.UnderWay() && e.Map.Generation() > now.Generation:
		return ErrRestoreForced
	case to.Generation > clustermap.MaxGeneration:
		return fmt.Errorf("generation %d is above the last one, %d", to.Generation, clustermap.MaxGeneration)
	}
	if err := e.check(&Order{Retargets: step.Homes}); err != nil {
		return err
	}
	e.changeMap().Restore = to
	each(step.Homes, e.pinForRestore)
	if !to.UnderWay() {
		for _, id := range e.RestorePins {
			e.Goals[id].Pinned = false
		}
		e.RestorePins = nil
	}
	if to.UnderWay() && to.Attempt != now.Attempt {
		for _, p := range e.before.Partitions {
			e.fence(p.ID, to.Generation, control.Restoring)
		}
	}
	return nil
}

// pinForRestore keeps the balancer from taking a partition back while it is still empty.
func (e *edit) pinForRestore(home Retarget) {
	if !e.Goals[home.Partition].Pinned {
		e.RestorePins = append(e.RestorePins, home.Partition)
	}
	home.Goal.Pinned = true
	e.retarget(home)
}

// outlastRestore makes a partition's pin the operator's own.
func (e *edit) outlastRestore(r Retarget) {
	if r.Goal.Pinned {
		e.RestorePins = slices.DeleteFunc(e.RestorePins, func(id clustermap.PartitionID) bool { return id == r.Partition })
	}
}

// fence moves a partition to a new epoch, of the given generation at least. It is
// an ordinary failover, in which the primary is asked to succeed itself.
func (e *edit) fence(id clustermap.PartitionID, generation uint32, reason control.EndReason) {
	p := e.partition(id)
	e.depose(Deposal{Partition: id, Epoch: p.Epoch, Successor: p.Leader.Node, Reason: reason})
	e.seal(id, max(p.Epoch+1, clustermap.Epoch(generation)<<32|1), *e.Failovers[id])
}
