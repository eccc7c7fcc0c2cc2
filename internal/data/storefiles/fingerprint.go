package storefiles

import (
	"hash/crc32"
	"math"
)

// pageBytes is how closely a fingerprint can place damage.
const pageBytes = 4 * kibibyte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A fingerprint stands for a file's contents. Its sums are of the CRC-32C of each page, times 1, the
// page's number, and the square of that. So it also tells which page differs, if only one does.
type fingerprint struct {
	size int64
	sums [3]uint64
}

// A stretch is the bytes of a file from one offset up to another.
type stretch struct{ from, to int64 }

var wholeFile = stretch{0, math.MaxInt64}

func (s stretch) overlaps(other stretch) bool { return s.from < other.to && other.from < s.to }

// differences returns a stretch outside which two files are the same.
func (f fingerprint) differences(other fingerprint) stretch {
	if f == other {
		return stretch{}
	}
	change, weighted := int64(other.sums[0]-f.sums[0]), int64(other.sums[1]-f.sums[1])
	if f.size != other.size || change == 0 || weighted%change != 0 {
		return wholeFile
	}
	page := weighted / change
	if page < 0 || page > f.size/pageBytes || other.sums[2]-f.sums[2] != uint64(page*weighted) {
		return wholeFile
	}
	return stretch{page * pageBytes, (page + 1) * pageBytes}
}

// A fingerprinter is given a file's bytes in order.
type fingerprinter struct {
	soFar fingerprint
	page  uint32 // the checksum of the unfinished one
}

func (p *fingerprinter) add(data []byte) {
	for len(data) > 0 {
		count := min(len(data), pageBytes-int(p.soFar.size%pageBytes))
		p.page, data = crc32.Update(p.page, castagnoli, data[:count]), data[count:]
		if p.soFar.size += int64(count); p.soFar.size%pageBytes == 0 {
			p.soFar, p.page = p.result(), 0
		}
	}
}

func (p *fingerprinter) result() fingerprint {
	f, checksum := p.soFar, uint64(p.page)
	number := uint64(max(f.size-1, 0) / pageBytes)
	f.sums[0] += checksum
	f.sums[1] += checksum * number
	f.sums[2] += checksum * number * number
	return f
}
