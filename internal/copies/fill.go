package copies

import (
	"slices"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

const (
	// A page has about so many members or bytes. It takes a source about 0.2 ms, for which its other work waits.
	pageMembers, pageBytes = 4096, 96 << 10
	// The most pages under way keep a filler busy over a round trip of 25 ms, as through a tree of copies on distant machines.
	// It begins with few and adds one for each that comes, so its source never gets many at once.
	firstAhead, mostAhead = 4, 32
	// boundsAtOnce take a source about as long as a page.
	boundsAtOnce = 512
)

// A Pager fetches pages of one set.
type Pager interface {
	// Ask sends a request, and does not wait.
	Ask(request changes.PageRequest)
	// Take waits for the page of the oldest request, which is valid until the next call.
	Take() (changes.Page, error)
}

// Filled is a set whose parts are of different versions.
type Filled struct {
	set       *zset.SortedSet
	nameBytes int64
	longest   int
	versions  []changes.Version
}

type filler struct {
	pager    Pager
	loader   *zset.Loader
	longest  int
	versions []changes.Version
	// reached is the place through which all members have been read.
	reached changes.Bound
}

// Fill reads a set that is about as some state says. It takes long, and touches no Board.
//
// It goes by rank, in which order a source reads fastest and nothing needs sorting. But ranks shift, so pages lie between
// places in the order: a member that does not change is in exactly one. A sample of members gives those bounds ahead of
// time, so that several pages can be under way.
func Fill(state changes.State, pager Pager) (Filled, error) {
	f := filler{pager: pager, loader: zset.DefaultLimits.NewLoader(int(state.Members))}
	const besideName = 8
	step := min(max(pageBytes/(state.NameBytes/max(state.Members, 1)+besideName), 1), pageMembers)
	for isLast := false; !isLast; {
		pager.Ask(changes.PageRequest{After: f.reached, Count: boundsAtOnce, Step: int(step)})
		sample, err := pager.Take()
		if err != nil {
			return Filled{}, err
		}
		bounds, err := sample.Bounds()
		if isLast = !sample.IsCut; isLast {
			bounds = append(bounds, changes.Open)
		}
		for err == nil && len(bounds) > 0 {
			bounds, err = f.read(bounds)
		}
		if err != nil {
			return Filled{}, err
		}
	}
	slices.Sort(f.versions)
	return Filled{f.loader.Finish(), f.loader.NameBytes, f.longest, slices.Compact(f.versions)}, nil
}

// read takes the pages through some bounds. If one is cut short, it returns the bounds that are still to be reached.
func (f *filler) read(bounds []changes.Bound) (left []changes.Bound, err error) {
	after, asked := f.reached, 0
	for taken := range bounds {
		for ; asked < min(taken+min(firstAhead+taken, mostAhead), len(bounds)); asked++ {
			f.pager.Ask(changes.PageRequest{After: after, Through: bounds[asked], Count: changes.MostPageMembers, Step: 1})
			after = bounds[asked]
		}
		page, err := f.pager.Take()
		if err == nil {
			err = f.load(page)
		}
		if err != nil {
			return nil, err
		}
		if page.IsCut {
			for ; asked > taken+1 && err == nil; asked-- { // those have come too early
				_, err = f.pager.Take()
			}
			return bounds[taken:], err
		}
		f.reached = bounds[taken]
	}
	return nil, nil
}

func (f *filler) load(page changes.Page) error {
	f.versions = append(f.versions, page.Version)
	var item changes.Item
	for room := new([zset.PrefetchBatch]zset.Increment); len(page.List) > 0; {
		batch := room[:0]
		for len(batch) < len(room) && len(page.List) > 0 {
			if err := page.List.Cut(&item); err != nil {
				return err
			}
			batch, f.longest = append(batch, zset.Increment{Member: item.Member, Amount: item.Score}), max(f.longest, len(item.Member))
		}
		if err := f.loader.Add(batch); err != nil {
			return err
		}
	}
	if page.IsCut {
		f.reached = changes.BoundAt(item.Member, item.Score)
	}
	return nil
}
