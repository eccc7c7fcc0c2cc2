package calls

import (
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/base/reuse"
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/pacing"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// maxBatch bounds one Submit, so that the core can start on a long pipeline.
const maxBatch = 256

// A Worker runs a set of connections, and owns the scratch space that they take
// turns to use, so that an idle connection holds no buffer.
type Worker struct {
	host     *Host
	counters *stats.Shard
	mailbox  mailbox
	loop     transport.Loop // nil under the portable transport
	// speculate, if set, is shown each batch before it is submitted.
	speculate    func([]*call.Request)
	maySpeculate func(clustermap.PartitionID) bool

	indexQueues     map[clustermap.PartitionID]*indexQueue
	spareIndexQueue *indexQueue

	now time.Duration // since the server started; read once for many requests
	// beatAt is the time of the latest heartbeat, and lookedAt that of the one before.
	beatAt, lookedAt time.Duration
	pacer            pacing.Pacer
	batch            []*call.Request // parsed but not yet submitted
	dirty            []*Line         // those that must advance
	holding          []*Line         // see together.go
	allowNaps        func()

	// Spare slices, swapped with those in use to save allocations.
	spareDirty    []*Line
	spareFinished []*call.Request

	sampler stages.Sampler
	ended   []*stages.Trace

	calls   reuse.Pool[Call]
	payload []byte
	output  []byte
	// maxScratch is the largest payload or output buffer worth keeping.
	maxScratch int
}

// NewWorker returns the worker of a thread. If that may run several, sharedBy says how many pairs of them.
func NewWorker(host *Host, thread transport.Thread, counters *stats.Shard, sharedBy int) *Worker {
	w := &Worker{host: host, counters: counters, loop: thread.Loop, maxScratch: thread.ScratchBytes, mailbox: mailbox{wake: thread.Wake}}
	w.allowNaps, w.calls = thread.AllowNaps, reuse.Pool[Call]{Keep: w.maxScratch / (2 * maxPooledBytes), Shared: &sharedCalls}
	w.pacer.Init(&w.now, sharedBy, thread.Wake)
	if w.loop != nil {
		w.readClock()
		w.beatAt = w.now
		w.beat()
	}
	if w.loop != nil && host.NewSpeculator != nil {
		w.startSpeculating()
	}
	return w
}

// startSpeculating has the worker run reads speculatively, except on the host's goroutine, where that would spare the host nothing.
func (w *Worker) startSpeculating() {
	speculate := w.host.NewSpeculator()
	w.maySpeculate = func(partition clustermap.PartitionID) bool {
		return !w.loop.IsInline() && w.host.IsShared(partition)
	}
	w.speculate = func(batch []*call.Request) {
		if !w.loop.IsInline() {
			speculate(batch)
		}
	}
}

// isSparingCore reports whether a partition's reads should wait until they can run speculatively, if they can't yet.
func (w *Worker) isSparingCore(partition clustermap.PartitionID) bool {
	return w.maySpeculate != nil && w.host.IsBehind() && w.maySpeculate(partition)
}

func (w *Worker) readClock() { w.now = w.host.Clock() }

// BeginInput, NoteQueue, EndInput, Post and Turn are those of [transport.Worker].
func (w *Worker) BeginInput() time.Duration {
	w.readClock()
	return w.now
}

func (w *Worker) NoteQueue(queue transport.Queue) { w.pacer.NoteQueue(queue) }
func (w *Worker) EndInput()                       { w.submit() }
func (w *Worker) Post(task func())                { w.mailbox.post(task) }

// Turn submits what the connections have parsed, takes in the mail, and writes
// the replies, each connection's in one piece. It reports whether work is left
// for another turn, which the transport grants after looking for new input.
func (w *Worker) Turn() (busy bool) {
	w.submit()

	finished, tasks := w.mailbox.take(w.spareFinished)
	w.readClock()
	takeBack(finished)
	clear(finished)
	w.spareFinished = finished[:0]
	for _, task := range tasks {
		task()
	}
	w.pacer.Turn()
	w.endHolds()

	dirty := w.dirty
	w.dirty = w.spareDirty
	for _, ln := range dirty {
		ln.dirty = false
		ln.client.Advance()
		w.endTraces()
	}
	clear(dirty)
	w.spareDirty = dirty[:0]

	w.submit()
	return w.pacer.AwaitVisits() || len(w.dirty) > 0
}

// takeBack fetches several requests at a time, since they are in the cache of the processor that finished them.
func takeBack(finished []*call.Request) {
	const fetchedTogether = 8
	for some := range slices.Chunk(finished, fetchedTogether) {
		for _, request := range some {
			request.Prefetch()
		}
		for _, request := range some {
			prefetch.Value(callOf(request))
			request.Reply.PrefetchBody()
		}
		for _, request := range some {
			if op := callOf(request); request.AsksIndex {
				op.worker.indexReached(request)
			} else {
				op.returned()
			}
		}
	}
}

// After has the worker run task once the delay has passed.
func (w *Worker) After(delay time.Duration, task func()) *time.Timer {
	return time.AfterFunc(delay, func() { w.mailbox.post(task) })
}

func (w *Worker) add(request *call.Request) {
	w.batch = append(w.batch, request)
	if len(w.batch) == maxBatch {
		w.submit()
	}
}

func (w *Worker) submit() {
	if w.speculate != nil {
		w.batch = w.divertToIndexQueues(w.batch)
	}
	if len(w.batch) > 0 {
		if w.speculate != nil {
			w.speculate(w.batch)
		}
		for _, request := range w.batch {
			request.Trace.Enter(stages.Inbox)
		}
		w.host.Submit(w.batch)
		clear(w.batch)
		w.batch = w.batch[:0]
	}
}

// A mailbox is how other goroutines reach a worker.
type mailbox struct {
	wake func()

	mu       sync.Mutex
	finished []*call.Request
	tasks    []func()
}

func (m *mailbox) deliver(requests ...*call.Request) {
	m.mu.Lock()
	m.finished = append(m.finished, requests...)
	m.mu.Unlock()
	m.wake()
}

// post has the worker run task in its next turn.
func (m *mailbox) post(task func()) {
	m.mu.Lock()
	m.tasks = append(m.tasks, task)
	m.mu.Unlock()
	m.wake()
}

// take empties the mailbox, which goes on with the spare slice.
func (m *mailbox) take(spare []*call.Request) (finished []*call.Request, tasks []func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	finished, tasks = m.finished, m.tasks
	m.finished, m.tasks = spare, nil
	return finished, tasks
}

// heartbeat is how often an event loop notes that it is running.
const heartbeat = 50 * time.Millisecond

// beat keeps lookedAt at a time since which the worker has looked at all its sockets. So input that it finds is no older than
// that, even if the process has been paused. It is the time of the beat before the last, since a pause may end with a beat.
func (w *Worker) beat() {
	w.lookedAt, w.beatAt = w.beatAt, w.now
	w.After(heartbeat, w.beat)
}

var sharedCalls = sync.Pool{New: func() any { return new(Call) }}
