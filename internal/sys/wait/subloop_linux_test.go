package wait

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cores"
)

// echoSubloop answers each byte on a socket, in its output step.
type echoSubloop struct {
	*Subloop
	client   int
	host     *Loop
	threads  atomic.Int32
	stopping atomic.Bool
	ended    chan struct{}
}

func startEchoSubloop(t *testing.T) *echoSubloop {
	t.Helper()
	host, err := NewLoop(2)
	must(t, err)
	e := &echoSubloop{host: host, ended: make(chan struct{})}
	host.Fixed = func() cores.Plan { return cores.Plan{Threads: int(e.threads.Load())} }
	go host.Run(func() bool { return false })
	go func() { _ = host.Every(t.Context(), time.Millisecond, func() {}) }()
	poller, err := NewPoller()
	must(t, err)
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	must(t, err)
	must(t, poller.Control(unix.EPOLL_CTL_ADD, int32(ends[0]), unix.EPOLLIN))

	e.client = ends[1]
	var unanswered []byte // unguarded, so that the race detector checks each change of goroutine
	e.Subloop = NewSubloop(poller, func(events []unix.EpollEvent) {
		for _, event := range events {
			if one := make([]byte, 1); event.Fd != wakeEvent {
				n, _ := unix.Read(ends[0], one)
				unanswered = append(unanswered, one[:max(n, 0)]...)
			}
		}
	}, func() bool {
		if len(unanswered) > 0 {
			n, _ := unix.Write(ends[0], unanswered)
			unanswered = unanswered[max(n, 0):]
		}
		if e.stopping.Load() {
			e.Stop()
		}
		return len(unanswered) > 0
	})
	go func() {
		defer close(e.ended)
		e.Run(host)
	}()
	return e
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// askUntil checks one answer after another until the subloop runs where it should with so many socket threads.
func (e *echoSubloop) askUntil(t *testing.T, threads int) {
	t.Helper()
	e.threads.Store(int32(threads))
	want := append([]*runner{e.host.runner}, e.host.socketThreads...)[threads]
	for question := byte(0); ; question++ {
		_, err := unix.Write(e.client, []byte{question})
		must(t, err)
		answer := make([]byte, 2)
		if n, err := unix.Read(e.client, answer); n != 1 || answer[0] != question {
			t.Fatalf("asked %d, and got %v and %v", question, answer, err)
		}
		if e.poller.parent.Load() == want.poller {
			return
		}
	}
}

// A lost wake-up, or a subloop that never moves, hangs the test.
func TestSubloopLosesNothingAsItComesAndGoes(t *testing.T) {
	for _, moves := range [][]int{{0, 1, 2}, {2, 1, 0}} {
		e := startEchoSubloop(t)
		for range 100 {
			for _, threads := range moves {
				e.askUntil(t, threads)
			}
		}
		e.stopping.Store(true)
		e.poller.Wake()
		<-e.ended
	}
}
