package copies

import (
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

// Audit compares the board with a page that starts at a hash. Since has the changes after the page's version, from the Follower.
// It reports whether it could tell, which needs those changes to pass the board's version. An error is as for Take.
func (b *Board) Audit(from uint64, page changes.Page, since changes.List) (isDone bool, err error) {
	expected, version := map[string]float64{}, page.Version
	var item changes.Item
	for len(page.List) > 0 {
		if page.List.Cut(&item) != nil {
			return false, nil
		}
		expected[string(item.Member)] = item.Score
	}
	for version < b.version && len(since) > 0 && since.Cut(&item) == nil {
		switch hash := uint64(zset.HashName(item.Member)); {
		case item.Step > 0:
			version += item.Step
		case hash < from || hash >= page.To:
		case item.Removed:
			delete(expected, string(item.Member))
		default:
			expected[string(item.Member)] = item.Score
		}
	}
	if b.phase != Exact || version != b.version {
		return false, nil
	}
	unmatched, agrees := len(expected), true
	b.set.WalkHashes(from, page.To, func(_ uint32, member []byte, score float64) bool {
		want, found := expected[string(member)]
		unmatched, agrees = unmatched-1, found && want == score
		return agrees
	})
	if !agrees || unmatched != 0 {
		return true, b.fail(ErrWrong)
	}
	return true, nil
}
