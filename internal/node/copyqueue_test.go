package node

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

func queueCopies(q *copyQueue, to clustermap.NodeID, count int) (jobs []*outgoingCopy) {
	for range count {
		job := &outgoingCopy{to: clustermap.Member{Node: to, Incarnation: 1}}
		q.add(job)
		jobs = append(jobs, job)
	}
	return jobs
}

func TestCopiesToFrozenNodesHoldUpNoOthers(t *testing.T) {
	q := &copyQueue{failures: copyFailures{}}
	frozen, alsoFrozen, sound := queueCopies(q, 4, 100), queueCopies(q, 5, 100), queueCopies(q, 3, 100)
	for _, job := range []*outgoingCopy{frozen[0], frozen[1], alsoFrozen[0]} {
		q.failures.note(job.to, os.ErrDeadlineExceeded, time.Now())
		q.remove(job)
	}
	for i, job := range sound {
		if !job.started || len(q.sending) > 2*copySlots {
			t.Fatalf("copy %d started: %v, with %d being sent", i, job.started, len(q.sending))
		}
		q.remove(job)
	}
}

func TestCopiesUnderWayGiveUpTheirSlotsWhileTheirLinkIsLost(t *testing.T) {
	q := &copyQueue{failures: copyFailures{}}
	frozen, sound := queueCopies(q, 4, 100), queueCopies(q, 3, 100)
	for i, job := range sound {
		q.noteLink(frozen[0].to, true)
		q.noteLink(frozen[0].to, false)
		if !job.started || len(q.sending) > 2*copySlots {
			t.Fatalf("copy %d started: %v, with %d being sent", i, job.started, len(q.sending))
		}
		q.remove(job)
	}
	if frozen[copySlots].started {
		t.Error("the frozen node was sent more than its lane allows")
	}
}

func TestASlowReceiverKeepsOneSlot(t *testing.T) {
	q := &copyQueue{failures: copyFailures{}}
	slow, fast := queueCopies(q, 4, 100), queueCopies(q, 3, 100)
	q.remove(slow[0])
	for i, job := range fast {
		if !job.started || len(q.sending) != copySlots {
			t.Fatalf("copy %d started: %v, with %d being sent", i, job.started, len(q.sending))
		}
		q.release(job)
	}
}

func TestACopyThatBecomesUrgentPassesTheQueue(t *testing.T) {
	q := &copyQueue{failures: copyFailures{}}
	last := queueCopies(q, 3, 100)[99]
	if last.SetUrgent(true); !last.started {
		t.Error("it still waits")
	}
}

func TestACopyThatBecomesUrgentIsNoLongerPacedAtEitherEnd(t *testing.T) {
	listener, err := peer.Listen("127.0.0.1:0", peer.Credentials{}, openfiles.Shares{Handshakes: 1, Links: 1})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	oneChunk := func() *copyLimiter { return &copyLimiter{Limiter: rate.NewLimiter(rate.Every(time.Hour), copyChunk)} }
	received := make(chan []byte, 1)
	go listener.Serve(ctx, func() peer.Hello { return peer.Hello{} }, func(conn *peer.Conn) {
		data, _ := io.ReadAll(&pacedReader{ctx: ctx, limiter: oneChunk(), conn: conn})
		received <- data
	})
	conn, err := peer.Dial(ctx, listener.Addr().String(), peer.Credentials{}, peer.Hello{})
	if err != nil {
		t.Fatal(err)
	}
	job := queueCopies(&copyQueue{}, 3, 1)[0]
	out, data := pacedWriter{ctx, oneChunk(), job, conn}, bytes.Repeat([]byte("data"), copyChunk)
	if written, err := out.Write(data); written != copyChunk || err == nil {
		t.Fatalf("the rate let %d bytes through, with the error %v", written, err)
	}
	job.SetUrgent(true)
	if _, err := out.Write(data[copyChunk:]); err != nil || conn.Close() != nil {
		t.Fatal(err)
	}
	if got := <-received; !bytes.Equal(got, data) {
		t.Errorf("%d bytes of %d arrived", len(got), len(data))
	}
}
