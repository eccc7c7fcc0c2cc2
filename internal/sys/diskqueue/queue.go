// Package diskqueue makes synced writes for a goroutine that must not wait for them.
//
// Each write in flight has a goroutine of its own, which sleeps in the kernel between writes.
// So one thread is woken on the way there, and one on the way back.
//
// Linux's asynchronous I/O would spare the first of those. But the kernel takes tens of milliseconds to end it in
// a process that has died, and closes the sockets only afterwards, which delays a failover (journal/one-write.md).
package diskqueue

import (
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/wait"
)

// Depth is the most writes that may be in flight.
const Depth = 4

// A File is what a Queue writes to.
type File interface {
	io.WriterAt
	SyncData() error
	Fd() uintptr
}

// A Write is one write with its sync. It belongs to the Queue until Done is called.
type Write struct {
	File File
	// Direct says that the file bypasses the page cache. Data and Offset must then be aligned.
	Direct bool
	Data   []byte
	Offset int64
	// Done is called once the data is durable, or the write has failed. It runs on any goroutine, and must neither block nor call the Queue.
	Done func(error)
}

// A Queue is safe on any goroutine. Its zero value is ready, and starts a goroutine for each write.
type Queue struct {
	// Delay, if set before the first call, simulates a slower disk for benchmarks. Each write then
	// takes at least a random time, which is log-normal with this median and a p99 of twice as much.
	Delay time.Duration

	writers []writer
	// The kernel reports a failure in the page cache to only one sync, whoever's write it was. So syncs take turns, and share it.
	syncing sync.Mutex
	failure error
}

type writer struct {
	write atomic.Pointer[Write] // nil while it is idle
	bell  *wait.Bell
}

// KeepWriters starts goroutines that wait for writes, and so begin them sooner than new ones would.
// It must come before the first write. They last as long as the process.
func (q *Queue) KeepWriters() {
	wait.MakeRoom(Depth)
	q.writers = make([]writer, Depth)
	for i := range q.writers {
		q.writers[i].bell = wait.NewBell()
		go q.serve(&q.writers[i])
	}
}

func (q *Queue) serve(r *writer) {
	for {
		r.bell.Wait()
		if w := r.write.Load(); w != nil {
			err := q.perform(w)
			r.write.Store(nil) // first, since Done may bring on the next
			w.Done(err)
		}
	}
}

// Submit starts a write, and never blocks.
func (q *Queue) Submit(w *Write) {
	for i := range q.writers {
		if r := &q.writers[i]; r.write.CompareAndSwap(nil, w) {
			r.bell.Ring()
			return
		}
	}
	go func() { w.Done(q.perform(w)) }()
}

func (q *Queue) perform(w *Write) error {
	if q.Delay > 0 {
		defer sleepUntil(q.simulatedEnd())
	}
	if w.Direct {
		if taken, err := writeThrough(w); taken {
			return err
		}
	}
	return q.writeAndSync(w.File, func() error {
		count, err := w.File.WriteAt(w.Data, w.Offset)
		if err == nil && count < len(w.Data) {
			return io.ErrShortWrite
		}
		return err
	})
}

// Do calls write and then syncs the file, for a caller that can wait. Once a sync has failed, all do.
func (q *Queue) Do(file File, write func() error) error {
	if q.Delay > 0 {
		defer sleepUntil(q.simulatedEnd())
	}
	return q.writeAndSync(file, write)
}

func (q *Queue) writeAndSync(file File, write func() error) error {
	if err := write(); err != nil {
		return err
	}
	q.syncing.Lock()
	defer q.syncing.Unlock()
	if q.failure == nil {
		q.failure = file.SyncData()
	}
	return q.failure
}

func (q *Queue) simulatedEnd() time.Time {
	const sigma = 0.3
	return time.Now().Add(time.Duration(float64(q.Delay) * math.Exp(sigma*rand.NormFloat64())))
}
