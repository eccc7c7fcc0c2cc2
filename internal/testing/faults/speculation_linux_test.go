package faults

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Clients of every node read one member's score, which rises by one at a time, while the board's primaries fail.
// They stay with their node whatever it answers, so a deposed primary is asked all the while.
func TestReadsOnSocketThreadsAreLinearizable(t *testing.T) { readThroughFailovers(t, false) }

// The same after READONLY, so that all three replicas answer at once.
func TestReadsOnBackupsSocketThreadsAreLinearizable(t *testing.T) { readThroughFailovers(t, true) }

func readThroughFailovers(t *testing.T, readOnly bool) {
	r := startRig(t, testcluster.Options{Partitions: 8, Env: []string{"TALLOW_MEMORY=512MiB", "TALLOW_SOCKET_THREADS=2"}})
	r.client = r.newClient()
	members := []any{"ZADD", board, 0, leader}
	for i := range 1000 {
		members = append(members, -1-i, i)
	}
	r.expect(":1001", members...)

	ctx, stop := context.WithCancel(t.Context())
	h := scoreHistory{readOnly: readOnly}
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for _, node := range r.Nodes {
		for _, pipeline := range [][][]string{scoreReads[:1], slices.Repeat(scoreReads, 16), slices.Concat(scoreReads, [][]string{scoreWrite}, scoreReads)} {
			clients.Go(func() { h.record(ctx, node.Addr, pipeline) })
		}
	}
	for _, strike := range []func(*process){r.isolate, (*process).Pause, (*process).Kill, func(*process) {
		_, backup, _ := r.replicas(board)
		r.lead(board, backup)
	}} {
		old := r.awaitSpeculations(&h)
		strike(old)
		r.awaitSpeculations(&h, old)
		r.undoFaults()
	}
	stop()
	clients.Wait()
	if err := h.check(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d replies, of which %d to writes", len(h.sightings), h.acknowledged.Load())
}

const leader = "leader"

// The reply of each of these ends with the leader's score.
var (
	scoreWrite = []string{"ZINCRBY", board, "1", leader}
	scoreReads = [][]string{
		{"ZREVRANK", board, leader, "WITHSCORE"}, {"ZSCORE", board, leader}, {"ZREVAROUND", board, leader, "0"}, {"ZREVRANGE", board, "0", "0", "WITHSCORES"},
	}
	speculationsAccepted = regexp.MustCompile(`drafts_accepted_total:(\d+)`)
)

// awaitSpeculations waits for a primary that is not deposed, and returns the primary once it has taken writes, and then answered reads from speculations.
func (r *rig) awaitSpeculations(h *scoreHistory, deposed ...*process) (primary *process) {
	r.t.Helper()
	r.Primary(board, deposed...)
	writes := h.acknowledged.Load()
	r.await("writes are acknowledged", func() bool { return h.acknowledged.Load() >= writes+20 })
	before := map[*process]int{}
	r.await("speculations are accepted", func() bool {
		primary = r.Primary(board)
		speculator := primary
		if h.readOnly { // a deposed primary may still be listed
			for _, name := range r.Locate(board).Backups {
				if !slices.Contains(deposed, r.Node(name)) {
					speculator = r.Node(name)
				}
			}
		}
		info, _ := ask(speculator, time.Second, "INFO", "everything")
		match := speculationsAccepted.FindSubmatch(info.Bytes)
		if match == nil {
			return false
		}
		count, _ := strconv.Atoi(string(match[1]))
		before[speculator] = cmp.Or(before[speculator], count)
		return count >= before[speculator]+2000
	})
	return primary
}

// A sighting is one reply.
type sighting struct {
	node     string
	command  []string
	from, to time.Time
	score    float64
	// earlier is the score in the last reply ahead of it in its pipeline, and sent the writes that all had sent by its end.
	earlier, sent float64
}

type scoreHistory struct {
	readOnly           bool
	sent, acknowledged atomic.Int64

	mutex     sync.Mutex
	sightings []sighting
}

// record sends a pipeline to one node again and again.
func (h *scoreHistory) record(ctx context.Context, node string, pipeline [][]string) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", node)
		if err != nil {
			continue
		}
		keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
		reader := resp.NewReader(conn)
		if h.readOnly {
			_, err = exchange(conn, reader, testcluster.Patience, [][]string{{"READONLY"}})
		}
		for ; err == nil; time.Sleep(time.Millisecond) {
			if slices.ContainsFunc(pipeline, isScoreWrite) {
				h.sent.Add(1)
			}
			from := time.Now()
			var replies []resp.Value
			replies, err = exchange(conn, reader, testcluster.Patience, pipeline)
			h.add(sighting{node: node, from: from, to: time.Now(), sent: float64(h.sent.Load())}, pipeline, replies)
		}
		keep()
		_ = conn.Close()
	}
}

func isScoreWrite(command []string) bool { return command[0] == scoreWrite[0] }

func (h *scoreHistory) add(s sighting, pipeline [][]string, replies []resp.Value) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i, reply := range replies {
		if reply.Kind == resp.Error {
			continue
		}
		for len(reply.Elements) > 0 {
			reply = reply.Elements[len(reply.Elements)-1]
		}
		s.command, s.earlier = pipeline[i], s.score
		s.score, _ = reply.Float() // or else it is zero, and so stale
		h.sightings = append(h.sightings, s)
		if isScoreWrite(s.command) {
			h.acknowledged.Add(1)
		}
	}
}

// check requires that no reply shows less than one that came before it was asked for, or than one ahead of it
// in its pipeline. That of a write must show more. For a counter, that is linearizability in each connection's order.
func (h *scoreHistory) check() error {
	all := h.sightings
	slices.SortFunc(all, func(a, b sighting) int { return a.to.Compare(b.to) })
	highest := make([]float64, len(all)+1) // among so many of the first
	for i, s := range all {
		highest[i+1] = max(highest[i], s.score)
	}
	for _, s := range all {
		known := highest[sort.Search(len(all), func(i int) bool { return !all[i].to.Before(s.from) })]
		least := max(known, s.earlier)
		if isScoreWrite(s.command) {
			least++
		}
		if s.score < least || s.score > s.sent {
			return fmt.Errorf("%s answered %q with %v; %v was known before, %v was ahead in the pipeline, and %v writes had been sent",
				s.node, s.command, s.score, known, s.earlier, s.sent)
		}
	}
	return nil
}
