package driver

import (
	"strconv"
	"testing"
	"time"
)

// A new primary answers a $ by the read's age.
func TestReadFromNowIsDatedBehindOnlyTheRequestsToItsSlot(t *testing.T) {
	for key, isOwnSlot := range map[string]bool{"q": true, "other": false} {
		f := newFakeCluster(t)
		stream := f.client(Options{QuietAfter: time.Hour}).Stream()
		send(t, stream, "XADD", key, "1-1", "job", 1)
		send(t, stream, "XREAD", "BLOCK", 0, "STREAMS", "q", "$")
		lined := time.Now()
		add := f.nodes[0].expect("1-1 job 1")
		time.Sleep(100 * time.Millisecond)
		answered := time.Now()
		add.reply("+1-1")
		f.nodes[0].expect("XREVRANGE q + - COUNT 1").reply("*0")
		round := receive(t, f.probes)
		microseconds, err := strconv.Atoi(round.args[3])
		age := time.Duration(microseconds) * time.Microsecond
		if err != nil || isOwnSlot && age > time.Since(answered) || !isOwnSlot && age < answered.Sub(lined) {
			t.Errorf("behind an XADD to %s, the client sent %q", key, round)
		}
	}
}

func TestPopWaitsFromItsTurn(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream()
	send(t, stream, "SET", "data", 1)
	send(t, stream, "BLPOP", "q", 0.1)
	write := f.nodes[0].expect("SET data 1")
	time.Sleep(100 * time.Millisecond)
	answered := time.Now()
	write.reply("+OK")
	receive(t, f.probes).reply("+OK") // its first look finds nothing
	round := receive(t, f.probes)
	limit, err := strconv.Atoi(round.args[4])
	if err != nil || time.Duration(limit)*time.Microsecond < 100*time.Millisecond-time.Since(answered) {
		t.Errorf("the client sent %q", round)
	}
}

func TestStreamPassesABlockingPopOnlyOnceThatHasFoundNothing(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream()
	send(t, stream, "BLPOP", "q", 0)
	send(t, stream, "DEL", "q")
	look := receive(t, f.probes)
	send(t, c.Caller, "GET", "other") // it takes the connection that the DEL would have
	if f.nodes[0].expect("GET other"); look.args[4] != "0" {
		t.Fatalf("the first round is %q, and may wait for the requests behind it", look)
	}
	look.reply("+OK")
	f.nodes[0].expect("DEL q")
}
