// Package diskqueue makes synced writes for a goroutine that must not wait for them.
//
// On Linux that goroutine hands a write to the kernel itself, by asynchronous I/O, and finds its end among the other
// events of its loop. So no thread is woken on the way there or back. Containers often forbid io_uring, and allow this.
//
// The kernel takes a write only if it need not wait to start it: the file bypasses the page cache, and its blocks are
// already placed. Any other write is made by a goroutine, as all are where there is no such kernel.
package diskqueue

import (
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"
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

// A Queue is safe on any goroutine. Its zero value is ready, and makes every write on a goroutine.
type Queue struct {
	// Delay, if set before the first call, simulates a slower disk for benchmarks. Each write then
	// takes at least a random time, which is log-normal with this median and a p99 of twice as much.
	Delay time.Duration

	kernel *kernel
	// The kernel reports a failure in the page cache to only one sync, whoever's write it was. So syncs take turns, and share it.
	syncing sync.Mutex
	failure error
}

// Submit starts a write. It can block, as on a frozen file system, though it never waits for the disk to write.
func (q *Queue) Submit(w *Write) {
	if q.kernel == nil || !w.Direct || !q.kernel.submit(w) {
		go q.writeHere(w)
	}
}

// Reap calls Done for the kernel's writes that have ended. The loop does that by itself between its turns.
// So this is for whoever must tell a disk that hangs from a turn that is long.
func (q *Queue) Reap() {
	if q.kernel != nil {
		q.kernel.reap()
	}
}

func (q *Queue) writeHere(w *Write) {
	w.Done(q.Do(w.File, func() error {
		count, err := w.File.WriteAt(w.Data, w.Offset)
		if err == nil && count < len(w.Data) {
			return io.ErrShortWrite
		}
		return err
	}))
}

// Do calls write and then syncs the file, for a caller that can wait. Once a sync has failed, all do.
func (q *Queue) Do(file File, write func() error) error {
	if q.Delay > 0 {
		defer sleepUntil(q.simulatedEnd())
	}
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
