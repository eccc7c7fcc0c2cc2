package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A TakeSet names provisional takes by the versions of their locks: all up to some number, but for a few. Its slice is never changed.
type TakeSet struct {
	UpTo uint64
	// Except is sorted, and below UpTo.
	Except []uint64
}

func (s TakeSet) has(version uint64) bool {
	_, isExcepted := slices.BinarySearch(s.Except, version)
	return version <= s.UpTo && !isExcepted
}

func (s TakeSet) hasAll(other TakeSet) bool {
	return s.UpTo >= other.UpTo && !slices.ContainsFunc(s.Except, other.has)
}

// with returns the union, so the order in which a replica hears of sets makes no difference.
func (s TakeSet) with(other TakeSet) TakeSet {
	if s.UpTo < other.UpTo {
		s, other = other, s
	}
	return TakeSet{s.UpTo, slices.DeleteFunc(slices.Clone(s.Except), other.has)}
}

func (s TakeSet) appendTo(dst []byte, withExceptions bool) []byte {
	if dst = wire.AppendUint(dst, s.UpTo); !withExceptions {
		return dst
	}
	dst = wire.AppendUint(dst, uint64(len(s.Except)))
	for _, version := range s.Except {
		dst = wire.AppendUint(dst, s.UpTo-version)
	}
	return dst
}

func readTakeSet(in *wire.Reader, withExceptions bool) TakeSet {
	s := TakeSet{UpTo: in.Uint()}
	if !withExceptions {
		return s
	}
	for range in.Count() {
		s.Except = append(s.Except, s.UpTo-in.Uint())
	}
	if len(s.Except) > 0 && (!slices.IsSorted(s.Except) || s.Except[len(s.Except)-1] >= s.UpTo) {
		in.Fail()
	}
	return s
}
