package driver

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// A flakyStore serves "ONCE id RPUSH stream number" on the fake nodes, with random faults.
// It refuses writes, answers UNKNOWN, loses connections with replies unsent, and falls silent in failovers.
type flakyStore struct {
	cluster *fakeCluster

	mu      sync.Mutex
	random  *rand.Rand
	primary int
	dead    map[net.Conn]bool
	refused map[net.Conn]int // one past the last tag refused
	silent  int
	replies map[string]string // by request ID
	applied map[string][]int  // by stream
}

func (s *flakyStore) handle(c call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tag, _ := strconv.Atoi(strings.Trim(c.tag, ":\r\n"))
	after, notAfter := strconv.Atoi(c.after)
	switch roll := s.random.IntN(1000); {
	case s.dead[c.socket]:
	case c.node.index == s.silent:
		s.dead[c.socket] = true
	case notAfter == nil && after < s.refused[c.socket]:
		c.reply("-TRYAGAIN out of turn")
	case c.node.index != s.primary:
		s.refused[c.socket] = tag + 1
		c.redirect(s.primary)
	case c.args[0] == "TALLOW":
		c.reply(":0")
	case roll >= 980:
		s.refused[c.socket] = tag + 1
		c.reply("-TRYAGAIN")
	case roll >= 940:
		if roll%2 == 0 {
			s.apply(c)
		}
		s.refused[c.socket] = tag + 1
		c.reply("-UNKNOWN")
	case roll < 10:
		s.apply(c)
		s.dead[c.socket] = true
		s.endDeadConnections()
	case roll < 20:
		s.apply(c)
		s.endDeadConnections()
		s.dead[c.socket] = true
		s.silent, s.primary = s.primary, (s.primary+1)%len(s.cluster.nodes)
		s.cluster.promote(s.primary)
	default:
		c.reply(s.apply(c))
	}
}

func (s *flakyStore) endDeadConnections() {
	for socket := range s.dead {
		_ = socket.(*net.TCPConn).CloseWrite()
	}
}

func (s *flakyStore) apply(c call) string {
	id, stream := c.args[1], c.args[3]
	if s.replies[id] == "" {
		number, _ := strconv.Atoi(c.args[4])
		s.applied[stream] = append(s.applied[stream], number)
		s.replies[id] = ":" + c.args[4]
	}
	return s.replies[id]
}

func TestWritesTakeEffectOnceAndInOrderUnderFaults(t *testing.T) {
	const streams, writes, window = 4, 600, 8
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			store := &flakyStore{
				cluster: f, random: rand.New(rand.NewPCG(seed, 0)), silent: -1,
				dead: map[net.Conn]bool{}, refused: map[net.Conn]int{},
				replies: map[string]string{}, applied: map[string][]int{},
			}
			f.setHandler(store.handle)
			c := f.client(Options{QuietAfter: 4 * time.Millisecond})
			var writers sync.WaitGroup
			results := make([][]Result, streams)
			for i := range results {
				writers.Go(func() { results[i] = pushAll(t, c.Stream(), strconv.Itoa(i), writes, window) })
			}
			writers.Wait()
			store.mu.Lock()
			defer store.mu.Unlock()
			for i := range results {
				checkStream(t, results[i], store.applied[strconv.Itoa(i)])
			}
			if stats := c.Stats(); stats.Resends == 0 {
				t.Errorf("the faults had no effect: %+v", stats)
			}
		})
	}
}

func pushAll(t *testing.T, stream Caller, key string, count, window int) []Result {
	results, inFlight := make([]Result, count), make(chan struct{}, window)
	for number := range results {
		inFlight <- struct{}{}
		stream.Send(t.Context(), Callback(func(reply Reply, err error) {
			results[number] = Result{reply.Clone(), err}
			<-inFlight
		}), "RPUSH", key, number)
	}
	for range window {
		inFlight <- struct{}{}
	}
	return results
}

// checkStream requires every write to have succeeded, and to have taken effect once and in its place.
func checkStream(t *testing.T, results []Result, applied []int) {
	t.Helper()
	if len(applied) != len(results) {
		t.Fatalf("%d of %d writes took effect", len(applied), len(results))
	}
	for number, result := range results {
		if result.Err != nil || result.Reply.String() != fmt.Sprint(":", number) || applied[number] != number {
			t.Fatalf("write %d got %v, %v, and write %d took its place", number, result.Reply, result.Err, applied[number])
		}
	}
}
