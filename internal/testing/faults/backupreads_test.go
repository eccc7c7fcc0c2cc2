package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A reader is a connection that has sent READONLY.
type reader struct {
	question
	t       testing.TB
	replies *resp.Reader
}

func (r *rig) readerAt(node *process) *reader {
	q, err := send(node, "READONLY")
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { q.Close() })
	c := &reader{q, r.t, resp.NewReader(q)}
	c.next()
	return c
}

// post sends a pipeline of inline commands.
func (c *reader) post(commands ...string) {
	c.t.Helper()
	if _, err := fmt.Fprint(c, strings.Join(commands, "\r\n"), "\r\n"); err != nil {
		c.t.Fatal(err)
	}
}

// next returns a reply as text, and only the first word of an error.
func (c *reader) next() string {
	c.t.Helper()
	if err := c.SetDeadline(time.Now().Add(testcluster.Patience)); err != nil {
		c.t.Fatal(err)
	}
	reply, err := c.replies.ReadValue()
	if err != nil {
		c.t.Fatal(err)
	}
	if reply.Kind == resp.Error {
		return strings.Fields(reply.Text())[0]
	}
	return reply.String()
}

func (c *reader) do(commands ...string) string {
	c.t.Helper()
	c.post(commands...)
	replies := make([]string, len(commands))
	for i := range replies {
		replies[i] = c.next()
	}
	return strings.Join(replies, " ")
}

// expect repeats a pipeline while it meets redirects that are not wanted, since a starved backup may give up any read.
func (c *reader) expect(want string, commands ...string) {
	c.t.Helper()
	testcluster.Eventually(c.t, func() error {
		got := c.do(commands...)
		if strings.Count(got, "MOVED") > strings.Count(want, "MOVED") || strings.Contains(got, "CLUSTERDOWN") {
			return fmt.Errorf("%q gives %s", commands, got)
		}
		if got != want {
			c.t.Fatalf("%q gave %s, want %s", commands, got, want)
		}
		return nil
	})
}

func TestBackupsAnswerReadsAfterReadOnly(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		_, first, second := r.replicas("key")
		readers := []*reader{r.readerAt(first), r.readerAt(second)}
		for i := 1; i <= 50; i++ {
			r.expect("+OK", "SET", "key", i)
			readers[i%2].expect(fmt.Sprintf(`"%d"`, i), "GET key")
		}
		readers[0].expect(`+OK +QUEUED *["50"]`, "MULTI", "GET key", "EXEC")

		r.expect("+OK", "SET", "{key}brief", "x", "PX", 30)
		time.Sleep(100 * time.Millisecond)
		if got := readers[0].do("GET {key}brief"); got == `"x"` {
			t.Error("a backup shows a key that has expired")
		}

		// Without controllers, no failover can make this backup the primary.
		for _, seat := range r.Controllers {
			seat.Pause()
		}
		r.await("a backup redirects writes, and reads after READWRITE", func() bool {
			for _, c := range readers {
				if c.do("READONLY", "GET key", "DEL {key}none", "GET key") == `+OK "50" MOVED MOVED` && c.do("READWRITE", "GET key") == "+OK MOVED" {
					return true
				}
			}
			return false
		})
	})
}

func TestStrandedBackupShowsNothingStale(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(r *rig, backup *process){
		"cut off":                   (*rig).isolate,
		"paused":                    func(_ *rig, p *process) { p.Pause() },
		"paused, and woken cut off": func(r *rig, p *process) { p.Pause(); r.isolate(p) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				r.expect("+OK", "SET", "key", "10")
				_, backup, _ := r.replicas("key")
				c := r.readerAt(backup)
				c.expect(`"10"`, "GET key")

				strike(r, backup)
				r.expect("+OK", "SET", "key", "20")
				c.post("GET key")
				backup.Resume()
				got := c.next()
				if caughtUp := name == "paused" && got == `"20"`; !caughtUp && got != "MOVED" && got != "CLUSTERDOWN" {
					t.Fatalf("the backup said %s", got)
				}
				r.network.heal()
				c.expect(`"20"`, "GET key")
			})
		})
	}
}
