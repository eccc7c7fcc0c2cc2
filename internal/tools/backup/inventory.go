package backup

import (
	"context"
	"path"
	"slices"
	"strings"
)

// An inventory looks for an archive's files. It lists each folder once, so ask only for files that are older than it is.
type inventory struct {
	*archive
	folders map[string][]string
}

func (a *archive) newInventory() inventory { return inventory{a, map[string][]string{}} }

// find returns a damageError if the file is missing.
func (i inventory) find(ctx context.Context, file string) (err error) {
	dir, name := path.Split(file)
	names, listed := i.folders[dir]
	if !listed {
		if names, err = i.location.list(ctx, strings.TrimSuffix(dir, "/")); err != nil {
			return err
		}
		slices.Sort(names)
		i.folders[dir] = names
	}
	if _, found := slices.BinarySearch(names, name); !found {
		return i.missing(file)
	}
	return nil
}

// findBases notes in lost which of the chains lack theirs.
func (i inventory) findBases(ctx context.Context, chains []chain, lost []error) error {
	for p, c := range chains {
		if c.Base == nil {
			continue
		}
		if lost[p] = i.find(ctx, c.Base.file()); lost[p] != nil && !isDamage(lost[p]) {
			return lost[p]
		}
	}
	return nil
}

func (i inventory) findSegments(ctx context.Context, first, last segmentNumber) (err error) {
	for number := first; number <= last && err == nil; number++ {
		err = i.find(ctx, number.file())
	}
	return err
}
