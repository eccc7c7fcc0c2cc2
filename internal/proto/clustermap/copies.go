package clustermap

import "fmt"

// A partition's quorum is how many backups must join its primary to commit an entry or confirm a read.
// With 2q+1 copies it is q, and any q machines may be lost.
const (
	LeastCopies, MostCopies = 3, 5
	MostQuorum              = MostCopies / 2
)

// CheckCopies refuses a number of copies that a cluster cannot have. An even one would bear no more losses than the one below it.
func CheckCopies(copies int) error {
	if copies != LeastCopies && copies != MostCopies {
		return fmt.Errorf("a cluster keeps %d or %d copies, not %d", LeastCopies, MostCopies, copies)
	}
	return nil
}

// Copies returns how many replicas each partition should have.
func (m *Map) Copies() int { return LeastCopies + int(m.ExtraCopies) }

// Quorum returns the quorum that each partition should have.
func (m *Map) Quorum() int { return m.Copies() / 2 }

// Quorum returns the one that is recorded with InSync. Every committed entry is on the primary and on that many other members.
func (p *Partition) Quorum() int { return 1 + int(p.ExtraQuorum) }

// SealingQuorum returns how many backups are sure to include one of every quorum.
func (p *Partition) SealingQuorum() int { return len(p.InSync) - p.Quorum() }

// LeastQuorum returns the lowest that p's next set may have. It falls only on an operator's word, never for a fault.
func (m *Map) LeastQuorum(p *Partition) int { return min(p.Quorum(), m.Quorum()) }

// LossesBorne returns how many more machines every partition can lose and serve on, given the members that work.
func (m *Map) LossesBorne(works func(Member) bool) int {
	if !m.Created() {
		return 0
	}
	least := MostQuorum
	for _, p := range m.Partitions {
		// Those that are left must be enough to seal the epoch, and to be a primary and its quorum.
		borne := min(p.Quorum(), len(p.Backups())-p.Quorum())
		for _, member := range p.InSync {
			if !works(member) {
				borne--
			}
		}
		least = min(least, borne)
	}
	return max(least, 0)
}

// Live reports whether member is its node's newest incarnation, and is not down.
func (m *Map) Live(member Member) bool { return m.Current(member) && !m.Node(member.Node).Down }

// HasQuorum reports whether enough of p's backups work for its primary to commit.
func (p *Partition) HasQuorum(works func(Member) bool) bool {
	working := 0
	for _, backup := range p.Backups() {
		if works(backup) {
			working++
		}
	}
	return working >= p.Quorum()
}
