package ledger

import (
	"fmt"
	"strconv"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// The functions here decode RESP2 replies, and reject those that no state of
// the benchmark's data could have produced.

// standing is a member with its score.
type standing struct {
	member workload.ID
	score  int64
}

// above reports whether s ranks higher than other, as ZREVRANGE orders them.
func (s standing) above(other standing) bool {
	return s.score > other.score || s.score == other.score && s.member > other.member
}

// A cursor reads a reply's items in their order on the wire. Nested iterators would frame each row of a page four times.
type cursor struct {
	rest   []byte
	failed bool // an item was not of the kind wanted
}

func (c *cursor) item(kind resp.Kind) resp.Item {
	item, _ := resp.ParseItem(c.rest)
	c.rest, c.failed = c.rest[item.Size:], c.failed || item.Kind != kind
	return item
}

func (c *cursor) array() int { return c.item(resp.Array).Children }

// text reads a name or a score.
func (c *cursor) text() []byte {
	text, size := resp.ShortBulk(c.rest)
	c.rest, c.failed = c.rest[size:], c.failed || size == 0
	return text
}

func (c *cursor) score() int64 {
	score, err := strconv.Atoi(string(c.text()))
	c.failed = c.failed || err != nil
	return int64(score)
}

// appendRow reads a name and a score, which must go on in order from those in page.
func (c *cursor) appendRow(page []standing, data workload.Dataset) ([]standing, error) {
	name := c.text()
	member, isName := workload.ParseName(name)
	next := standing{member, c.score()}
	switch {
	case c.failed:
		return nil, fmt.Errorf("row %d is not a name and a score", len(page))
	case !isName || int(member) >= data.Members:
		return nil, fmt.Errorf("%q is no member", name)
	case len(page) > 0 && !page[len(page)-1].above(next):
		return nil, fmt.Errorf("%s is out of order", name)
	}
	return append(page, next), nil
}

// decodePage appends to empty the standings of a page, which must be in order.
func decodePage(empty []standing, data workload.Dataset, reply client.Reply, length int) (page []standing, err error) {
	in := cursor{rest: reply}
	if count := in.array(); count != 2*length {
		return nil, fmt.Errorf("%d names and scores, not %d", count, 2*length)
	}
	for page = empty; length > 0 && err == nil; length-- {
		page, err = in.appendRow(page, data)
	}
	return page, err
}

// decodeAround is decodePage for the page around a member, which must be centred on it. first is the first row's rank.
func decodeAround(empty []standing, data workload.Dataset, member workload.ID, reply client.Reply) (first int64, page []standing, err error) {
	in := cursor{rest: reply}
	parts, rank, first, rows := in.array(), in.item(resp.Int).Int, in.item(resp.Int).Int, in.array()
	if in.failed || parts != 3 {
		return 0, nil, fmt.Errorf("%v is not two ranks and a page", reply)
	}
	for page = empty; rows > 0; rows-- {
		in.failed = in.array() != 2 || in.failed
		if page, err = in.appendRow(page, data); err != nil {
			return 0, nil, err
		}
	}
	end := min(rank+workload.Radius+1, int64(data.Members))
	spansRank := first == max(rank-workload.Radius, 0) && first <= rank && rank < end && int64(len(page)) == end-first
	if !spansRank || page[rank-first].member != member {
		return 0, nil, fmt.Errorf("%d rows from rank %d are not centred on it at rank %d", len(page), first, rank)
	}
	return first, page, nil
}

func decodeName(reply client.Reply) (workload.ID, error) {
	name, _ := reply.Bytes()
	id, ok := workload.ParseName(name)
	if !ok {
		return 0, fmt.Errorf("%v is no player's name", reply)
	}
	return id, nil
}

func decodeRank(reply client.Reply) (rank, score int64, err error) {
	in := cursor{rest: reply}
	parts, rank, score := in.array(), in.item(resp.Int).Int, in.score()
	if in.failed || parts != 2 {
		return 0, 0, fmt.Errorf("%v is not a rank and a score", reply)
	}
	return rank, score, nil
}

// decodeProfile returns the experience in a profile whose other fields are intact.
func decodeProfile(data workload.Dataset, player workload.ID, reply client.Reply) (experience int64, err error) {
	fixed := workload.ProfileFields(player)
	var name []byte
	seen := 0 // a bit for each fixed field, then one for the experience, then one for each statistic
	for i, element := range reply.All() {
		text, _ := element.Bytes()
		switch {
		case i%2 == 0:
			name = text
		case string(name) == workload.ExperienceField:
			experience, err = element.Int()
			seen |= 1 << len(fixed)
		default:
			for bit, field := range fixed {
				if string(name) == field.Name && string(text) == field.Value {
					seen |= 1 << bit
				}
			}
			if number, ok := data.ParseStatistic(player, name, text); ok {
				seen |= 1 << (len(fixed) + 1 + number)
			}
		}
	}
	if fields := len(fixed) + 1 + data.StatisticsOf(player); seen != 1<<fields-1 || reply.Len() != 2*fields {
		return 0, fmt.Errorf("%v is not this player's profile", reply)
	}
	return experience, err
}

// decodeFriends returns the friends that runs may add, of a set that has all the old ones.
func decodeFriends(data workload.Dataset, player workload.ID, reply client.Reply) (friends workload.FriendSet, err error) {
	var seenOld [workload.MostOldFriends]bool
	old, oldFound := data.OldFriendsOf(player), 0
	for _, element := range reply.All() {
		friend, err := decodeName(element)
		choice, isChoice := workload.FriendChoice(player, friend)
		number, isOld := workload.OldFriendNumber(player, friend)
		switch {
		case err == nil && isChoice && friends&(1<<choice) == 0:
			friends |= 1 << choice
		case err == nil && isOld && number < old && !seenOld[number]:
			seenOld[number] = true
			oldFound++
		default:
			return 0, fmt.Errorf("%v was never added, or is there twice", element)
		}
	}
	if oldFound != old {
		return 0, fmt.Errorf("has %d of its %d old friends", oldFound, old)
	}
	return friends, nil
}

// decodeHistory appends the tags of a run of intact matches.
func decodeHistory(tags []uint64, data workload.Dataset, player workload.ID, reply client.Reply) ([]uint64, error) {
	for _, element := range reply.All() {
		match, _ := element.Bytes()
		tag, ok := data.ParseMatch(player, match)
		if !ok {
			return nil, fmt.Errorf("match %d is damaged or another player's", len(tags))
		}
		tags = append(tags, tag)
	}
	return tags, nil
}

// countPushed returns how many matches lie before the loaded ones, which must
// follow in their first order.
func countPushed(loaded int, tags []uint64) (int, error) {
	pushed := 0
	for pushed < len(tags) && tags[pushed] >= uint64(loaded) {
		pushed++
	}
	for i, tag := range tags[pushed:] {
		if tag != uint64(i) {
			return 0, fmt.Errorf("match %d is out of place", pushed+i)
		}
	}
	return pushed, nil
}
