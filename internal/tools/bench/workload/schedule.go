package workload

import (
	"errors"
	"fmt"
)

// Mix names a blend of operations.
type Mix string

// The mixes. Scores is score updates alone, for measuring pipelined throughput.
// Screens has the operations of Event, but a player's rank, the page around it and a top page are asked for together.
const (
	Finale  Mix = "finale"
	Event   Mix = "event"
	Screens Mix = "screens"
	Game    Mix = "game"
	Scores  Mix = "scores"
)

// mixTotal is what the shares of every mix add up to.
const mixTotal = 300

// shares gives each kind's operations out of mixTotal. At 600,000 operations a
// second, Game puts the same load on the board as Finale does at 30,000.
var shares = map[Mix][Kinds]int{
	Finale:  {ScoreUpdate: 200, RankRead: 50, PageRead: 50},
	Event:   eventShares,
	Screens: eventShares,
	Scores:  {ScoreUpdate: mixTotal},
	Game: {
		ScoreUpdate: 10, ProfileUpdate: 40, WalletUpdate: 15, FriendAdd: 10, HistoryPush: 15,
		RankRead: 3, PageRead: 2, ProfileRead: 100, WalletRead: 25, FriendsRead: 40, HistoryRead: 40,
	},
}

var eventShares = [Kinds]int{ScoreUpdate: 75, RankRead: 75, PageRead: 75, AroundRead: 75}

const (
	meanMatchSize   = 10 // score updates at the end of a match
	matchSizeSpread = 2  // either way
	maxAmount       = 50 // of points, experience or coins in one update
	topPages        = 10 // where most page reads go
	// scatter is a prime above every ID, so multiplying by it permutes the
	// members, and the busy ones are not neighbours in the server's memory.
	scatter = 2654435761
)

// Schedule fixes every operation of a run over all its shards.
type Schedule struct {
	Mix  Mix    `json:"mix"`
	Seed uint64 `json:"seed"`
	// Rate is in operations a second, cold logins not included.
	Rate int `json:"rate"`
	// ActivePlayers is how many players the mix touches. Zero means all.
	ActivePlayers int `json:"active_players"`
	// ColdLogins is how many of the other players log in each second.
	ColdLogins int `json:"cold_logins"`
	// Slice, if set, keeps only one in so many of the reads that Rate stands for. That is the load on one of so many
	// edges, and on the board itself.
	Slice int `json:"slice,omitempty"`
	// NoAround is for a store without ZREVAROUND. The page around a member is then read by a rank, as if that were known already.
	NoAround bool `json:"no_around,omitempty"`
}

// Validate reports why the schedule cannot run on the dataset.
func (s Schedule) Validate(data Dataset) error {
	_, known := shares[s.Mix]
	switch {
	case !known:
		return fmt.Errorf("unknown workload %q", s.Mix)
	case s.Rate < 1 || s.ColdLogins < 0:
		return errors.New("the rate must be positive, and cold logins not negative")
	case s.Slice < 0 || s.Slice > 0 && s.Mix == Game:
		return errors.New("a slice needs a positive number of edges, and a workload that reads only the board")
	case s.ActivePlayers < 0 || s.ActivePlayers > data.Players:
		return fmt.Errorf("active players must be from 0 to the %d that are loaded", data.Players)
	case s.Mix == Game && data.Players == 0:
		return errors.New("the game workload needs players, and none are loaded")
	case s.ColdLogins > 0 && s.active(data) == data.Players:
		return errors.New("cold logins need fewer active players than are loaded")
	}
	return nil
}

func (s Schedule) active(data Dataset) int {
	if s.ActivePlayers == 0 {
		return data.Players
	}
	return s.ActivePlayers
}

// burstWeights gives the bursts a second that start with each kind, times
// mixTotal*meanMatchSize to keep them whole.
func (s Schedule) burstWeights() (weights [Kinds]int, total int) {
	for kind, share := range shares[s.Mix] {
		weights[kind] = s.Rate * share * meanMatchSize
		if s.Slice > 0 && !Kind(kind).IsWrite() {
			weights[kind] /= s.Slice
		}
	}
	weights[ScoreUpdate] /= meanMatchSize
	if s.Mix == Screens {
		weights[PageRead], weights[AroundRead] = 0, 0
	}
	weights[ColdProfileRead] = s.ColdLogins * mixTotal * meanMatchSize
	for _, weight := range weights {
		total += weight
	}
	return weights, total
}

// BurstsPerSecond is the rate at which bursts must be sent to meet Rate.
func (s Schedule) BurstsPerSecond() float64 {
	_, total := s.burstWeights()
	return float64(total) / (mixTotal * meanMatchSize)
}

// Stream is an endless sequence of bursts. A burst is what one game server
// sends at one moment: a match's score updates, the reads of a login or a screen, or one
// other operation. Each lane of each shard of a run has its own stream.
type Stream struct {
	data     Dataset
	schedule Schedule
	active   int
	weights  [Kinds]int
	total    int
	onlyTop  bool
	random   random
	burst    []Operation
}

// NewStream starts the stream of one lane. The schedule must be valid.
func NewStream(data Dataset, schedule Schedule, shard, lane int) *Stream {
	stream := &Stream{
		data:     data,
		schedule: schedule,
		active:   schedule.active(data),
		onlyTop:  shares[schedule.Mix][AroundRead] > 0,
		random:   random(Hash(schedule.Seed, uint64(shard), uint64(lane))),
	}
	stream.weights, stream.total = schedule.burstWeights()
	return stream
}

// Next returns the next burst, which is valid until the following call.
func (s *Stream) Next() []Operation {
	s.burst = s.burst[:0]
	switch kind := s.drawKind(); kind {
	case ScoreUpdate:
		for range meanMatchSize - matchSizeSpread + s.random.below(2*matchSizeSpread+1) {
			s.add(kind, s.drawMember(), s.drawValue(kind))
		}
	case RankRead:
		s.add(kind, s.drawMember(), 0)
		if s.schedule.Mix == Screens {
			s.addAround(func() ID { return s.burst[0].Subject })
			s.add(PageRead, s.drawPageStart(), 0)
		}
	case PageRead:
		s.add(kind, s.drawPageStart(), 0)
	case AroundRead:
		s.addAround(s.drawMember)
	case ColdProfileRead:
		player := ID(s.active + s.random.below(s.data.Players-s.active))
		s.add(ColdProfileRead, player, 0)
		s.add(ColdFriendsRead, player, 0)
		s.add(ColdHistoryRead, player, 0)
	default:
		s.add(kind, ID(s.random.zipf(s.active)), s.drawValue(kind))
	}
	return s.burst
}

func (s *Stream) add(kind Kind, subject ID, value uint64) {
	s.burst = append(s.burst, Operation{Kind: kind, Subject: subject, Value: value})
}

func (s *Stream) addAround(member func() ID) {
	if s.schedule.NoAround {
		s.add(PageRead, ID(s.random.below(s.data.Members-PageSize+1)), 0)
	} else {
		s.add(AroundRead, member(), 0)
	}
}

func (s *Stream) drawKind() Kind {
	kind := Kind(0)
	for drawn := s.random.below(s.total); drawn >= s.weights[kind]; kind++ {
		drawn -= s.weights[kind]
	}
	return kind
}

// drawMember picks a regular half of the time and anyone at all otherwise.
func (s *Stream) drawMember() ID {
	if s.random.below(2) == 0 {
		return ID(s.random.below(s.data.Members))
	}
	return ID(uint64(s.random.zipf(s.data.Members)) * scatter % uint64(s.data.Members))
}

// drawPageStart picks one of the top pages three times in four, or always if the mix has pages around members too.
func (s *Stream) drawPageStart() ID {
	pages := s.data.Members / PageSize
	if s.onlyTop || s.random.below(4) != 0 {
		pages = min(pages, topPages)
	}
	return ID(s.random.below(pages) * PageSize)
}

func (s *Stream) drawValue(kind Kind) uint64 {
	switch kind {
	case ScoreUpdate, ProfileUpdate, WalletUpdate:
		return uint64(1 + s.random.below(maxAmount))
	case FriendAdd:
		return uint64(s.random.below(FriendChoices))
	case HistoryPush:
		return s.random.next() | 1<<63 // above the tags of loaded matches
	default:
		return 0
	}
}
