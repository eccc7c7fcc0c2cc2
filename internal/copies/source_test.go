package copies

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

// wholeMembers is the size up to which the model's set is pulled whole.
const wholeMembers = 3

// names are long, so that a few changes fill a chunk, a pull or a ring.
var names = func() (all []string) {
	for i := range 24 {
		all = append(all, strconv.Itoa(i)+strings.Repeat("x", i*i*4))
	}
	return all
}()

func digestOf(member []byte, score float64) uint64 {
	return (xxhash.Sum64(member) | 1) * uint64(4*score+1e6)
}

// An entry is one commit of the model's key. A score of 0 is a removal.
type entry struct {
	version changes.Version
	// replaces says that the key gets another value, which has just these members.
	replaces bool
	scores   map[string]float64
}

// A source is the model of a partition with one key. Each of its steps takes effect at once.
type source struct {
	random  *rand.Rand
	log     []entry
	members map[string]float64
	last    changes.Version // given out
	ring    changes.Ring
	// timeline has the digest of each state that the key has had, in the order of real time. A forced recovery adds an old one.
	timeline []uint64
	isLocked bool
}

func (s *source) version() changes.Version {
	if len(s.members) == 0 {
		return 0
	}
	return s.log[len(s.log)-1].version
}

func (s *source) write(replaces bool, count int) {
	s.last += 1 + s.random.Uint64N(3)
	e := entry{s.last, replaces || len(s.members) == 0, map[string]float64{}}
	for range count {
		e.scores[names[s.random.IntN(len(names))]] = float64(max(s.random.IntN(4000)-600, 0)) / 4
	}
	s.log = append(s.log, e)
	s.apply(e)
	s.noteState()
}

func (s *source) apply(e entry) {
	if e.replaces {
		s.members = map[string]float64{}
	}
	var list changes.List
	for _, name := range slices.Sorted(maps.Keys(e.scores)) {
		if s.members[name] = e.scores[name]; e.scores[name] != 0 {
			list = list.WithScore([]byte(name), e.scores[name])
		} else {
			delete(s.members, name)
			list = list.WithRemoval([]byte(name))
		}
	}
	if s.ring.Add(list, e.version); e.replaces {
		s.ring.Restart(e.version)
	}
}

func (s *source) noteState() {
	var digest uint64
	for name, score := range s.members {
		digest += digestOf([]byte(name), score)
	}
	s.timeline = append(s.timeline, digest)
}

// changePrimary is a failover or a move, to a replica whose ring has another age and size. A forced recovery also loses entries.
func (s *source) changePrimary(lost int) {
	s.log, s.members = s.log[:max(len(s.log)-lost, 0)], nil
	s.ring = changes.Ring{Limit: 16 << (10 + s.random.IntN(7))}
	ringBegan := len(s.log) - s.random.IntN(300)
	for i, e := range s.log {
		if s.apply(e); i == ringBegan {
			s.ring.Restart(e.version)
		}
	}
	s.noteState()
}

func (s *source) pull(cursor changes.Cursor) changes.Pull {
	present := changes.State{Version: s.version(), Members: int64(len(s.members)), Level: 1}
	for name := range s.members {
		present.NameBytes += int64(len(name))
	}
	if len(s.members) > wholeMembers {
		return s.ring.Pull(nil, cursor, present)
	}
	return changes.Pull{Kind: changes.Whole, From: cursor.Version, Latest: present.Version, State: present, List: s.page(changes.PageRequest{Count: wholeMembers, Step: 1}).List}
}

// shorten cuts each page short at a few members, and samples more of them than it is asked to.
func (s *source) shorten(asked changes.PageRequest) changes.PageRequest {
	asked.Count, asked.Step = min(asked.Count, 3+s.random.IntN(12)), min(asked.Step, 7)
	return asked
}

func (s *source) page(asked changes.PageRequest) changes.Page {
	set := zset.NewSortedSet()
	for _, name := range names {
		if score, found := s.members[name]; found {
			set.Set([]byte(name), score)
		}
	}
	page, err := changes.PageOf(set, nil, s.shorten(asked))
	if err != nil {
		panic(err)
	}
	page.Version = s.version()
	return page
}
