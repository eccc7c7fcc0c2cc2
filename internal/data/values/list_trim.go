package values

import "lanternfall.example/tallow/internal/data/records"

// The disk's room is promised by a list's recorded size, so a trim keeps that exact. No average or sample will do,
// since one element may outweigh all the rest. It is enough to measure either side: what goes, or what stays.

// The side with fewer elements is read first, and mostly ends in its first turn. Since those may be
// the long ones, the other side gets short turns in between.
const longTurnBytes, shortTurnBytes = 8 * mebibyte, mebibyte

// A trimSide is the elements that a trim keeps, or those that it removes.
type trimSide struct {
	kept   bool
	unread [2]indexRange
	bytes  int // of the elements that have been read
}

type indexRange struct{ start, stop int }

// sidesOfTrim divides a list by the range that stays.
func (h *header) sidesOfTrim(start, stop int) (fewer, more trimSide) {
	kept := trimSide{kept: true, unread: [2]indexRange{{start, stop}}}
	removed := trimSide{unread: [2]indexRange{{0, start}, {stop, h.count}}}
	if 2*(stop-start) < h.count {
		return kept, removed
	}
	return removed, kept
}

func (l spreadList) bytesOutside(start, stop int) int {
	fewer, more := l.sidesOfTrim(start, stop)
	for {
		if l.measure(&fewer, longTurnBytes) {
			return fewer.removedBytes(l.size)
		}
		if l.measure(&more, shortTurnBytes) {
			return more.removedBytes(l.size)
		}
	}
}

// measure reads on in a side, until it ends or about so many bytes have been read.
func (l spreadList) measure(side *trimSide, turnBytes int64) (ended bool) {
	for i := range side.unread {
		unread := &side.unread[i]
		for element := range (List{l.Key}).Range(unread.start, unread.stop) {
			unread.start++
			side.bytes += len(element)
			turnBytes -= Size{1, int64(len(element))}.DiskBytes()
			if turnBytes <= 0 && unread.start < unread.stop {
				return false
			}
		}
	}
	return true
}

// removedBytes is for a side that has been read to its end.
func (s *trimSide) removedBytes(listBytes int64) int {
	if s.kept {
		return int(listBytes) - s.bytes
	}
	return s.bytes
}

// findTrimmed asks for what a trim reads first. If that is nothing yet, it asks for the list's ends,
// since a push in the same block is then likely to put one of them over the cap.
func (p *Partition) findTrimmed(missing *records.Needs, h *header, keeps Run, hint *Hint) {
	start, stop := keeps.within(h.count)
	if start >= stop {
		return
	}
	first, _ := h.sidesOfTrim(start, stop)
	if stop-start == h.count {
		first.unread = [2]indexRange{{0, 1}, {stop - 1, stop}}
	}
	for _, unread := range first.unread {
		if unread.start < unread.stop {
			p.findElements(missing, h, Run{unread.start, unread.stop - 1}, hint)
		}
	}
}
