package command

import (
	"slices"
	"strconv"
)

// A page is a read of a few members of a sorted set, so that its arguments alone bound its reply.

// MostPageMembers of the longest kind are within the lowest limits on what a read may build.
const MostPageMembers = 64

// MostPageBytes bounds the reply of a page. It is zero for any other command.
func (c *Command) MostPageBytes() int {
	const scoreAndFramingBytes = 128
	if !c.Spec.Is(ReturnsPage) || c.RequestID != nil {
		return 0
	}
	if members := c.mostMembers(); 0 < members && members <= MostPageMembers {
		return int(members) * (MaxMemberBytes + scoreAndFramingBytes)
	}
	return 0
}

// mostMembers is positive only if the arguments bound the members that the command returns.
func (c *Command) mostMembers() int64 {
	switch c.Spec.Selects {
	case RankRange:
		first, isFirst := parseRank(c.Args[2])
		last, isLast := parseRank(c.Args[3])
		fromOneEnd := (first < 0) == (last < 0)
		if isFirst && isLast && fromOneEnd && goesByRank(c.Args[4:]) {
			return last - first + 1
		}
	case FoundElements:
		if radius, isRadius := parseRank(c.Args[3]); isRadius {
			return 2*radius + 1
		}
	default:
	}
	return 0
}

// parseRank takes no number so large that sums of a few could overflow.
func parseRank(arg []byte) (int64, bool) {
	const mostDigits = 12
	if len(arg) > mostDigits {
		return 0, false
	}
	rank, err := strconv.ParseInt(string(arg), 10, 64)
	return rank, err == nil
}

func goesByRank(options [][]byte) bool {
	isOther := func(option []byte) bool { return !IsWord(option, "withscores") && !IsWord(option, "rev") }
	return len(options) <= 2 && !slices.ContainsFunc(options, isOther)
}
