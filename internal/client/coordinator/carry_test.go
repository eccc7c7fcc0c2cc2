package coordinator

import (
	"bytes"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func TestValueThatCannotBeCarriedFailsItsCommand(t *testing.T) {
	failure := resp.AppendError(nil, "ERR cannot fill")
	// Every key has one element, and no scratch key can be filled.
	replyTo := func(c call) []byte {
		switch c.Spec.Name {
		case "rpush", "sadd":
			return failure
		case "strlen", "llen":
			return resp.AppendError(nil, "WRONGTYPE")
		case "lrange", "smembers":
			return resp.AppendBulk(resp.AppendArray(nil, 1), []byte("job"))
		}
		return resp.AppendInt(nil, 1)
	}
	for _, line := range []string{"LMOVE a b LEFT LEFT", "SUNIONSTORE a b"} {
		host := new(queueHost)
		New(host, Request{Commands: []command.Command{*parse(bytes.Fields([]byte(line)))}, Bare: true}).Start()
		for ; host.sent[0].Kind == twophase.Prepare; host.sent = host.sent[1:] {
			s := host.sent[0].share
			replies := resp.AppendArray(nil, len(s.calls))
			for _, i := range s.calls {
				replies = append(replies, replyTo(s.attempt.calls[i])...)
			}
			s.attempt.takeVote(s, twophase.Answer{Outcome: twophase.Agreed, Reply: replies}, Delivery{})
		}
		a := host.sent[0].share.attempt
		if writes := slices.ContainsFunc(a.shares, (*share).isWriter); writes || !bytes.Equal(a.around()[0], failure) {
			t.Errorf("%s is decided with the reply %q, and writes: %t", line, a.around()[0], writes)
		}
	}
}
