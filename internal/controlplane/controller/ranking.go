package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/base/broken"
)

// While most folders are intact, the one with the highest log holds all that the others have committed.
// But a group that was founded on old or empty folders soon has the highest log of all. So folders
// are first ranked by their maps, and the rules here change nothing unless history has been lost.

// folder describes this controller's state, for the others to rank it by.
func (c *Core) folder() Folder {
	return Folder{
		Last: c.stored.last(), History: c.state.Map.History(), Needs: c.state.Needs(), Generations: c.state.Map.Recoveries().Count,
		Recoveries: c.config.Recoveries, Seating: c.stored.Seating, Suspect: c.suspectsFolder(),
	}
}

// suspectsFolder reports whether this folder may be old: it is behind its mark, it is not where its seat
// last used it, or a group in doubt has filled it.
func (c *Core) suspectsFolder() bool {
	return c.stored.Mark() < c.config.Reached && !broken.Rule("R15 a folder behind its mark passes for current") || c.config.Site.Differs(c.stored.Seating.Site) && !broken.Rule("R15 a restored folder passes for the seat's own") || c.state.Suspect()
}

// mayLackHistory reports whether a majority of the last group could have committed something that none of these folders has.
func (c *Core) mayLackHistory(folders []*Folder) bool {
	seats := max(len(c.stored.Seating.Controllers), len(folders)) // the list may have changed
	unaccounted := seats
	for _, f := range folders {
		if f != nil && !f.Suspect && (f.History.Cluster == c.state.Map.Cluster || broken.Rule("R15 empty folders are accounted for")) {
			unaccounted--
		}
	}
	return unaccounted > seats/2
}

func (f *Folder) covers(other *Folder) bool { return f.History.Contains(other.Needs) }

// overrules reports whether the two have parted, and a forced recovery has given up other's history. That counts only
// at a founding: a group that is running may be one to which the operator has gone back.
func (f *Folder) overrules(other *Folder) bool {
	return other != nil && !other.covers(f) && f.Generations > other.Generations
}

// outranks reports whether f has committed history that other lacks, and not the other way round.
func (f *Folder) outranks(other *Folder) bool { return f.covers(other) && !other.covers(f) }

// bestSeat returns the seat whose folder covers the most of the others, and among those has the highest log. Absent seats are nil.
func bestSeat(folders []*Folder) Seat {
	covered := func(f *Folder) (count int) {
		for _, other := range folders {
			if other != nil && (f.covers(other) || broken.Rule("the highest log outranks a folder with more history")) || f.overrules(other) {
				count++
			}
		}
		return count
	}
	best := slices.IndexFunc(folders, func(f *Folder) bool { return f != nil })
	for seat, f := range folders {
		if f != nil && cmp.Or(cmp.Compare(covered(f), covered(folders[best])), f.Last.compare(folders[best].Last)) > 0 {
			best = seat
		}
	}
	return Seat(best)
}

// outrankedBy reports whether a seat's outsider has a better folder than this member's group was founded on.
func (c *Core) outrankedBy(seat Seat) bool {
	theirs := c.seats[seat].Folder
	if theirs == nil || seat == c.config.Seat || c.roleOf(seat) != Outsider {
		return false
	}
	own := c.folder()
	return theirs.outranks(&own) && !broken.Rule("a leader overwrites a folder with more history")
}

// yieldIfOutranked makes a leader leave, so that its group falls apart and is founded again on the better folder.
func (c *Core) yieldIfOutranked() {
	for seat := range Seat(len(c.seats)) {
		if c.leader != nil && c.outrankedBy(seat) && c.everyoneCounted() {
			c.config.Logger.Warn("leaving the controllers' group, since another controller has a newer folder", "address", c.config.Addresses[seat])
			c.becomeOutsider()
		}
	}
}

// checkSeating refuses to found a group under another list of controllers, unless a majority of the old list
// takes part. The old group then cannot go on beside the new one, and nothing that it committed is left out.
func (c *Core) checkSeating(folders []*Folder) error {
	old := c.stored.Seating.Controllers
	if old == nil || slices.Equal(old, c.config.Addresses) || !c.state.Map.Created() || c.now.Before(c.refoundUntil) {
		return nil
	}
	present := make(map[Seat]bool)
	for _, f := range folders {
		if f != nil && slices.Equal(f.Seating.Controllers, old) {
			present[f.Seating.Seat] = true
		}
	}
	if len(present) > len(old)/2 {
		return nil
	}
	return fmt.Errorf("the folder at %s belongs to the controllers %s, and its --controllers, %s, has only %d of their folders; "+
		"correct that flag, or see `tallow recover` if the others are gone for good",
		c.config.Addresses[c.config.Seat], strings.Join(old, ","), strings.Join(c.config.Addresses, ","), len(present))
}
