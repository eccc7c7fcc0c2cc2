package clustermap

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"lanternfall.example/tallow/internal/base/glob"
	"lanternfall.example/tallow/internal/base/wire"
)

// Events says which changes a cluster tells of, by keyspace notifications and by feeds. It is zero below Level6.
// It reaches each partition in its [Settings], so all replicas start and stop at the same entry.
type Events struct {
	// Revision counts the changes to this value.
	Revision uint64 `cbor:"1,keyasint,omitempty"`
	Notify   Notify `cbor:"2,keyasint,omitempty"`
	Feeds    []Feed `cbor:"3,keyasint,omitempty"`
	// NotifySince is like [Feed.Since], for notifications.
	NotifySince int64 `cbor:"-"`
}

// A Feed puts the changes of some keys into streams.
type Feed struct {
	// ID is the Revision that made it.
	ID          uint64   `cbor:"1,keyasint,omitempty"`
	Name        string   `cbor:"2,keyasint,omitempty"`
	Patterns    []string `cbor:"3,keyasint,omitempty"`
	OnlyExpired bool     `cbor:"4,keyasint,omitempty"`
	Shards      int      `cbor:"5,keyasint,omitempty"`
	// MaxBytes bounds all its shards together.
	MaxBytes int64 `cbor:"6,keyasint,omitempty"`
	// Since is a partition's own time when it took up the feed, and zero in the map. Only later expiries are told,
	// since some replica may have swept an earlier one.
	Since int64 `cbor:"-"`
}

// Every write is matched against all feeds, and every partition's state has their definitions.
const (
	MostFeeds                      = 16
	mostPatterns, mostPatternBytes = 8, 128
	MostShards                     = 64
	leastShardBytes                = 1 << 20
)

var feedName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// Check says what is wrong with a definition.
func (f *Feed) Check() error {
	isBad := func(pattern string) bool {
		return pattern == "" || len(pattern) > mostPatternBytes || !utf8.ValidString(pattern)
	}
	switch {
	case !feedName.MatchString(f.Name):
		return errors.New("a feed's name has 1 to 64 letters, digits, dashes and underscores")
	case len(f.Patterns) == 0 || len(f.Patterns) > mostPatterns || slices.ContainsFunc(f.Patterns, isBad):
		return fmt.Errorf("a feed has 1 to %d patterns, each of 1 to %d bytes of UTF-8", mostPatterns, mostPatternBytes)
	case f.Shards < 1 || f.Shards > MostShards:
		return fmt.Errorf("a feed has 1 to %d shards", MostShards)
	case f.MaxBytes/int64(f.Shards) < leastShardBytes:
		return errors.New("a feed's --max-bytes must be 1MiB or more for each shard")
	}
	return nil
}

// Matches reports whether a key fits one of the feed's patterns.
func (f *Feed) Matches(key []byte) bool {
	for _, pattern := range f.Patterns {
		if pattern == string(key) && !strings.ContainsAny(pattern, `[\`) || glob.Match([]byte(pattern), key, nil) {
			return true
		}
	}
	return false
}

// Feed returns the one with some ID, or nil.
func (e *Events) Feed(id uint64) *Feed {
	return e.find(func(f Feed) bool { return f.ID == id })
}

// FeedNamed returns the one with some name, or nil.
func (e *Events) FeedNamed(name string) *Feed {
	return e.find(func(f Feed) bool { return f.Name == name })
}

func (e *Events) find(is func(Feed) bool) *Feed {
	if i := slices.IndexFunc(e.Feeds, is); i >= 0 {
		return &e.Feeds[i]
	}
	return nil
}

// TellsAny reports whether anything is on.
func (e *Events) TellsAny() bool { return len(e.Feeds) > 0 || e.Notify != 0 }

// TellsExpiries reports whether the expiry of any key is told.
func (e *Events) TellsExpiries() bool { return len(e.Feeds) > 0 || e.Notify.Tells(NotifyExpired) }

// Succeed dates the events that a partition takes up at some time of its own, in place of its last.
func (e *Events) Succeed(last *Events, ownTime int64) {
	if e.NotifySince = ownTime; last.Notify.Tells(NotifyExpired) {
		e.NotifySince = last.NotifySince
	}
	for i := range e.Feeds {
		e.Feeds[i].Since = ownTime
		if old := last.Feed(e.Feeds[i].ID); old != nil {
			e.Feeds[i].Since = old.Since
		}
	}
}

// PackedEvents is an [Events] that can be compared. It is empty if there has never been any.
type PackedEvents string

// Pack encodes them.
func (e *Events) Pack() PackedEvents {
	if e.Revision == 0 {
		return ""
	}
	packed := wire.AppendUint(nil, e.Revision, uint64(e.Notify), uint64(e.NotifySince))
	for _, f := range e.Feeds {
		var only uint64
		if f.OnlyExpired {
			only = 1
		}
		packed = wire.AppendUint(wire.AppendBytes(packed, f.Name), f.ID, only, uint64(f.Shards), uint64(f.MaxBytes), uint64(f.Since), uint64(len(f.Patterns)))
		for _, pattern := range f.Patterns {
			packed = wire.AppendBytes(packed, pattern)
		}
	}
	return PackedEvents(packed)
}

// Unpack reads what Pack wrote.
func (p PackedEvents) Unpack() (*Events, error) {
	if p == "" {
		return new(Events), nil
	}
	in := wire.NewReader([]byte(p))
	e := &Events{Revision: in.Uint(), Notify: Notify(in.Uint()), NotifySince: int64(in.Uint())}
	for in.Len() > 0 {
		f := Feed{Name: string(in.Bytes()), ID: in.Uint(), OnlyExpired: in.Uint() == 1, Shards: int(in.Uint()), MaxBytes: int64(in.Uint()), Since: int64(in.Uint())}
		for range in.Count() {
			f.Patterns = append(f.Patterns, string(in.Bytes()))
		}
		e.Feeds = append(e.Feeds, f)
	}
	return e, in.Err()
}

// Notify is the setting notify-keyspace-events.
type Notify uint8

// These are two classes of events and two kinds of channel, in the order of notifyLetters.
const (
	NotifyGeneric Notify = 1 << iota
	NotifyExpired
	NotifyKeyspace
	NotifyKeyevent

	notifyLetters = "gxKE"
)

// otherClasses are those that Valkey has and Tallow lacks.
var otherClasses = map[rune]string{
	'$': "string", 'l': "list", 's': "set", 'h': "hash", 'z': "sorted set", 't': "stream", 'e': "evicted",
	'm': "key miss", 'n': "new key", 'd': "module", 'A': "all",
}

// ParseNotify reads the setting as Valkey spells it.
func ParseNotify(text string) (n Notify, err error) {
	for _, letter := range text {
		if class := otherClasses[letter]; class != "" {
			return 0, fmt.Errorf("event class '%c' (%s) is not supported; use 'gxKE', or a feed", letter, class)
		}
		i := strings.IndexRune(notifyLetters, letter)
		if i < 0 {
			return 0, errors.New("Invalid event class character. Use 'gxKE'.") //nolint:revive,staticcheck // as Valkey words it
		}
		n |= 1 << i
	}
	return n, nil
}

func (n Notify) String() string {
	var letters []byte
	for i := range notifyLetters {
		if n&(1<<i) != 0 {
			letters = append(letters, notifyLetters[i])
		}
	}
	return string(letters)
}

// Tells reports whether a class is on, and has a channel.
func (n Notify) Tells(class Notify) bool {
	return n&class != 0 && n&(NotifyKeyspace|NotifyKeyevent) != 0
}
