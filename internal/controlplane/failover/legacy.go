package failover

import (
	"bytes"
	"errors"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file names the rules of feature levels below [clustermap.OldestLevel]. No cluster serves under them. They apply while
// the controllers replay a log that an older release has left, found their group on it, or rebuild its map from the nodes.

var (
	errCopiesNeedLevel = errors.New("five copies need feature level 4")
	errUsersNeedLevel  = errors.New("users need feature level 4")
)

// takesNamesAsGiven is asked of a node's own level: release 0.1 did not tidy or compare the spelling of names.
func takesNamesAsGiven(level clustermap.Level) bool { return level < clustermap.Level2 }

// keepsOneRunPerDisk reports whether a disk's record has only [DiskRecord.IntactSince].
func keepsOneRunPerDisk(level clustermap.Level) bool { return level < clustermap.Level2 }

// acceptsAnySet reports whether an in-sync set may have two members on one machine, or gain an empty copy.
func acceptsAnySet(level clustermap.Level) bool { return level < clustermap.Level2 }

// failsOverWithinTheSet reports whether a failover ignores the old primary's own log, and the replicas that were only kept out of the set.
func failsOverWithinTheSet(level clustermap.Level) bool { return level < clustermap.Level2 }

// placesNaively reports whether placement counts machines that are down, refuses a repair that is not perfect, and ignores differences in memory.
func placesNaively(level clustermap.Level) bool { return level < clustermap.Level2 }

// hasOnlyThreeCopies reports whether an order for five is refused.
func hasOnlyThreeCopies(level clustermap.Level) bool { return level < clustermap.Level4 }

// hasNoUsers reports whether the map has no place for them.
func hasNoUsers(level clustermap.Level) bool { return level < clustermap.Level4 }

// holdsNoPartition reports whether a founding or a rebuild goes on without asking the nodes for a later map (R15).
func holdsNoPartition(level clustermap.Level) bool { return level < clustermap.Level4 }

// takesNoCensus reports whether only a suspect founding holds partitions, and nothing tracks which nodes know of which (R18).
func takesNoCensus(level clustermap.Level) bool { return level < clustermap.Level5 }

// leapsWithoutTime reports whether a rebuild or a forced recovery numbers its epochs without regard to the date.
func leapsWithoutTime(level clustermap.Level) bool { return level < clustermap.Level5 }

// usersHaveNoOrigins reports whether the map keeps only their table.
func usersHaveNoOrigins(level clustermap.Level) bool { return level < clustermap.Level5 }

// setUsersWithoutOrigins counts no change that leaves the table as it is.
func (e *edit) setUsersWithoutOrigins(users clustermap.Users) error {
	if hasNoUsers(e.Map.Level) {
		return errUsersNeedLevel
	}
	if !bytes.Equal(users.Table, e.Map.Users.Table) {
		m := e.changeMap()
		users.Changed = m.Version
		m.Users = users
	}
	return nil
}
