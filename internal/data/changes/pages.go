package changes

import (
	"bytes"
	"strconv"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/zset"
)

// A Bound is a place in a set's order: a list with one member's score.
type Bound string

// Open is the Bound before or after all members.
const Open Bound = ""

// BoundAt returns the place of a member with a score.
func BoundAt(member []byte, score float64) Bound { return Bound(List{}.WithScore(member, score)) }

// Place returns the member and score of a Bound that is not Open.
func (b Bound) Place() (place Item, err error) {
	list := List(b)
	err = list.Cut(&place)
	return place, err
}

// Precedes reports whether a place comes before a member with a score.
func (place *Item) Precedes(member []byte, score float64) bool {
	return place.Score < score || place.Score == score && bytes.Compare(place.Member, member) < 0
}

// countThrough returns how many members there are up to a bound, or some other number if that is Open.
func (b Bound) countThrough(set *zset.SortedSet, ifOpen int) (int, error) {
	if b == Open {
		return ifOpen, nil
	}
	place, err := b.Place()
	if err != nil {
		return 0, err
	}
	return set.CountThrough(place.Member, place.Score), nil
}

// A page is cut short at so many members or bytes. Of those that it must search for, it has fewer.
const MostPageMembers, mostPageBytes, mostSampled = 8192, 192 << 10, 512

// A PageRequest asks for every Step-th member after one bound and through another, and for Count of them at most. Both numbers are positive.
type PageRequest struct {
	After, Through Bound
	Count, Step    int
}

// ParsePageRequest reads those arguments of ZPAGE.
func ParsePageRequest(after, through, count, step []byte) (_ PageRequest, ok bool) {
	c, badCount := strconv.ParseInt(string(count), 10, 32)
	s, badStep := strconv.ParseInt(string(step), 10, 32)
	return PageRequest{Bound(after), Bound(through), int(c), int(s)}, badCount == nil && badStep == nil && c > 0 && s > 0
}

// A Page is the reply to ZPAGE: members in ascending order, as they were at some version.
type Page struct {
	Version Version
	// IsCut says that it ends with its last member, before the bound. Only a copy that is still being filled may have none to give.
	IsCut bool
	List  List
	// Work is about the microseconds that it took to make. It does not travel.
	Work int
}

// PageOf returns a set's page, without its Version, and keeps the list in buffer.
func PageOf(set *zset.SortedSet, buffer List, asked PageRequest) (Page, error) {
	const walkedInMicrosecond = 16
	start, badStart := asked.After.countThrough(set, 0)
	stop, badStop := asked.Through.countThrough(set, set.Len())
	if badStart != nil || badStop != nil {
		return Page{}, wire.ErrMalformed
	}
	page, wanted, count := Page{List: buffer[:0]}, max(stop-start, 0)/asked.Step, 0
	if asked.Step > 1 {
		for most := min(wanted, asked.Count, mostSampled); count < most && len(page.List) < mostPageBytes; count++ {
			page.List = page.List.WithScore(set.At(start + (count+1)*asked.Step - 1))
		}
		page.Work = count
	} else if most := min(wanted, asked.Count, MostPageMembers); most > 0 {
		set.Walk(start, 1, func(member []byte, score float64) bool {
			page.List, count = page.List.WithScore(member, score), count+1
			return count < most && len(page.List) < mostPageBytes
		})
		page.Work = count / walkedInMicrosecond
	}
	page.IsCut = count < wanted
	return page, nil
}

// Bounds returns the places of the page's members.
func (p Page) Bounds() (bounds []Bound, err error) {
	for item := new(Item); len(p.List) > 0 && err == nil; {
		err = p.List.Cut(item)
		bounds = append(bounds, BoundAt(item.Member, item.Score))
	}
	return bounds, err
}

// AppendHead is like that of a Pull.
func (p *Page) AppendHead(dst []byte) []byte {
	if p.IsCut {
		return wire.AppendUint(dst, p.Version, 1)
	}
	return wire.AppendUint(dst, p.Version, 0)
}

// ParsePage is like ParsePull.
func ParsePage(encoded []byte) (Page, error) {
	var fields [2]uint64
	list, ok := wire.CutUints(encoded, fields[:])
	if !ok {
		return Page{}, wire.ErrMalformed
	}
	return Page{Version: fields[0], IsCut: fields[1] != 0, List: list}, nil
}
