package values

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A large range of ranks is streamed as a filter between two members. The tree names them if it
// is in memory. Otherwise the job finds them on the disk, so an archive is cut without being loaded.

const (
	// removalsPerStreamed is how many members can be removed in place for the cost of streaming one.
	// It is more than one since what a removal keeps must be written, and loaded again.
	removalsPerStreamed = 8
	// A sample has between these many members, within sampleBytes.
	fewestSampled, mostSampled = 8, 1 << 16
	sampleBytes                = 4 * mebibyte
)

// StreamsRemoval reports whether a job writes what is left when some members of a sorted set are removed.
// It does when that is quicker or, from Level3 on, when removing them in place might pass the limit on a call.
func (p *Partition) StreamsRemoval(whole Size, removed int, settings *clustermap.Settings) bool {
	if kept := whole.Elements - removed; kept < removed {
		return p.Streams(whole.Part(kept))
	}
	charge := whole.Part(removed).Bytes + int64(removed)*changeCost
	if settings.Level >= sinceLargeRemovalsStream && settings.CallBytes > 0 && charge > settings.CallBytes/2 && p.Streams(whole.Part(removed)) {
		return true // half, since the members may be longer than the set's average
	}
	return p.Streams(whole.Part(removed / removalsPerStreamed))
}

// StreamRange replaces a key, which may be this one, with a range of ranks that is not empty.
func (s SortedSet) StreamRange(start, stop int, destination *Key) {
	k := s.key
	switch {
	case stop-start == k.count:
		k.StoreWhole(destination)
	case k.spread():
		s.filter(start, stop, true, destination)
	default:
		var selected elementBuffer
		for member, score := range s.Range(start, stop, false) {
			selected.add(Element{Member: member, Score: score})
		}
		destination.Delete()
		destination.SortedSet().Fill(selected.elements)
	}
}

// filter replaces a key with the members of a spread set that are inside a range of ranks, or else outside it.
func (s SortedSet) filter(start, stop int, inside bool, destination *Key) {
	k := s.key
	k.tx.visitInJob(k.Size(), 0) // it reads the whole set, however little it keeps
	source, count := k.records.CaptureForJob(k.generationSpan(k.records.Area)), k.count
	tree := k.tx.partition.ResidentSortedSet(k.generation)
	if k.sorted != nil {
		tree = k.sorted
	}
	var members interval
	if tree != nil && start > 0 {
		members.low = newPlace(tree.At(start))
	}
	if tree != nil && stop < count {
		members.high = newPlace(tree.At(stop))
	}
	kept := stop - start
	if !inside {
		kept = count - kept
	}
	destination.stream(TypeSortedSet, k.Size().Part(kept), []*records.RangeSnapshot{source}, func(r *result) {
		if members.low == nil && start > 0 {
			members.low = findRank(r.Job, source, count, start)
		}
		if members.high == nil && stop < count {
			members.high = findRank(r.Job, source, count, stop)
		}
		r.Read(source, func(key, stored []byte) bool {
			member, score := records.NameOfMemberKey(key), records.ParseScore(stored)
			if (members.locate(member, score) == 0) == inside {
				r.add(member, score)
			}
			return true
		})
	})
}

// staysOnDisk reports whether loading the set would evict one that is being written. A primary
// refuses such a call, but a backup must run whatever a primary with more room has logged.
func (s SortedSet) staysOnDisk() bool {
	k, p := s.key, s.key.tx.partition
	if k.sorted != nil || !k.spread() {
		return false
	}
	var missing records.Needs
	missing.SortedSet(p.Partition, k.generation, k.treeExtent())
	return p.DisplacesLiveSet(&missing)
}

func (s SortedSet) countOnDisk(bound float64, orEqual bool) (count int) {
	k := s.key
	source := k.records.Capture(k.generationSpan(k.records.Area))
	k.records.OffCore(func(ctx context.Context) {
		defer source.Close()
		source.Read(func(_, stored []byte) bool {
			if score := records.ParseScore(stored); score < bound || orEqual && score == bound {
				count++
			}
			return ctx.Err() == nil
		})
	})
	return count
}

// An interval is the members from low up to, but not including, high. A nil end is open.
type interval struct{ low, high *Element }

func newPlace(member []byte, score float64) *Element {
	return &Element{Member: bytes.Clone(member), Score: score}
}

func compareRanks(member []byte, score float64, other *Element) int {
	if score != other.Score {
		return cmp.Compare(score, other.Score)
	}
	return bytes.Compare(member, other.Member)
}

// locate returns -1, 0 or 1 for a member that is below, in or above the interval.
func (v interval) locate(member []byte, score float64) int {
	switch {
	case v.low != nil && compareRanks(member, score, v.low) < 0:
		return -1
	case v.high != nil && compareRanks(member, score, v.high) >= 0:
		return 1
	}
	return 0
}

// A census describes an interval of a sorted set. The disk's order is by a hash,
// so the first members that it has of the interval are a fair sample.
type census struct {
	interval
	below, within int
	sample        elementBuffer
}

// take counts the interval's members. With sampleOnly, it stops when the sample is full.
func (c *census) take(job *records.Job, source *records.RangeSnapshot, sampleOnly bool) {
	c.below, c.within = 0, 0
	c.sample.reset()
	job.Read(source, func(key, stored []byte) bool {
		member, score := records.NameOfMemberKey(key), records.ParseScore(stored)
		full := c.within >= mostSampled || c.within >= fewestSampled && len(c.sample.bytes) >= sampleBytes
		switch c.locate(member, score) {
		case -1:
			c.below++
		case 0:
			c.within++
			if !full {
				c.sample.add(Element{Member: member, Score: score})
			}
		}
		return !full || !sampleOnly
	})
}

// findRank selects a member by narrowing an interval around it, as Floyd and Rivest do. Five million
// members take one or two passes. It returns nil if the job is stopped.
func findRank(job *records.Job, source *records.RangeSnapshot, count, rank int) *Element {
	var c census
	c.take(job, source, true)
	c.within = count
	for !job.Stopped() {
		sample := c.sample.elements
		slices.SortFunc(sample, func(a, b Element) int {
			job.Step(len(a.Member))
			return compareRanks(a.Member, a.Score, &b)
		})
		if len(sample) == c.within {
			return newPlace(sample[rank-c.below].Member, sample[rank-c.below].Score)
		}
		sure := c.interval
		expected := (rank - c.below) * len(sample) / c.within
		margin := min(int(1.5*math.Sqrt(float64(len(sample)))), len(sample)/4) // three standard deviations
		if at := expected - margin; at > 0 {
			c.low = newPlace(sample[at].Member, sample[at].Score)
		}
		if at := expected + margin; at < len(sample) {
			c.high = newPlace(sample[at].Member, sample[at].Score)
		}
		c.take(job, source, false)
		switch {
		case rank < c.below:
			c.interval = interval{sure.low, c.low}
		case rank >= c.below+c.within:
			c.interval = interval{c.high, sure.high}
		default:
			continue
		}
		c.take(job, source, false)
	}
	return nil
}
