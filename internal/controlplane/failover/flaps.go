package failover

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A link that is up for moments only ends each outage before the grace period does.
// So every link has a leaky bucket: time under suspicion fills it, and any other time drains it faster.

// drainRate keeps the bucket of a link from filling unless it is suspected for over four fifths of the time.
const drainRate = 4

// reviewTrouble counts no time that the director did not watch, or in which it did not hear both ends.
func (d *Director) reviewTrouble() {
	step := d.now.Sub(d.troubleAt)
	d.troubleAt = d.now
	levels := make(map[link]time.Duration)
	for l, level := range d.trouble {
		if level/drainRate > step {
			levels[l] = level - drainRate*step
		}
	}
	for i, w := range d.nodes {
		accuser := d.state.Map.Nodes[i].Member()
		for _, accused := range w.suspects {
			if l := linkOf(accuser, accused); step <= silentAfter && d.answers(accuser) && d.answers(accused) {
				levels[l] = min(d.trouble[l]+step, d.Policy.RepairAfter)
			}
		}
	}
	d.trouble = levels
}

func (d *Director) answers(member clustermap.Member) bool {
	return d.up(member) && !d.silent(member.Node)
}

// mostlyBroken reports whether a link's suspicions, less the time in which it worked, add up to a grace period.
func (d *Director) mostlyBroken(l link) bool { return d.trouble[l] >= d.Policy.RepairAfter }

// troubled reports whether a link's recent suspicions add up to more than a hiccup.
func (d *Director) troubled(l link) bool { return d.trouble[l] >= d.longestHiccup() }
