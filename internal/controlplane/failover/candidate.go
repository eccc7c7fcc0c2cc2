package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// When someone may lead but a better choice has yet to answer, the director
// waits: for shortWait if only the balance of primaries is at stake, and for
// longWait if it would otherwise spoil a handover or pick a doubtful candidate.
const (
	shortWait = 15 * time.Millisecond
	longWait  = 300 * time.Millisecond
)

// merit ranks a contender; lower is better, and earlier places outweigh later
// ones. The first weightyMerits places are worth longWait.
type merit [7]int

const weightyMerits = 3

type contender struct {
	clustermap.Member
	merit merit
}

// tally passes on the new answers, with a candidate if they complete the
// picture, so that nomination costs no commit of its own.
func (d *Director) tally(p *clustermap.Partition, w *partitionWatch) Tally {
	tally := Tally{Partition: p.ID, Epoch: p.Epoch, Answers: w.answers}
	f := d.state.Failovers[p.ID]
	if len(w.answers) > 0 {
		f = f.withAnswers(d.state.Map, p, w.answers)
	}
	if f.Floor != nil {
		tally.Candidate = d.choose(p, f, w)
	}
	return tally
}

func (d *Director) choose(p *clustermap.Partition, f *Failover, w *partitionWatch) clustermap.Member {
	contenders := d.contenders(p, f)
	first := slices.IndexFunc(contenders, func(c contender) bool { return f.MayLead(d.state.Map, c.Member) })
	if first < 0 {
		return clustermap.Member{}
	}
	if w.couldChoose.IsZero() {
		w.couldChoose = d.now
	}
	chosen, wait := contenders[first], shortWait
	if !slices.Equal(contenders[0].merit[:weightyMerits], chosen.merit[:weightyMerits]) {
		wait = longWait
	}
	if first > 0 && d.now.Sub(w.couldChoose) < wait {
		return clustermap.Member{}
	}
	return chosen.Member
}

// contenders returns the replicas that may lead or have yet to answer, best first.
func (d *Director) contenders(p *clustermap.Partition, f *Failover) (contenders []contender) {
	for place, replica := range p.Replicas { // in the target's order
		member := d.state.Map.Node(replica.Node).Member()
		answer, answered := firstAnswer(replica.Node, f.Latest)
		answered = answered && answer.From == member
		if d.silent(replica.Node) || answered && !f.MayLead(d.state.Map, member) {
			continue
		}
		accusers, _ := d.accusers(p, member)
		contenders = append(contenders, contender{member, merit{
			count(f.Tried, member), // everyone gets a turn, whatever the suspicions say
			accusers,
			demerit(replica.Node != f.Successor),
			demerit(answered && answer.Backlogged),
			demerit(replica.Leaving || d.state.Map.Node(replica.Node).Yields()),
			demerit(!slices.Contains(p.InSync, member)), // an in-sync process has a warm cache
			place,
		}})
	}
	slices.SortFunc(contenders, func(a, b contender) int { return slices.Compare(a.merit[:], b.merit[:]) })
	return contenders
}

// wouldLose reports whether a handover to a node is futile, since it has more accusers than p's leader.
func (d *Director) wouldLose(p *clustermap.Partition, node clustermap.NodeID) bool {
	if p.Phase != clustermap.Active {
		return false
	}
	its, _ := d.accusers(p, d.state.Map.Node(node).Member())
	leaders, _ := d.accusers(p, p.Leader)
	return its > leaders
}

func count(members []clustermap.Member, member clustermap.Member) (n int) {
	for _, m := range members {
		n += demerit(m == member)
	}
	return n
}

func demerit(applies bool) int {
	if applies {
		return 1
	}
	return 0
}
