package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A takeSet names provisional takes by the versions of their locks: all up to some number, but for a few. Its slice is never changed.
type takeSet struct {
	upTo uint64
	// except is sorted, and below upTo.
	except []uint64
}

func (s takeSet) has(version uint64) bool {
	_, isExcepted := slices.BinarySearch(s.except, version)
	return version <= s.upTo && !isExcepted
}

func (s takeSet) hasAll(other takeSet) bool {
	return s.upTo >= other.upTo && !slices.ContainsFunc(s.except, other.has)
}

// with returns the union, so the order in which a replica hears of sets makes no difference.
func (s takeSet) with(other takeSet) takeSet {
	if s.upTo < other.upTo {
		s, other = other, s
	}
	return takeSet{s.upTo, slices.DeleteFunc(slices.Clone(s.except), other.has)}
}

func (s takeSet) appendTo(dst []byte, withExceptions bool) []byte {
	if dst = wire.AppendUint(dst, s.upTo); !withExceptions {
		return dst
	}
	dst = wire.AppendUint(dst, uint64(len(s.except)))
	for _, version := range s.except {
		dst = wire.AppendUint(dst, s.upTo-version)
	}
	return dst
}

func readTakeSet(in *wire.Reader, withExceptions bool) takeSet {
	s := takeSet{upTo: in.Uint()}
	if !withExceptions {
		return s
	}
	for range in.Count() {
		s.except = append(s.except, s.upTo-in.Uint())
	}
	if len(s.except) > 0 && (!slices.IsSorted(s.except) || s.except[len(s.except)-1] >= s.upTo) {
		in.Fail()
	}
	return s
}
