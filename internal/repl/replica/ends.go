package replica

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file is a node's part in a cut, which is one instant of all partitions that a backup or an archive records.
// tap/cut.go has the rules, C1 to C5.

// Ends is a node's part in a cut: where the logs that it leads ended at one moment.
//
// While they are held, no later entry commits, so none is applied, acknowledged or read. Later entries
// are still logged and replicated, and a write waits only for as long as the hold outlasts its commit.
type Ends struct {
	host *Host
	logs []logEnd
	held bool
	// round is the first that began after Check.
	round uint64
}

type logEnd struct {
	replica *Replica
	lead    *leader
	at      clustermap.Position
}

// Ends notes where the log of each partition ends, if this node is its primary. In a switch that must have yielded.
func (h *Host) Ends() *Ends {
	e := &Ends{host: h}
	for _, r := range h.replicas {
		if r != nil && r.lead != nil && r.config.Phase == clustermap.Active && (r.lead.yielded || h.clusterMap.Standby.Role != clustermap.Yielding) {
			e.logs = append(e.logs, logEnd{r, r.lead, r.End()})
		}
	}
	return e
}

// HoldEnds is Ends, and lets nothing after them commit until Resume. It returns nil during another hold.
func (h *Host) HoldEnds() *Ends {
	if h.hold != nil {
		return nil
	}
	e := h.Ends()
	h.hold, e.held = e, true
	for _, log := range e.logs {
		log.lead.heldAt = log.at.Seq
	}
	return e
}

// Resume ends the hold, if it still lasts.
func (e *Ends) Resume() {
	if e.host.hold != e {
		return
	}
	e.host.hold = nil
	for _, log := range e.logs {
		log.lead.heldAt = 0
		if log.replica.End() != log.at {
			log.replica.Touch()
		}
	}
}

// Check ends the hold, and forgets each end that a commit has passed although it was held (C3).
// It then starts to confirm the others.
func (e *Ends) Check() {
	e.Resume()
	kept := e.logs[:0]
	for _, log := range e.logs {
		if !e.held || log.replica.commit <= log.at.Seq {
			kept = append(kept, log)
		}
	}
	e.logs, e.round = kept, e.host.rounds.last+1
}

// Replicas yields those whose ends have been noted, and whether each still leads in the same epoch.
func (e *Ends) Replicas(yield func(r *Replica, stillLeads bool) bool) {
	for _, log := range e.logs {
		if !yield(log.replica, log.replica.lead == log.lead) {
			return
		}
	}
}

// Positions returns the ends.
func (e *Ends) Positions() []clustermap.LogPosition {
	positions := make([]clustermap.LogPosition, len(e.logs))
	for i, log := range e.logs {
		positions[i] = log.position()
	}
	return positions
}

// Confirmed returns the ends whose partitions are known to have had no newer primary at Check (C4, as R4),
// and whether more may follow. It asks the backups again for those.
func (e *Ends) Confirmed() (positions []clustermap.LogPosition, more bool) {
	for _, log := range e.logs {
		switch {
		case log.replica.lead != log.lead:
		case log.lead.echoed() >= e.round:
			positions = append(positions, log.position())
		default:
			more = true
			for _, p := range log.lead.voters {
				p.asking.wanted = true
			}
		}
	}
	return positions, more
}

func (l logEnd) position() clustermap.LogPosition {
	return clustermap.LogPosition{Partition: l.replica.id, Position: l.at}
}

// withinHold lowers seq to the last entry that may commit now.
func (l *leader) withinHold(seq clustermap.Seq) clustermap.Seq {
	if l.heldAt == 0 {
		return seq
	}
	return min(seq, l.heldAt)
}
