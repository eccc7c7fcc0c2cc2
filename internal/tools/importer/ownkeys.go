package importer

import (
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/feed"
)

const feedsStayBehind = "the streams of feeds were not copied, so let their readers finish first"

// isTallowsOwn reports whether a key is one that Tallow writes by itself. No copy of it could stay equal, so none is made.
func isTallowsOwn(name string) bool { return transfer.IsDraft(name) || feed.IsStream([]byte(name)) }

// leavesOut is isTallowsOwn that notes whether a feed has been met.
func (s *source) leavesOut(name string) bool {
	if feed.IsStream([]byte(name)) {
		s.hasMetFeed.Store(true)
	}
	return isTallowsOwn(name)
}
