package ledger

import (
	"errors"
	"fmt"

	"lanternfall.example/tallow/client"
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

// decodePage appends to empty the standings of a page, which must be in order.
func decodePage(empty []standing, data workload.Dataset, reply client.Reply, length int) ([]standing, error) {
	if reply.Len() != 2*length {
		return nil, fmt.Errorf("%d names and scores, not %d", reply.Len(), 2*length)
	}
	return appendRows(empty, data, reply)
}

// appendRows decodes names and scores in turn, which must go on in order from those in page.
func appendRows(page []standing, data workload.Dataset, reply client.Reply) ([]standing, error) {
	var next standing
	for i, element := range reply.All() {
		var err error
		if i%2 == 0 {
			if next.member, err = decodeName(element); err != nil || int(next.member) >= data.Members {
				return nil, fmt.Errorf("%v is no member", element)
			}
			continue
		}
		if next.score, err = element.Int(); err != nil {
			return nil, err
		}
		if len(page) > 0 && !page[len(page)-1].above(next) {
			return nil, fmt.Errorf("%s is out of order", workload.Name(next.member))
		}
		page = append(page, next)
	}
	return page, nil
}

// decodeAround is decodePage for the page around a member, which must be centred on it. first is the first row's rank.
func decodeAround(empty []standing, data workload.Dataset, member workload.ID, reply client.Reply) (first int64, page []standing, err error) {
	if reply.Len() != 3 {
		return 0, nil, fmt.Errorf("%v is not two ranks and a page", reply)
	}
	var parts [3]client.Reply
	for i, part := range reply.All() {
		parts[i] = part
	}
	rank, rankErr := parts[0].Int()
	first, firstErr := parts[1].Int()
	page, err = empty, errors.Join(rankErr, firstErr)
	for _, row := range parts[2].All() {
		if err == nil {
			page, err = appendRows(page, data, row)
		}
	}
	if err != nil {
		return 0, nil, err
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
	pair, err := reply.Elements()
	if err != nil || len(pair) != 2 {
		return 0, 0, fmt.Errorf("%v is not a rank and a score", reply)
	}
	rank, rankErr := pair[0].Int()
	score, scoreErr := pair[1].Int()
	return rank, score, errors.Join(rankErr, scoreErr)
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
