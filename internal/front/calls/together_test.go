package calls

import (
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestOnlySlowRepliesOfACopyShareAPacket(t *testing.T) {
	const never = -1
	for name, test := range map[string]struct {
		way pipeline.Way
		// These are in milliseconds. Each call is sent and answered at its times.
		sent, answered []int
		refused        bool
		// want has the time and the replies of each packet.
		want string
		naps bool
	}{
		"prompt":             {way: toCopy, sent: []int{0, 1}, answered: []int{8, 9}, want: "8ms :1, 9ms :2"},
		"slow":               {way: toCopy, sent: []int{0, 3, 9}, answered: []int{28, 31, 37}, want: "37ms :1 :2 :3", naps: true},
		"far apart":          {way: toCopy, sent: []int{0, 3, 10}, answered: []int{28, 31, 38}, want: "31ms :1 :2, 38ms :3", naps: true},
		"before a stall":     {way: toCopy, sent: []int{0, 1}, answered: []int{28, never}, want: "38ms :1", naps: true},
		"between two stalls": {way: toCopy, sent: []int{0, 1}, answered: []int{900, never}, want: "925ms :1", naps: true},
		"a refusal":          {way: toCopy, sent: []int{0, 1}, answered: []int{28, never}, refused: true, want: "28ms -TRYAGAIN", naps: true},
		"of a partition":     {way: toPartition, sent: []int{0, 1}, answered: []int{28, 29}, want: "28ms :1, 29ms :2"},
	} {
		l := newTestLoop()
		c, began := l.connect(), l.clock
		var got []string
		for now := range 1000 {
			l.clock = began + time.Duration(now)*time.Millisecond
			l.BeginInput()
			for i := range test.sent {
				switch {
				case test.sent[i] == now:
					c.read(test.way)
				case test.answered[i] == now && test.refused:
					c.underWay[0].Finish(resp.AppendError(nil, string(command.ErrOverloaded)))
				case test.answered[i] == now:
					c.answer()
				}
			}
			if l.Turn(); len(c.packets) > 0 {
				replies, _, _ := strings.Cut(strings.Join(c.packets, "|"), " ")
				got, c.packets = append(got, (l.clock-began).String()+" "+strings.Join(strings.Fields(replies), " ")), nil
			}
		}
		if got := strings.Join(got, ", "); got != test.want || l.naps != test.naps {
			t.Errorf("%s: the packets are %q, want %q; naps are allowed: %v", name, got, test.want, l.naps)
		}
	}
}

// A socket that spares them may not get its client's next request, so that must end without one.
func TestAcksAreSparedOnlyWhileACallIsAtACopy(t *testing.T) {
	for _, way := range []pipeline.Way{toCopy, toPartition} {
		l := newTestLoop()
		c := l.connect()
		c.read(way)
		if l.Turn(); c.sparesAcks != (way == toCopy) {
			t.Errorf("with a call on way %d, they are spared: %v", way, c.sparesAcks)
		}
		c.isFull = true
		if c.Advance(); c.sparesAcks {
			t.Error("they are spared while the client does not read")
		}
		c.isFull = false
		c.Advance()
		c.answer()
		if l.Turn(); c.sparesAcks {
			t.Error("they are spared with nothing under way")
		}
	}
}
