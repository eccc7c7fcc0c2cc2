package conn

import (
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// maxBatch bounds one Submit, so that the core can start on a long pipeline.
const maxBatch = 256

// A worker runs a set of connections, and owns the scratch space that they take
// turns to use, so that an idle connection holds no buffer.
type worker struct {
	server   *Server
	counters *stats.Shard
	mailbox  mailbox
	loop     transport.Loop // nil under the portable transport
	// speculate, if set, is shown each batch before it is submitted.
	speculate    func([]*call.Request)
	maySpeculate func(clustermap.PartitionID) bool

	indexQueues     map[clustermap.PartitionID]*indexQueue
	spareIndexQueue *indexQueue

	now     time.Duration   // since the server started; read once for many requests
	sockets transport.Queue // as of late, if its transport knows
	// beatAt is the time of the latest heartbeat, and lookedAt that of the one before.
	beatAt, lookedAt time.Duration
	runQueues
	strain strain
	batch  []*call.Request // parsed but not yet submitted
	dirty  []*Conn         // those that must advance

	// Spare slices, swapped with those in use to save allocations.
	spareDirty    []*Conn
	spareFinished []*call.Request

	calls   callPool
	args    [128][]byte
	parsed  command.Command // here, since a pointer to a local would escape through Handler
	payload []byte
	output  []byte
	// maxScratch is the largest payload or output buffer worth keeping.
	maxScratch int
}

func (s *Server) newWorker(thread transport.Thread) transport.Worker {
	w := &worker{server: s, counters: s.stats.Shard(thread.Index), loop: thread.Loop, maxScratch: thread.ScratchBytes, mailbox: mailbox{wake: thread.Wake}}
	w.strain.gauge.Wait = overload.UsualWait
	w.calls.keep = w.maxScratch / (2 * maxPooledBytes)
	if w.loop != nil && s.config.Host != nil { // which may run all the loops on one thread
		w.strain.splitBy = s.config.Loops / 2
	}
	if w.loop != nil {
		w.readClock()
		w.beatAt = w.now
		w.beat()
	}
	if w.loop != nil && s.service.NewSpeculator != nil {
		w.startSpeculating()
	}
	return w
}

// startSpeculating has the worker run reads speculatively, except on the host's goroutine, where that would spare the host nothing.
func (w *worker) startSpeculating() {
	speculate := w.server.service.NewSpeculator()
	w.maySpeculate = func(partition clustermap.PartitionID) bool {
		return !w.loop.IsInline() && w.server.service.IsShared(partition)
	}
	w.speculate = func(batch []*call.Request) {
		if !w.loop.IsInline() {
			speculate(batch)
		}
	}
}

func (w *worker) readClock() { w.now = w.server.clock() }

func (w *worker) BeginInput() time.Duration {
	w.readClock()
	return w.now
}

func (w *worker) NoteQueue(queue transport.Queue) { w.sockets = queue }
func (w *worker) EndInput()                       { w.submit() }
func (w *worker) Post(task func())                { w.mailbox.post(task) }

// Turn submits what the connections have parsed, takes in the mail, and writes
// the replies, each connection's in one piece. It reports whether work is left
// for another turn, which the transport grants after looking for new input.
func (w *worker) Turn() (busy bool) {
	w.submit()

	finished, tasks := w.mailbox.take(w.spareFinished)
	w.readClock()
	takeBack(finished)
	clear(finished)
	w.spareFinished = finished[:0]
	for _, task := range tasks {
		task()
	}
	w.strain.judge(w.now, w.waiting(), &w.resting)
	w.makeVisits()

	dirty := w.dirty
	w.dirty = w.spareDirty
	for _, c := range dirty {
		c.dirty = false
		c.advance()
	}
	clear(dirty)
	w.spareDirty = dirty[:0]

	w.submit()
	return w.awaitVisits() || len(w.dirty) > 0
}

// takeBack fetches several requests at a time, since they are in the cache of the processor that finished them.
func takeBack(finished []*call.Request) {
	const fetchedTogether = 8
	for some := range slices.Chunk(finished, fetchedTogether) {
		for _, request := range some {
			prefetch.Value(request)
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

// after has the worker run task once the delay has passed.
func (w *worker) after(delay time.Duration, task func()) *time.Timer {
	return time.AfterFunc(delay, func() { w.mailbox.post(task) })
}

func (w *worker) add(request *call.Request) {
	w.batch = append(w.batch, request)
	if len(w.batch) == maxBatch {
		w.submit()
	}
}

func (w *worker) submit() {
	if w.speculate != nil {
		w.batch = w.divertToIndexQueues(w.batch)
	}
	if len(w.batch) > 0 {
		if w.speculate != nil {
			w.speculate(w.batch)
		}
		w.server.service.Submit(w.batch)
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
