package driver

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// nextWrite returns the next call to the primary, and its request ID.
func (f *fakeCluster) nextWrite() (call, requestid.ID) {
	f.t.Helper()
	select {
	case c := <-f.nodes[0].calls:
		id, err := requestid.Parse([]byte(c.args[1]))
		if err != nil {
			f.t.Fatalf("%v: %v", c, err)
		}
		return c, id
	case <-time.After(patience):
		f.t.Fatal("no write came")
		return call{}, requestid.ID{}
	}
}

func expectDate(t *testing.T, id requestid.ID, want requestid.Dating) {
	t.Helper()
	era, _ := id.Era()
	if time.UnixMilli(id.Time).Sub(time.UnixMilli(want.Time)).Abs() > patience || era != want.Era {
		t.Fatalf("the ID %s is not dated %+v", id.Text, want)
	}
}

func TestFirstWriteIsDatedByTheCluster(t *testing.T) {
	for _, lead := range []time.Duration{time.Hour, -time.Hour} {
		f := newFakeCluster(t)
		f.clockLead = lead
		send(t, f.client(Options{}).Caller, "INCR", "k")
		_, id := f.nextWrite()
		expectDate(t, id, requestid.Dating{Time: time.Now().Add(lead).UnixMilli()})
	}
}

func TestRefusedDateIsReplaced(t *testing.T) {
	told := requestid.Dating{Time: time.Now().Add(-time.Hour).UnixMilli(), Era: 7}
	for _, refusal := range []string{told.RefuseAhead(), told.RefuseExpired()} {
		f := newFakeCluster(t)
		c := f.client(Options{})
		result := send(t, c.Caller, "INCR", "k")
		first, _ := f.nextWrite()
		awaitHandshakes(t, c) // the fake seeds tell another time than the refusal
		first.reply("-" + refusal)
		second, id := f.nextWrite()
		expectDate(t, id, told)
		second.reply("-WRONGTYPE the stored reply")
		_ = result.wantError(t, "WRONGTYPE")

		send(t, c.Caller, "INCR", "k")
		_, id = f.nextWrite()
		expectDate(t, id, told)
	}
}

func TestIDKeepsItsDateAfterAnAttemptThatMayHaveRun(t *testing.T) {
	told := requestid.Dating{Time: time.Now().Add(time.Hour).UnixMilli(), Era: 7}
	f := newFakeCluster(t)
	c := f.client(Options{})
	doubted := send(t, c.Caller, "INCR", "k")
	first, id := f.nextWrite()
	send(t, c.Once("1-theirs"), "INCR", "k")
	other, _ := f.nextWrite()
	other.reply("-" + told.RefuseExpired()) // from which the client learns another time
	first.reply("-UNKNOWN deposed")

	f.nodes[0].expect("ONCE " + string(id.Text) + " INCR k").reply("-" + told.RefuseExpired())
	_ = doubted.wantError(t, "UNKNOWN")
}

func TestCallersIDIsNeverReplaced(t *testing.T) {
	f := newFakeCluster(t)
	result := send(t, f.client(Options{}).Once("1-a"), "INCR", "k")
	f.nodes[0].expect("ONCE 1-a INCR k").reply("-" + requestid.Dating{Time: 5}.RefuseExpired())
	_ = result.wantError(t, "IDEXPIRED")
}
