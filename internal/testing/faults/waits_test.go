package faults

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// changesOfPrimary are the ways in which the partition of {q} leaves a node.
var changesOfPrimary = map[string]func(r *rig, primary *process){
	"kill":  func(_ *rig, primary *process) { primary.Kill() },
	"pause": func(_ *rig, primary *process) { primary.Pause() },
	"cut":   (*rig).isolate,
	"move":  func(r *rig, primary *process) { r.lead("q", r.Node(r.peers(primary)[0])) },
}

func startQueueRig(t *testing.T) *rig {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 8, Env: []string{"TALLOW_MEMORY=512MiB"}})
	r.Gateway, r.client = r.AddGateway(), r.newClient()
	return r
}

// A worker is a stock client that sends one command, or one block.
type worker struct {
	net.Conn
	t        *testing.T
	commands []string
}

func (r *rig) startWorker(at *process, commands ...string) *worker {
	r.t.Helper()
	var wire []byte
	for _, command := range commands {
		wire = resp.AppendCommand(wire, strings.Fields(command)...)
	}
	socket, err := new(net.Dialer).DialContext(r.t.Context(), "tcp", at.Addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = socket.Close() })
	if _, err := socket.Write(wire); err != nil {
		r.t.Fatal(err)
	}
	return &worker{socket, r.t, commands}
}

// reply returns that of the last command.
func (w *worker) reply() (last string) {
	w.t.Helper()
	_ = w.SetReadDeadline(time.Now().Add(testcluster.Patience))
	replies := resp.NewReader(w)
	for range w.commands {
		raw, err := replies.ReadRaw()
		if err != nil {
			w.t.Fatalf("%s: %v", w.commands, err)
		}
		last = client.Reply(raw).String()
	}
	return last
}

func (w *worker) expect(part string) {
	w.t.Helper()
	if reply := w.reply(); !strings.Contains(reply, part) {
		w.t.Errorf("%s got %s, want %s", w.commands, reply, part)
	}
}

func (r *rig) infoField(p *process, name string) int {
	r.t.Helper()
	w := r.startWorker(p, "INFO ALL")
	defer w.Close()
	number, _ := strconv.Atoi(regexp.MustCompile(`\\n` + name + `:(\d+)`).FindStringSubmatch(w.reply())[1])
	return number
}

// awaitWaiters waits until so many calls are parked at the primary of {q}.
func (r *rig) awaitWaiters(count int, deposed ...*process) {
	r.t.Helper()
	r.await(fmt.Sprint(count, " calls wait"), func() bool { return r.infoField(r.Primary("q", deposed...), "blocked_clients") == count })
}

// Nothing but the waiters uses the gateway, so no other request brings it the news.
func TestWaitersFollowTheirPartitionUnlessTheyHaveHungUp(t *testing.T) {
	for name, change := range changesOfPrimary {
		t.Run(name, func(t *testing.T) {
			r := startQueueRig(t)
			r.expect("+OK", "XGROUP", "CREATE", "{q}s", "g", "$", "MKSTREAM")
			var workers []*worker
			for i, command := range []string{
				"XREADGROUP GROUP g gone BLOCK 0 NOACK STREAMS {q}s >", "BLMOVE q {q}gone LEFT RIGHT 0", "BLPOP q 0", "BLMOVE {q}far gone LEFT RIGHT 0",
				"XREADGROUP GROUP g here BLOCK 0 NOACK STREAMS {q}s >", "XREAD BLOCK 0 STREAMS {q}s $", "BLMOVE {q}far here LEFT RIGHT 0",
				"BLPOP q 0", "BLMOVE q {q}here LEFT RIGHT 0",
			} {
				workers = append(workers, r.startWorker(r.Gateway, command))
				r.awaitWaiters(i + 1)
			}
			leavers, stayers, primary := workers[:4], workers[4:], r.Primary("q")
			change(r, primary)
			for _, w := range leavers {
				_ = w.Close()
			}
			r.await("the gateway has seen them leave", func() bool { return r.infoField(r.Gateway, "blocked_clients") == len(stayers) })
			r.awaitWaiters(len(stayers), primary)
			r.expect(`"1-1"`, "XADD", "{q}s", "1-1", "job", "a")
			r.expect(":1", "RPUSH", "{q}far", "b")
			r.expect(":2", "RPUSH", "q", "c", "c")
			for i, job := range []string{"a", "a", "b", "c", "c"} {
				stayers[i].expect(strconv.Quote(job))
			}
		})
	}
}

// The gateway is frozen until the next primary has taken the entry.
func TestReadFromNowThatBeginsInAFailoverSkipsNoEntry(t *testing.T) {
	for _, name := range []string{"kill", "pause", "cut"} {
		t.Run(name, func(t *testing.T) {
			r := startQueueRig(t)
			r.startWorker(r.Gateway, "XADD q 1-1 job old").expect("1-1")
			primary := r.Primary("q")
			for _, seat := range r.Controllers {
				seat.Pause()
			}
			changesOfPrimary[name](r, primary)
			reader := r.startWorker(r.Gateway, "XREAD BLOCK 0 COUNT 1 STREAMS q $")
			r.await("the wait has begun", func() bool { return r.infoField(r.Gateway, "blocked_clients") == 1 })
			r.Gateway.Pause()
			for _, seat := range r.Controllers {
				seat.Resume()
			}
			r.expect(`"1-2"`, "XADD", "q", "1-2", "job", "first")
			r.Gateway.Resume()
			reader.expect("first")
		})
	}
}
