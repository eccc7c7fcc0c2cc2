package server

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	echoed     = strings.Repeat("x", 32<<10)
	overflowed = "-" + command.ErrUnreadReplies.Error()
)

// echoes returns commands whose requests and replies each take so many MiB.
func echoes(mebibytes int) []string {
	return slices.Repeat([]string{"ECHO " + echoed}, mebibytes<<20/len(echoed))
}

// sendBehindAWrite sends "SET b 1" and some commands as one pipeline, and reads nothing. Only their first byte comes before that write
// has run. If the host stalled with all of them behind it, they would hide a hang-up, and it would be refused.
func (f *fixture) sendBehindAWrite(c *testClient, commands []string) {
	var wire []byte
	for _, line := range commands {
		wire = resp.AppendCommand(wire, strings.Fields(line)...)
	}
	c.sendRaw("SET b 1\r\n" + string(wire[:1]))
	f.eventually("the write has run", func() bool { return f.Stats().Writes.Count == 1 })
	c.sendRaw(string(wire[1:]))
}

func TestPipelineWithMoreRepliesThanMayWaitIsServed(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{BufferBytes: 1 << 30}, newFakeBackend())
	c, commands := f.dial(), echoes(120)
	f.sendBehindAWrite(c, append(commands, "SET b 2"))
	c.expect("+OK")
	for range commands {
		if got := c.read().Text(); got != echoed {
			t.Fatalf("got %.100s", got)
		}
	}
	c.expect("+OK")
}

// expectOverflow reads so many replies, which must be echoes and then only refusals.
func (c *testClient) expectOverflow(count int) {
	c.t.Helper()
	refused := 0
	for range count {
		switch got := c.read(); {
		case refused == 0 && got.Text() == echoed:
		case got.String() == overflowed, refused > 0 && strings.HasPrefix(got.String(), outOfTurn):
			refused++
		case refused > 0 && got.Text() == echoed: // it came once the client had begun to read, and reaches no data
		default:
			c.t.Fatalf("got %.100s after %d refusals", got, refused)
		}
	}
	if refused == 0 {
		c.t.Fatal("nothing was refused")
	}
}

func TestRestOfAPipelineThatFindsNoRoomIsRefused(t *testing.T) {
	const budget = 4 << 20
	for _, v := range variants[:3] {
		t.Run(v.name, func(t *testing.T) {
			f := start(t, v, conn.Config{BufferBytes: budget}, newFakeBackend())
			c, tail := f.dial(), slices.Repeat([]string{"SET b 2"}, 100_000)
			commands := slices.Concat(echoes(48), tail)
			f.sendBehindAWrite(c, commands)
			if held := f.Stats().BufferedBytes; held > budget {
				t.Errorf("%d bytes are held", held)
			}
			c.expect("+OK")
			c.expectOverflow(len(commands))
			f.eventually("the connection is served again", func() bool {
				c.send("GET b")
				return c.read().Text() == "1"
			})
		})
	}
}

func TestSettingsThatOverflowStayRefused(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{BufferBytes: 4 << 20}, newFakeBackend())
	c, commands := f.dial(), slices.Concat(echoes(48), []string{"MULTI", "EXEC", "SELECT 1", "MULTI"}, echoes(48))
	f.sendBehindAWrite(c, commands)
	c.expect("+OK")
	for range commands {
		c.read()
	}
	c.converse("EXEC", "-EXECABORT", "SET b 2", "-ERR this connection's SELECT")
}

func sendForGood(c *testClient) {
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = io.WriteString(c, "ECHO "+echoed+"\r\n")
		}
	}()
}

func TestClientThatOnlySendsIsClosed(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{BufferBytes: 4 << 20, StallTimeout: time.Second}, newFakeBackend())
	c := f.dial()
	sendForGood(c)
	f.eventually("it is closed", func() bool { return f.Stats().Evicted == 1 })
}

func TestClientThatOnlySendsDoesNotHoldAStop(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{StallTimeout: 500 * time.Millisecond}, newFakeBackend())
	c := f.dial()
	c.converse("SET b 1", "+OK")
	must(t, c.SetDeadline(time.Time{}))
	sendForGood(c)
	f.eventually("its replies fill the sockets", func() bool {
		stats := f.Stats()
		return stats.BytesIn > 16<<20 || stats.Evicted > 0 // a busy machine can make it stall sooner
	})
	drained, done := context.WithCancel(t.Context())
	go func() {
		f.Drain()
		done()
	}()
	f.eventually("the stop has ended", func() bool { return drained.Err() != nil })
}
