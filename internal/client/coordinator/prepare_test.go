package coordinator

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A hastyHost makes no pauses.
type hastyHost struct{ queueHost }

func (*hastyHost) After(_ time.Duration, run func()) { run() }

// decideBlock answers a block's Prepares, and returns the attempt that goes on to its decision. amend is given a vote in favour.
func decideBlock(amend func(*share, *twophase.Answer), lines ...string) *attempt {
	var request Request
	for _, line := range lines {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	host := new(hastyHost)
	New(host, request).Start()
	for ; ; host.sent = host.sent[1:] {
		switch s := host.sent[0].share; host.sent[0].Kind {
		case twophase.Decide:
			return s.attempt
		case twophase.Prepare:
			vote := twophase.Answer{Outcome: twophase.Agreed, Reply: resp.AppendArray(nil, len(s.calls))}
			for range s.calls {
				vote.Reply = resp.AppendInt(vote.Reply, 0)
			}
			amend(s, &vote)
			s.attempt.takeVote(s, vote, Delivery{})
		default:
		}
	}
}

func TestAttemptStartsAgainIfItsVotesGainATime(t *testing.T) {
	var first *attempt
	decided := decideBlock(func(s *share, vote *twophase.Answer) {
		if first == nil {
			first = s.attempt
		}
		if s.attempt != first || s.rounds > 1 {
			vote.Span.From = 100
		}
	}, "XADD a * f v", "MSETNX {a}x 1 b 1")
	if decided == first {
		t.Error("the attempt has acted on replies from before it had a time")
	}
}

func TestPivotWithManyUndeclaredKeysIsLeftUnlocked(t *testing.T) {
	var lacked int
	decided := decideBlock(func(s *share, vote *twophase.Answer) {
		vote.Span.From = 100
		switch a := s.attempt; {
		case s == a.pivot():
			lacked++
			vote.Outcome, vote.Reply = twophase.LacksKey, fmt.Append(nil, "{a}", lacked)
		case a.mistimed == 0 && s.rounds > 1:
			vote.Span = twophase.Span{From: 102, Until: 101}
		}
	}, "EVAL script 1 a", "MSETNX b 1 c 1")
	if lacked == 0 || lacked > 10 || !decided.pivot().isDeferred {
		t.Errorf("after %d rounds for its keys, the pivot is unlocked: %t", lacked, decided.pivot().isDeferred)
	}
}

// The trial of an open share may find a key absent that an earlier share then fills, and no limit can refuse its Finish.
func TestShareThatBuildsFromStoredDataVotes(t *testing.T) {
	for line, isOpen := range map[string]bool{
		"INCR a": true, "SMEMBERS a": true, "RENAME {p}a {p}b": true,
		"SRANDMEMBER a -4000000000000000000": false, "HRANDFIELD a -1000000000": false, "ZRANDMEMBER a -1000000000": false,
		"LCS {p}a {p}b": false, "BITOP OR {p}a {p}b": false, "SUNION {p}a {p}b": false, "ZINTER 2 {p}a {p}b": false,
		"SUNIONSTORE {p}a {p}b": false, "GEOSEARCHSTORE {p}a {p}b FROMLONLAT 0 0 BYRADIUS 1 km": false, "HEXPIRIES a": false,
		"SETBIT a 1 1; SETBIT b 1 1; SETBIT c 1 1; SETBIT d 1 1; SETBIT e 1 1":                           true,
		"SETBIT {p}a 1 1; SETBIT {p}b 1 1; SETRANGE {p}c 1 x; BITFIELD {p}d SET u8 0 1":                  true,
		"SETBIT {p}a 1 1; SETBIT {p}b 1 1; SETRANGE {p}c 1 x; BITFIELD {p}d SET u8 0 1; SETBIT {p}e 1 1": false,
	} {
		var request Request
		for text := range strings.SplitSeq("ZINCRBY board 1 m;"+line, ";") {
			request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(text))))
		}
		host := new(stillHost)
		New(host, request).Start()
		if got := host.sent[0].share.attempt.isOpen; got != isOpen {
			t.Errorf("%s: its share is open: %t", line, got)
		}
	}
}

func startMatch(boards *Boards, share string) *hastyHost {
	request := Request{Boards: boards}
	for text := range strings.SplitSeq("ZINCRBY board 1 m;"+share, ";") {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(text))))
	}
	host := new(hastyHost)
	New(host, request).Start()
	return host
}

// latestAttempt returns the one that has sent the last message.
func (h *hastyHost) latestAttempt() *attempt { return h.sent[len(h.sent)-1].share.attempt }

func TestBlockWithLongRepliesStaysOpenOnlyToHoldAHotBoard(t *testing.T) {
	for _, isHot := range []bool{false, true} {
		boards := new(Boards)
		if isHot {
			boards.note([]byte("board"), heatOf(200_000), new(hastyHost).Now())
			boards.note([]byte("week"), heatOf(100_000), new(hastyHost).Now())
		}
		host := startMatch(boards, "ZINCRBY week 1 m; GET {week}profile")
		s := host.sent[0].share
		s.attempt.takeVote(s, twophase.Answer{Outcome: twophase.Opened, Reply: make([]byte, longestOpenReplies+1)}, Delivery{})
		if isOpen := host.latestAttempt().isOpen; isOpen != isHot {
			t.Errorf("its second board is hot: %t, and it stays open: %t", isHot, isOpen)
		}
	}
}

func TestBlockVotesIfAnOldPartitionCannotOpenIt(t *testing.T) {
	host := startMatch(nil, "LREM invites 0 bo")
	first := host.latestAttempt()
	host.sent[0].Receive(Delivery{Err: command.ErrBadStep})
	if next := host.latestAttempt(); !first.isOpen || next == first || next.isOpen {
		t.Errorf("the first attempt is open: %t, another follows: %t, and that is open: %t", first.isOpen, next != first, next.isOpen)
	}
}
