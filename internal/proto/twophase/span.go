package twophase

import "lanternfall.example/tallow/internal/base/wire"

// A Span is the instants at which a share would have done what it did (T14). Locks stop writers but not expiry, so a block
// is atomic only if all its shares' spans have an instant in common. Times are the cluster's, in Unix milliseconds.
//
// The zero Span holds at any time. A partition gives it below clustermap.Level5, and while it does not know the time.
type Span struct {
	// From is when the share last took a key. What it found absent may have expired as late as that.
	From int64
	// Until is no later than the first expiry that it found or set, of a key or a field. Zero stands for never.
	Until int64
	// Clock is the time that its commands have read, as for a relative expiry, or zero if they have not.
	Clock int64
	// ShowsClock says that a reply tells that time, as that of TIME or PTTL does.
	ShowsClock bool
}

// Meet returns the span of two shares together.
func (s Span) Meet(other Span) Span {
	if other.Until != 0 && s.Lasts(other.Until) {
		s.Until = other.Until
	}
	return Span{max(s.From, other.From), s.Until, max(s.Clock, other.Clock), s.ShowsClock || other.ShowsClock}
}

// Lasts reports whether nothing in the share has expired by a time.
func (s Span) Lasts(time int64) bool { return s.Until == 0 || time < s.Until }

// IsEmpty reports whether no instant is left.
func (s Span) IsEmpty() bool { return !s.Lasts(s.From) }

// Suits reports whether the share would do the same if it were told to run at a time.
func (s Span) Suits(time int64) bool { return s.Lasts(time) && (s.Clock == 0 || s.Clock == time) }

func (s Span) append(dst []byte) []byte {
	return wire.AppendUint(dst, uint64(s.From), uint64(s.Until), uint64(s.Clock), flagIf(s.ShowsClock, 1))
}

func readSpan(in *wire.Reader) Span {
	return Span{readTime(in), int64(readBelow(in, 1<<63)), readTime(in), in.Uint() != 0}
}

// readTime refuses a time so late that a sum with it could overflow.
func readTime(in *wire.Reader) int64 { return int64(readBelow(in, 1<<53)) }
