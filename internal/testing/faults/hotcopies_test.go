package faults

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const copiedBoard = "copied"

// A copyWatch raises one score on a large board, and reads it at two gateways with copies, of which the second pulls from the first.
// Every read must lie between what was known before it, and what had been sent by its end. That makes one counter linearizable.
type copyWatch struct {
	*rig
	gateways    [2]*process
	known, sent atomic.Int64
	stop        func()
}

func (r *rig) watchCopies() *copyWatch {
	w := &copyWatch{rig: r}
	for first := 0; first < 24_000; first += 4000 { // enough for every replica to keep a ring
		command := []any{"ZADD", copiedBoard}
		for i := first; i < first+4000; i++ {
			command = append(command, -i, "player"+strconv.Itoa(i))
		}
		r.expect(":4000", command...)
	}
	r.expect(`"0"`, "ZINCRBY", copiedBoard, 0, "leader")
	w.gateways[0] = r.AddGateway("--copy", copiedBoard)
	w.gateways[1] = r.AddGateway("--copy", copiedBoard, "--copy-source", w.gateways[0].Addr)
	ctx, cancel := context.WithCancel(r.t.Context())
	var tasks sync.WaitGroup
	w.stop = func() { cancel(); tasks.Wait() }
	r.t.Cleanup(w.stop)
	tasks.Go(func() { w.write(ctx) })
	for _, gateway := range w.gateways {
		tasks.Go(func() { w.read(ctx, gateway.Addr, w.readUntilError) })
		tasks.Go(func() { w.read(ctx, gateway.Addr, w.alternateUntilError) })
	}
	w.awaitCopyReads()
	return w
}

func (w *copyWatch) raiseKnown(score int64) {
	for known := w.known.Load(); known < score && !w.known.CompareAndSwap(known, score); {
		known = w.known.Load()
	}
}

// write sends each update in a block across slots now and then, so that the board is locked.
func (w *copyWatch) write(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		score := w.sent.Add(1)
		update := client.Command{"ZADD", copiedBoard, "GT", score, "leader"}
		var err error
		if score%8 == 0 {
			_, err = w.client.Multi(ctx, client.Command{"INCR", "beside the copied board"}, update)
		} else {
			_, err = w.client.Do(ctx, update...)
		}
		if err == nil {
			w.raiseKnown(score)
		}
	}
}

func (w *copyWatch) read(ctx context.Context, address string, untilError func(net.Conn)) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if socket, err := w.dialGateway(address); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
			untilError(socket)
			stop()
			_ = socket.Close()
		}
	}
}

func (w *copyWatch) dialGateway(address string) (net.Conn, error) {
	socket, err := net.Dial("tcp", address)
	if err == nil && w.tls != nil {
		socket = tls.Client(socket, w.tls)
	}
	return socket, err
}

func (w *copyWatch) readUntilError(socket net.Conn) {
	for replies := resp.NewReader(socket); ; time.Sleep(3 * time.Millisecond) {
		least := w.known.Load()
		_, _ = socket.Write(resp.AppendCommand(nil, "ZSCORE", copiedBoard, "leader")) // the read fails too
		reply, err := replies.ReadValue()
		if err != nil || reply.Kind == resp.Error {
			return
		}
		score, err := strconv.ParseInt(reply.Text(), 10, 64)
		if most := w.sent.Load(); err != nil || score < least || score > most {
			w.t.Errorf("the gateway at %s gave %s, want %d to %d", socket.RemoteAddr(), reply, least, most)
			return
		}
		w.raiseKnown(score)
	}
}

// alternateUntilError pipelines updates and reads of a member of its own, so each reply must show just the updates before it.
// There is always one pipeline under way, so that a fault meets reads that updates have passed.
func (w *copyWatch) alternateUntilError(socket net.Conn) {
	const pairs = 4
	ids, replies := requestid.NewGenerator(), resp.NewReader(socket)
	member, pipeline := ids.Next(), []byte(nil)
	for sent, read := 0, 0; ; pipeline = pipeline[:0] {
		sent += 2 * pairs
		for range pairs {
			pipeline = resp.AppendCommand(resp.AppendCommand(pipeline, "ONCE", ids.Next(), "ZINCRBY", copiedBoard, "1", member), "ZSCORE", copiedBoard, member)
		}
		_, _ = socket.Write(pipeline) // the read fails too
		for ; read < sent-2*pairs; read++ {
			reply, err := replies.ReadValue()
			if err != nil || reply.Kind == resp.Error {
				return
			}
			if want := strconv.Itoa(read/2 + 1); reply.Text() != want {
				w.t.Errorf("reply %d of a connection to %s is %s, want %s", read, socket.RemoteAddr(), reply, want)
				return
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (w *copyWatch) figure(gateway *process, name string) (figure int) {
	w.t.Helper()
	testcluster.Eventually(w.t, func() error {
		socket, err := w.dialGateway(gateway.Addr)
		if err != nil {
			return err
		}
		defer socket.Close()
		_, _ = socket.Write(resp.AppendCommand(nil, "INFO", "copies"))
		reply, err := resp.NewReader(socket).ReadValue()
		found := regexp.MustCompile(name + `:(\d+)`).FindSubmatch(reply.Bytes)
		if found == nil {
			return fmt.Errorf("INFO gave %s (%v)", reply, err) //nolint:errorlint // It may be nil.
		}
		figure, err = strconv.Atoi(string(found[1]))
		return err
	})
	return figure
}

func (w *copyWatch) awaitMore(gateway *process, name string, more int) {
	w.t.Helper()
	goal := w.figure(gateway, name) + more
	w.await(name+" grows at "+gateway.Addr, func() bool { return w.figure(gateway, name) >= goal })
}

func (w *copyWatch) awaitUpdates() {
	w.t.Helper()
	goal := w.sent.Load() + 10
	w.await("the board changes", func() bool { return w.known.Load() >= goal })
}

func (w *copyWatch) awaitCopyReads() {
	w.t.Helper()
	w.awaitUpdates()
	for _, gateway := range w.gateways {
		w.awaitMore(gateway, "copy_reads", 20)
	}
	w.awaitMore(w.gateways[0], "copy_marks", 20)
}

func (w *copyWatch) finish() {
	w.t.Helper()
	w.awaitCopyReads()
	for _, gateway := range w.gateways {
		w.awaitMore(gateway, "copy_audits", 1)
		if wrong := w.figure(gateway, "copy_mismatches"); wrong > 0 {
			w.t.Errorf("the copy at %s has differed %d times", gateway.Addr, wrong)
		}
	}
	w.stop()
}

func TestCopiesInGatewaysStayExactAndNeedNoRefill(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		w := r.watchCopies()
		w.awaitMore(w.gateways[0], "copy_served_pulls", 10)
		fills := func() int { return w.figure(w.gateways[0], "copy_fills") + w.figure(w.gateways[1], "copy_fills") }
		before := fills()

		for _, gateway := range w.gateways {
			gateway.Pause()
			w.awaitUpdates()
			if gateway == w.gateways[0] { // the other must turn to the primary
				w.awaitMore(w.gateways[1], "copy_reads", 20)
			}
			gateway.Resume()
			w.awaitCopyReads()
		}

		_, backup, _ := r.replicas(copiedBoard)
		r.lead(copiedBoard, backup)
		w.awaitCopyReads()

		r.isolate(r.Primary(copiedBoard)) // the gateways still reach it
		w.awaitCopyReads()
		r.undoFaults()

		r.Primary(copiedBoard).Kill()
		w.finish()
		if after := fills(); after != before {
			t.Errorf("the copies were filled %d more times", after-before)
		}
	})
}
