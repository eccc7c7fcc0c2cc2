package failover

import "lanternfall.example/tallow/internal/proto/clustermap"

// StoppedEntry returns the entry for which p needs a program that can run it: p has no primary, and every
// replica that is up and could lead has answered that it is damaged or has panicked. It is the last that one has reached.
func StoppedEntry(m *clustermap.Map, p *clustermap.Partition, f *Failover) (at clustermap.Position, found bool) {
	switch p.Phase {
	case clustermap.Active, clustermap.Following:
		return at, false
	case clustermap.Levelling: // a candidate that has stopped was chosen because no other has its log (R8)
		answer, _ := firstAnswer(p.Leader.Node, f.Latest)
		return answer.PanickedAt, answer.PanickedAt.Seq != 0
	case clustermap.Sealing:
	}
	_, unanswered := Unanswered(m, p, f)
	best, fit := f.Best(m)
	if unanswered || fit && (f.Floor == nil || f.MayLead(m, best.From)) {
		return at, false
	}
	for _, answer := range f.Latest {
		needed := !fit || !answer.End.Less(*f.Floor) // forcing the partition from a sound copy would lose what this one has
		if needed && m.Current(answer.From) && at.Less(answer.PanickedAt) {
			at, found = answer.PanickedAt, true
		}
	}
	return at, found
}
