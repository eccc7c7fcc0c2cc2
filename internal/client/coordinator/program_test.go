package coordinator

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A queueHost keeps messages for the test to answer.
type queueHost struct {
	Host
	sent   []*Message
	result Result
}

func (*queueHost) Now() time.Time                          { return time.UnixMilli(1799145600000) }
func (*queueHost) NewID(clustermap.Slot) []byte            { return []byte("1799145600000-attempt") }
func (*queueHost) Era(clustermap.Slot) int64               { return 0 }
func (*queueHost) WhenServing(_ []byte, ready func(error)) { ready(nil) }
func (*queueHost) Forget(_, _ []byte)                      {}
func (h *queueHost) Send(m *Message)                       { h.sent = append(h.sent, m) }
func (h *queueHost) Answer(result Result)                  { h.result = result }

func TestAHotBoardsRefusalNamesACureThatWorks(t *testing.T) {
	const reorder, split = "put the board first", "commands of one slot each"
	for block, cure := range map[string]string{
		"ZINCRBY board 1 m; DEL {board}tmp other":                split,
		"ONCE 1799145600000-a INCR p; ZUNIONSTORE other 1 board": split,
	} {
		var request Request
		for line := range strings.SplitSeq(block, ";") {
			request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
		}
		host := new(queueHost)
		New(host, request).Start()
		for len(host.sent) > 0 {
			m := host.sent[0]
			host.sent = host.sent[1:]
			vote := twophase.Answer{Outcome: twophase.Agreed}
			if m.Slot == clustermap.SlotOf([]byte("board")) {
				vote = twophase.Answer{Outcome: twophase.Hot, Reply: []byte("-ERR " + reorder + "\r\n")}
			}
			switch m.Kind {
			case twophase.Prepare:
				m.share.attempt.takeVote(m.share, vote, Delivery{})
			case twophase.GiveUp:
				m.share.attempt.takeWord(m, twophase.Answer{Outcome: twophase.Ended}, Delivery{})
			default:
			}
		}
		if !bytes.Contains(host.result.Reply, []byte(cure)) {
			t.Errorf("%s: got %q (%v), want the cure %q", block, host.result.Reply, host.result.Err, cure)
		}
	}
}

func TestScriptOfEndlessRoundsEndsAtTheirLimit(t *testing.T) {
	rounds, host := 0, new(queueHost)
	endless := func(_ *command.Command, _ uint64, call func(*command.Command) []byte) ([]byte, error) {
		for ; rounds <= twophase.MaxRounds; rounds++ {
			call(parse(bytes.Fields([]byte("INCR bob"))))
		}
		return resp.AppendOK(nil), nil
	}
	New(host, Request{Commands: []command.Command{*parse(bytes.Fields([]byte("EVAL script 2 alice bob")))}, Bare: true, Interpreter: endless}).Start()
	for ; len(host.sent) > 0; host.sent = host.sent[1:] {
		switch m := host.sent[0]; m.Kind {
		case twophase.Prepare:
			vote := twophase.Answer{Outcome: twophase.Agreed, Reply: resp.AppendArray(nil, len(m.share.calls))}
			for range m.share.calls {
				vote.Reply = resp.AppendInt(vote.Reply, 0)
			}
			m.share.attempt.takeVote(m.share, vote, Delivery{})
		case twophase.GiveUp:
			m.share.attempt.takeWord(m, twophase.Answer{Outcome: twophase.Ended}, Delivery{})
		case twophase.Decide:
			t.Fatal("the script came to its decision")
		default:
		}
	}
	if rounds != 256 || !bytes.Contains(host.result.Reply, []byte("CROSSSLOT a script or block may take 256 rounds")) {
		t.Errorf("after %d rounds it got %q (%v)", rounds, host.result.Reply, host.result.Err)
	}
}
