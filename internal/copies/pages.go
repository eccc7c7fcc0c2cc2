package copies

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

// This file has a Board take the pages of its fill, and give out pages for the fills of others (F8).

// A Verdict is what a Board makes of a page.
type Verdict uint8

const (
	// Loaded: it has the page's members.
	Loaded Verdict = iota
	// Early: it has yet to reach the page's version. The page may be offered again, as long as its memory is valid.
	Early
	// Useless: it is beyond that version, which the set may never have had. Or the source has had nothing to give.
	Useless
	// Unwanted: that fill has ended.
	Unwanted
)

// replayedAtOnce bytes of changes take some 20 ms.
const replayedAtOnce = 256 << 10

// Load takes the page that comes after the last, and that was asked for through some bound. An error is as for Take.
// After the page that ends the set, Replay must follow.
func (b *Board) Load(number FillNumber, page changes.Page, through changes.Bound) (Verdict, error) {
	if b.phase != Filling || number != b.fills {
		return Unwanted, nil
	}
	if page.IsCut && len(page.List) == 0 {
		return Useless, nil
	}
	for stop := max(b.backlogBytes-replayedAtOnce, 0); b.version < page.Version && b.backlogBytes > stop; {
		if err := b.replayList(page.Version); err != nil {
			return Unwanted, err
		}
	}
	switch {
	case b.version < page.Version && !broken.Rule("F8 a page is taken before the changes up to it"):
		return Early, nil
	case b.version > page.Version && !broken.Rule("F8 a page is taken behind later changes"):
		return Useless, nil
	}
	if err := b.load(page, through); err != nil {
		return Unwanted, b.fail(err)
	}
	return Loaded, nil
}

func (b *Board) load(page changes.Page, through changes.Bound) (err error) {
	if b.set == nil {
		b.set = zset.DefaultLimits.NewForAppends(int(b.latest.Members))
	}
	var item changes.Item
	for room := new([zset.AppendBatch]zset.Increment); len(page.List) > 0; {
		members := room[:0]
		for len(members) < len(room) && len(page.List) > 0 {
			if err := page.List.Cut(&item); err != nil {
				return err
			}
			members = append(members, zset.Increment{Member: item.Member, Amount: item.Score})
			b.nameBytes, b.longest = b.nameBytes+int64(len(item.Member)), max(b.longest, len(item.Member))
		}
		if b.set.Append(members) != nil {
			return ErrWrong
		}
	}
	switch {
	case page.IsCut:
		b.edge = changes.Item{Member: slices.Clone(item.Member), Score: item.Score}
	case through == changes.Open:
		b.phase = Replaying
	default:
		b.edge, err = through.Place()
	}
	return err
}

// isBeyondEdge reports whether a place is left to later pages.
func (b *Board) isBeyondEdge(place *changes.Item) bool {
	return b.phase == Filling && b.edge.Precedes(place.Member, place.Score) && !broken.Rule("F8 a change beyond the pages so far is kept")
}

// Members returns how many it has so far.
func (b *Board) Members() int64 {
	if b.set == nil {
		return 0
	}
	return int64(b.set.Len())
}

// Page gives out members as they were at the board's own version, in any phase, and keeps the list in buffer.
func (b *Board) Page(buffer changes.List, asked changes.PageRequest) (changes.Page, error) {
	if b.set == nil {
		return changes.Page{IsCut: true, List: buffer[:0]}, nil
	}
	page, err := changes.PageOf(b.set, buffer, asked)
	page.Version = b.version
	if last, _ := asked.Through.Place(); b.phase == Filling && (asked.Through == changes.Open || b.isBeyondEdge(&last)) {
		page.IsCut = page.IsCut || !broken.Rule("F8 a board gives out a page that it has only in part")
	}
	return page, err
}
