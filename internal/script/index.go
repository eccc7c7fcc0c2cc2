package script

import "strings"

// longestPlainNeedle bounds what strings.Index may compare at each place. On a text that repeats, it compares all of its needle there.
const longestPlainNeedle = 32

// indexText is strings.Index in linear time and no memory, by the two-way search of Crochemore and Perrin.
// It also returns how many bytes that compared.
func indexText(subject, needle string) (at, compared int) {
	if len(needle) <= longestPlainNeedle {
		return strings.Index(subject, needle), 0
	}
	split, period := greatestSuffix(needle, false)
	if otherSplit, otherPeriod := greatestSuffix(needle, true); otherSplit > split {
		split, period = otherSplit, otherPeriod
	}
	overlap := len(needle) - period
	if needle[:split] != needle[period:period+split] {
		period, overlap = max(split, len(needle)-split)+1, 0
	}
	// The needle's first known bytes are sure to match. Its part after the split is compared first, and the other backwards.
	for known := 0; at+len(needle) <= len(subject); {
		right := max(split, known)
		for compared++; right < len(needle) && needle[right] == subject[at+right]; compared++ {
			right++
		}
		if right < len(needle) {
			at, known = at+right-split+1, 0
			continue
		}
		left := split
		for ; left > known && needle[left-1] == subject[at+left-1]; compared++ {
			left--
		}
		if left <= known {
			return at, compared
		}
		at, known = at+period, overlap
	}
	return -1, compared
}

// greatestSuffix returns where the suffix starts that sorts last, in one order of the bytes or the other, and its period.
func greatestSuffix(s string, descending bool) (start, period int) {
	period = 1
	for rival, matched := 1, 0; rival+matched < len(s); {
		switch a, b := s[rival+matched], s[start+matched]; {
		case a == b && matched+1 < period:
			matched++
		case a == b:
			rival, matched = rival+period, 0
		case a < b != descending:
			rival, matched = rival+matched+1, 0
			period = rival - start
		default:
			start, rival, matched, period = rival, rival+1, 0, 1
		}
	}
	return start, period
}
