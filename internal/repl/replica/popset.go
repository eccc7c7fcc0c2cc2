package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A PopSet names provisional pops by the versions of their locks: all up to some number, but for a few. Its slice is never changed.
type PopSet struct {
	UpTo uint64
	// Except is sorted, and below UpTo.
	Except []uint64
}

func (s PopSet) has(version uint64) bool {
	_, isExcepted := slices.BinarySearch(s.Except, version)
	return version <= s.UpTo && !isExcepted
}

func (s PopSet) hasAll(other PopSet) bool {
	return s.UpTo >= other.UpTo && !slices.ContainsFunc(s.Except, other.has)
}

// with returns the union, so the order in which a replica hears of sets makes no difference.
func (s PopSet) with(other PopSet) PopSet {
	if s.UpTo < other.UpTo {
		s, other = other, s
	}
	return PopSet{s.UpTo, slices.DeleteFunc(slices.Clone(s.Except), other.has)}
}

func (s PopSet) appendTo(dst []byte, withExceptions bool) []byte {
	if dst = wire.AppendUint(dst, s.UpTo); !withExceptions {
		return dst
	}
	dst = wire.AppendUint(dst, uint64(len(s.Except)))
	for _, version := range s.Except {
		dst = wire.AppendUint(dst, s.UpTo-version)
	}
	return dst
}

func readPopSet(in *wire.Reader, withExceptions bool) PopSet {
	s := PopSet{UpTo: in.Uint()}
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
