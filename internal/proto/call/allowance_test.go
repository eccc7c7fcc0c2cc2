package call

import (
	"testing"

	"lanternfall.example/tallow/internal/base/budget"
)

type endlessStream struct{}

func (endlessStream) Load(done func()) { done() }

func (endlessStream) Next(dst []byte) ([]byte, bool, error) { return dst, true, nil }
func (endlessStream) Close()                                {}

func TestAConnectionOpensFewStreamsAndItsNextReplyAlwaysHasRoom(t *testing.T) {
	a, woken := &Allowance{Budget: budget.New(1 << 20), Limit: 1 << 20}, 0
	request := func(number uint64) *Request { return &Request{Allowance: a, Turn: Turn{Number: number}} }
	wake := func() { woken++ }
	a.Awaited.Store(1)
	var open *Request
	for number := range uint64(maxStreams) {
		open = request(number + 2)
		open.Reply.More = endlessStream{}
		open.ChargeReply()
	}
	later := request(9)
	if later.HasReplyMemory(wake) || !request(1).HasReplyMemory(wake) {
		t.Fatal("only the request whose reply is sent next should have room")
	}
	open.DiscardReply()
	if a.TakeWanted() {
		a.Wake()
	}
	if woken != 1 || !later.HasReplyMemory(wake) {
		t.Errorf("after a stream was closed the waiting request was woken %d times", woken)
	}
}

func TestReplyThatWentOnWithoutRoomStopsNoOtherPop(t *testing.T) {
	const long = 100 << 20
	buffers := budget.New(1 << 20)
	buffers.Add(1 << 20)
	request := func() *Request { return &Request{Allowance: &Allowance{Budget: buffers}, Turn: Turn{Number: 1}} }
	urged, underestimated := request(), request()
	urged.Urgent.Store(true)
	if !urged.ReserveReply(long) {
		t.Fatal("the urged pop waits for room")
	}
	defer urged.Reply.NoteSpill(long)()
	if !underestimated.ReserveReply(10) {
		t.Fatal("a small pop waits for the reader of the urged one")
	}
	defer underestimated.Reply.NoteSpill(long)()
	if request().ReserveReply(10) {
		t.Error("a pop starts although estimates have been far too low")
	}
}
