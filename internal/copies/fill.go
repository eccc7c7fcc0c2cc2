package copies

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

const (
	// pageMembers take a source about 0.1 ms, for which its other work waits.
	pageMembers = 2048
	// pagesAhead keep a filler busy over a round trip of a millisecond or two.
	pagesAhead = 4
)

// A Pager fetches pages of one set, for one goroutine.
type Pager interface {
	// Ask sends a request, and does not wait.
	Ask(hashes changes.Hashes)
	// Take waits for the page of the oldest request, which is valid until the next call.
	Take() (changes.Page, error)
	Close()
}

// Filled is a set whose parts are of different versions.
type Filled struct {
	set       *zset.SortedSet
	nameBytes int64
	versions  []changes.Version
}

// Fill reads a set of about so many members, with up to so many pagers at once. It takes long, and touches no Board.
func Fill(members int64, workers int, open func() Pager) (Filled, error) {
	var (
		mutex   sync.Mutex
		parts   = map[int]*filledPart{} // the set's builder first reads a sample, which the first part then replaces
		failure error
	)
	set, err := zset.Build(int(members), workers, func(part, count int, visit func([]byte, float64) bool) {
		pager, filled := open(), &filledPart{visit: visit}
		defer pager.Close()
		share := changes.HashCount / uint64(count)
		err := filled.read(pager, changes.Hashes{From: uint64(part) * share, To: uint64(part+1) * share}, HashesOf(pageMembers, members))
		mutex.Lock()
		defer mutex.Unlock()
		if parts[part] = filled; !errors.Is(err, errEnough) {
			failure = cmp.Or(failure, err)
		}
	})
	if err = cmp.Or(failure, err); err != nil {
		return Filled{}, err
	}
	all := Filled{set: set}
	for _, part := range parts {
		all.nameBytes, all.versions = all.nameBytes+part.nameBytes, append(all.versions, part.versions...)
	}
	slices.Sort(all.versions)
	all.versions = slices.Compact(all.versions)
	return all, nil
}

// HashesOf returns how many hashes have about some of a set's members.
func HashesOf(some, members int64) uint64 {
	return max(changes.HashCount*uint64(some)/uint64(max(members, some)), 1)
}

var errEnough = errors.New("the builder wants no more members")

type filledPart struct {
	visit     func([]byte, float64) bool
	nameBytes int64
	versions  []changes.Version
}

func (p *filledPart) read(pager Pager, left changes.Hashes, width uint64) error {
	var asked []changes.Hashes
	ask := func(hashes changes.Hashes) {
		asked = append(asked, hashes)
		pager.Ask(hashes)
	}
	for left.From < left.To || len(asked) > 0 {
		for ; left.From < left.To && len(asked) < pagesAhead; left.From += width {
			ask(changes.Hashes{From: left.From, To: min(left.From+width, left.To)})
		}
		page, err := pager.Take()
		if err == nil {
			err = p.take(page)
		}
		if err != nil {
			return err
		}
		if page.To < asked[0].To {
			ask(changes.Hashes{From: page.To, To: asked[0].To})
		}
		asked = asked[1:]
	}
	return nil
}

func (p *filledPart) take(page changes.Page) error {
	p.versions = append(p.versions, page.Version)
	for item := new(changes.Item); len(page.List) > 0; {
		if err := page.List.Cut(item); err != nil {
			return err
		}
		if p.nameBytes += int64(len(item.Member)); !p.visit(item.Member, item.Score) {
			return errEnough
		}
	}
	return nil
}
