package copies

import (
	"lanternfall.example/tallow/internal/data/changes"
)

// AuditAt returns the request for a page of some members to audit, given a random number.
func (b *Board) AuditAt(random uint64, members int) changes.PageRequest {
	request := changes.PageRequest{Count: members, Step: 1}
	if b.phase == Exact && b.set.Len() > 0 {
		// A page may start before the first member, or the lowest ranks would be seen less often than the others.
		if rank := int(random%uint64(b.set.Len()+members)) - members; rank >= 0 {
			request.After = changes.BoundAt(b.set.At(rank))
		}
	}
	return request
}

// Audit compares the board with the page that starts after a bound. Since has the changes after the page's version, from the Follower.
// It reports whether it could tell, which needs those changes to pass the board's version. An error is as for Take.
func (b *Board) Audit(after changes.Bound, page changes.Page, since changes.List) (isDone bool, err error) {
	expected, version := map[string]float64{}, page.Version
	var last, item changes.Item
	for len(page.List) > 0 {
		if page.List.Cut(&last) != nil {
			return false, nil
		}
		expected[string(last.Member)] = last.Score
	}
	first, _ := after.Place() // the board has made it
	isWithin := func(member []byte, score float64) bool {
		return (after == changes.Open || first.Precedes(member, score)) && !(page.IsCut && last.Precedes(member, score))
	}
	for version < b.version && len(since) > 0 && since.Cut(&item) == nil {
		switch {
		case item.Step > 0:
			version += item.Step
		case !item.Removed && isWithin(item.Member, item.Score):
			expected[string(item.Member)] = item.Score
		default:
			delete(expected, string(item.Member))
		}
	}
	if b.phase != Exact || version != b.version {
		return false, nil
	}
	start, unmatched := 0, len(expected)
	if after != changes.Open {
		start = b.set.CountThrough(first.Member, first.Score)
	}
	for member, score := range b.set.Ascend(start) {
		if !isWithin(member, score) {
			break
		}
		if want, found := expected[string(member)]; !found || want != score {
			return true, b.fail(ErrWrong)
		}
		unmatched--
	}
	if unmatched != 0 {
		return true, b.fail(ErrWrong)
	}
	return true, nil
}
