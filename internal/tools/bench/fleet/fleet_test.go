package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const hangUp = ""

// A store is any number of addresses, which answer by a script and keep a record.
type store struct {
	mutex sync.Mutex
	// answer returns the reply in wire form, or hangUp.
	answer func(address, name string) string
	heard  []string
}

func (s *store) dial(_ context.Context, _, address string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer func() { _ = far.Close() }()
		for requests := resp.NewReaderSize(far, 4096); ; {
			raw, err := requests.ReadRaw()
			if err != nil {
				return
			}
			request, _ := resp.ParseValue(raw)
			reply := s.hear(address, request.Elements[0].Text())
			if _, err := far.Write([]byte(reply)); err != nil || reply == hangUp {
				return
			}
		}
	}()
	return near, nil
}

func (s *store) hear(address, name string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heard = append(s.heard, name+"@"+address)
	return s.answer(address, name)
}

func (s *store) expect(t *testing.T, heard string) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if got := strings.Join(s.heard, " "); got != heard {
		t.Errorf("the store heard %s, not %s", got, heard)
	}
}

// inTurn answers with each reply once.
func inTurn(replies ...string) *store {
	return &store{answer: func(string, string) string {
		reply := replies[0]
		replies = replies[1:]
		return reply
	}}
}

// slots is a reply to CLUSTER SLOTS that gives slot 0 to one host, and the rest to another.
func slots(first, rest string) string {
	const form = "*3\r\n:%d\r\n:%d\r\n*2\r\n$1\r\n%s\r\n:1\r\n"
	return "*2\r\n" + fmt.Sprintf(form, 0, 0, first) + fmt.Sprintf(form, 1, clustermap.SlotCount-1, rest)
}

func (s *store) start(t *testing.T, options Options) *Fleet {
	options.Seeds, options.Dial, options.Timeout = []string{"s:1"}, s.dial, time.Minute
	f, err := Start(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func do(c *Client, slot clustermap.Slot, effect Effect) (reply string, err error) {
	done := make(chan struct{})
	c.fleet.Post(func() {
		c.Send(Request{Slot: slot, Wire: resp.AppendCommand(nil, "X"), Effect: effect, Done: func(got client.Reply, failure error) {
			reply, err = string(got), failure
			close(done)
		}})
	})
	<-done
	return reply, err
}

func TestEachClientKeepsItsOwnRoutes(t *testing.T) {
	s := inTurn(slots("a", "b"), "-MOVED 0 e:1\r\n", ":1\r\n", slots("a", "b"), ":2\r\n", ":3\r\n", slots("f", "b"), ":4\r\n")
	f := s.start(t, Options{})
	first := f.NewClient()
	for i, c := range []*Client{first, f.NewClient(), first, f.NewClient()} {
		if reply, err := do(c, 0, PlainWrite); reply != fmt.Sprintf(":%d\r\n", i+1) {
			t.Errorf("request %d gives %q and %v", i, reply, err)
		}
	}
	s.expect(t, "CLUSTER@s:1 X@a:1 X@e:1 CLUSTER@s:1 X@a:1 X@e:1 CLUSTER@s:1 X@f:1")
}

func TestManyRedirectsReloadTheRoutes(t *testing.T) {
	loads := 0
	s := &store{answer: func(address, name string) string {
		switch {
		case name == "CLUSTER":
			loads++
			return slots("a", "a")
		case address == "a:1":
			return "-MOVED 0 b:1\r\n"
		}
		return fmt.Sprintf(":%d\r\n", loads)
	}}
	c := s.start(t, Options{}).NewClient()
	for slot := clustermap.Slot(0); ; slot = (slot + 1) % clustermap.SlotCount {
		if reply, err := do(c, slot, Read); err != nil || reply != ":1\r\n" && slot < reloadAfter-1 {
			t.Fatalf("slot %d gives %q and %v", slot, reply, err)
		} else if reply != ":1\r\n" {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAWriteInDoubtIsSentAgainOnlyWithAnID(t *testing.T) {
	for _, doubt := range []string{hangUp, "-UNKNOWN outcome\r\n"} {
		for _, effect := range []Effect{Read, WriteWithID, PlainWrite} {
			c := inTurn(slots("a", "b"), doubt, ":1\r\n").start(t, Options{}).NewClient()
			reply, err := do(c, 0, effect)
			if isPlain := effect == PlainWrite; errors.Is(err, client.ErrUnknown) != isPlain || (reply == ":1\r\n") == isPlain {
				t.Errorf("effect %d after %q gives %q and %v", effect, doubt, reply, err)
			}
		}
	}
}

func TestOverloadGetsFewAttempts(t *testing.T) {
	refusals := slices.Repeat([]string{"-" + string(command.ErrOverloaded) + "\r\n"}, FewAttempts)
	for _, test := range []struct {
		first   []string
		patient bool
		want    error
	}{{nil, false, client.ErrOverloaded}, {[]string{hangUp}, false, client.ErrUnknown}, {nil, true, nil}} {
		s := inTurn(slices.Concat(test.first, refusals, []string{":1\r\n"})...)
		if _, err := do(s.start(t, Options{Gateways: []string{"g:1"}, Patient: test.patient}).NewClient(), 0, WriteWithID); !errors.Is(err, test.want) {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}

func TestClientsSpreadOverGatewaysAndLeaveOneThatFails(t *testing.T) {
	s := inTurn(":1\r\n", hangUp, ":2\r\n", ":3\r\n")
	f := s.start(t, Options{Gateways: []string{"g:1", "h:1"}})
	first, second := f.NewClient(), f.NewClient()
	for _, c := range []*Client{first, second, second} {
		if _, err := do(c, 0, Read); err != nil {
			t.Error(err)
		}
	}
	s.expect(t, "X@g:1 X@h:1 X@g:1 X@g:1")
}

func TestAWriteWaitsForWhatFollowsIt(t *testing.T) {
	s := inTurn(":1\r\n", ":2\r\n", "+OK\r\n", ":3\r\n", "-ERR no replica\r\n")
	c := s.start(t, Options{Gateways: []string{"g:1"}, AfterWrites: resp.AppendCommand(nil, "WAIT")}).NewClient()
	read, _ := do(c, 0, Read)
	written, _ := do(c, 0, PlainWrite)
	if _, err := do(c, 0, PlainWrite); read != ":1\r\n" || written != ":2\r\n" || !errors.Is(err, client.ErrUnknown) {
		t.Errorf("got %q, %q and %v", read, written, err)
	}
	s.expect(t, "X@g:1 X@g:1 WAIT@g:1 X@g:1 WAIT@g:1")
}
