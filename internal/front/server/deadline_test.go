package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
)

const shortTimeout = 120 * time.Millisecond

// startWithOutage returns a node whose partitions of the keys "a" and "c" hold requests until they expire.
func startWithOutage(t *testing.T, config conn.Config) *fixture {
	f := start(t, variants[0], config, newFakeBackend())
	for _, key := range []string{"a", "c"} {
		f.backend.lead(key, true)
		t.Cleanup(f.backend.hold(key))
	}
	stopped := make(chan struct{})
	t.Cleanup(func() { close(stopped) })
	go func() {
		for ticks := time.Tick(time.Millisecond); ; {
			select {
			case <-ticks:
				f.backend.change(func() { f.backend.endsExpired = true })
			case <-stopped:
				return
			}
		}
	}()
	return f
}

// expiries says of each request that is held whether it has expired.
func (b *fakeBackend) expiries() (all []bool) {
	b.OnCore(func() {
		for _, request := range b.queue {
			all = append(all, request.HasExpired())
		}
	})
	return all
}

func once(command string) string {
	return fmt.Sprintf("ONCE %d-event %s", time.Now().UnixMilli(), command)
}

func TestPipelineWithAPlainWriteIsAnsweredInAnOutage(t *testing.T) {
	for name, script := range map[string][2][]string{
		"lone write":          {{"SET a 1"}, {"-CLUSTERDOWN"}},
		"read behind it":      {{"SET b 1", "GET a"}, {"+OK", "-CLUSTERDOWN"}},
		"read before it":      {{"STRLEN a", "SET b 1"}, {"-UNKNOWN", "+OK"}},
		"write with an ID":    {{"SET b 1", once("SET a 1")}, {"+OK", "-CLUSTERDOWN"}},
		"block":               {{"MULTI", "SET a 1", "EXEC"}, {"+OK", "+QUEUED", "-CLUSTERDOWN"}},
		"unread behind watch": {{"PING", "WATCH a", "SET a 1"}, {"+PONG", "-CLUSTERDOWN", "-TRYAGAIN"}},
		"all partitions":      {{"FLUSHALL"}, {"-"}},
		"pop behind a range":  {{"SET b 1", "HGETALL a", "SET c 1 GET"}, {"+OK", "-CLUSTERDOWN", "-TRYAGAIN"}},
		"two partitions":      {{"SET b 1", "SET a 1", "SET c 1"}, {"+OK", "-CLUSTERDOWN", "-CLUSTERDOWN"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithOutage(t, conn.Config{PlainWriteTimeout: shortTimeout}).dial()
			c.send(script[0]...)
			c.expect(script[1]...)
		})
	}
}

func TestRequestsThatAreSafeToResendDoNotExpire(t *testing.T) {
	t.Parallel()
	f := startWithOutage(t, conn.Config{PlainWriteTimeout: shortTimeout})
	patient, tagged := f.dial(), f.dial()
	patient.converse("SET b 1", "+OK")
	patient.send("STRLEN a", once("SET a 1"))
	tagged.converse("TALLOW TAGGED", "+OK")
	tagged.send("SET a 1")
	f.eventually("all are held", func() bool { return f.backend.waiting() == 3 })
	for range 2 {
		f.dial().converse("SET a 1", "-CLUSTERDOWN")
	}
	if got := f.backend.expiries(); !slices.Equal(got, make([]bool, 3)) {
		t.Errorf("the held requests have the expiries %v", got)
	}
	tagged.send("TALLOW EXPIRE 0")
	f.eventually("the tagged write has ended", func() bool { return f.backend.waiting() == 2 })
}

func TestPopIsImpatientOnlyIfAResendWouldRepeatAnUpdate(t *testing.T) {
	for name, test := range map[string]struct {
		commands  []string
		impatient bool
	}{
		"alone":            {[]string{"SET a 1 GET"}, false},
		"behind a write":   {[]string{"SET b 1", "SET a 2 GET"}, true},
		"before a write":   {[]string{"SET a 1 GET", "SET b 1"}, true},
		"write with an ID": {[]string{"SET a 1 GET", once("SET b 1")}, false},
		"block that takes": {[]string{"MULTI", "GET a", "DEL a", "EXEC"}, false},
		"block that adds":  {[]string{"MULTI", "GET a", "SET a 1", "EXEC"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, variants[0], conn.Config{PlainWriteTimeout: shortTimeout}, newFakeBackend())
			f.backend.lead("a", true)
			defer f.backend.hold("a")()
			f.dial().send(test.commands...)
			f.eventually("the first has expired, and the pop is as impatient as it should be", func() (ok bool) {
				f.backend.OnCore(func() {
					held := f.backend.queue
					isRight := func(r *call.Request) bool { return r.Takes && r.Impatient.Load() == test.impatient }
					ok = len(held) > 0 && held[0].HasExpired() && slices.ContainsFunc(held, isRight)
				})
				return ok
			})
		})
	}
}

// The first command may be running, and nothing is gained by refusing those whose replies must wait for it.
func TestOnlyTheNextReplyExpiresUntilOneHasTimedOut(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{PlainWriteTimeout: shortTimeout}, newFakeBackend())
	defer f.backend.hold("b")()
	f.dial().send("SET b 1", "SET b 2")
	f.eventually("only the first has expired", func() bool {
		return slices.Equal(f.backend.expiries(), []bool{true, false})
	})
}

func TestEveryLibraryHasTheSameDeadline(t *testing.T) {
	for _, library := range []string{"other", "ioredis", "go-redis", "redis-py"} {
		for _, commands := range [][]string{{"SET a 1"}, {"SET b 1", "SET a 1"}, {"STRLEN a", "SET a 1"}, {"SET b 1 GET", "SET a 1"}} {
			t.Run(fmt.Sprint(library, commands), func(t *testing.T) {
				t.Parallel()
				f := start(t, variants[0], conn.Config{PlainWriteTimeout: shortTimeout}, newFakeBackend())
				f.backend.lead("a", true)
				defer f.backend.hold("a")()
				c := f.dial()
				c.converse("CLIENT SETINFO LIB-NAME "+library, "+OK")
				c.send(commands...)
				f.eventually("the first that is held has expired", func() bool { return slices.Index(f.backend.expiries(), true) == 0 })
			})
		}
	}
}

func TestPipelineGetsOneMoreRoundAfterATimeout(t *testing.T) {
	t.Parallel()
	c := startWithOutage(t, conn.Config{MaxPipeline: 1, PlainWriteTimeout: conn.DefaultPlainWriteTimeout}).dial()
	c.send("PING", "SET a 1", "SET b 1", "SET c 1", "SET b 2")
	c.expect("+PONG", "-CLUSTERDOWN", "+OK", "-CLUSTERDOWN", "-TRYAGAIN")
	c.converse("GET b", `"1"`)
}

func TestTimeToReadAStreamDoesNotCountTowardsATimeout(t *testing.T) {
	t.Parallel()
	f := startWithOutage(t, conn.Config{PlainWriteTimeout: shortTimeout})
	c := f.dial()
	c.send("LRANGE b 600 -1") // more than the sockets hold
	f.eventually("the range has begun", func() bool { return f.backend.pieces.Load() > 0 })
	c.send("SET a 1")
	f.eventually("the write is held", func() bool { return f.backend.waiting() == 1 })
	for range 2 {
		f.dial().converse("SET c 1", "-CLUSTERDOWN")
	}
	if got := f.backend.expiries(); !slices.Equal(got, []bool{false}) {
		t.Errorf("the held requests have the expiries %v", got)
	}
	c.expect("*", "-CLUSTERDOWN")
}
