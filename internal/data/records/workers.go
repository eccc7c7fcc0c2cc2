package records

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// loaderCount is how many cold reads may wait for the disk at once.
const loaderCount = 32

// slowLoaderCount is few enough that long scans leave the disk and the processors to those reads.
const slowLoaderCount = 4

// workers is the store's goroutines, and its way onto the core.
type workers struct {
	post        func(func())
	loaders     *queue // reads that a command waits for
	slowLoaders *queue // reads that save work or space later
	longLoaders *queue // reads of long elements for streamed replies
	chores      *queue // reads that nobody waits for
	committer   *queue // everything that must follow the batches before it
	// background builds big sorted sets, runs jobs, and reclaims space.
	background sync.WaitGroup
	jobTurns   *semaphore.Weighted
	longJobs   atomic.Int64
}

func startWorkers(post func(func())) *workers {
	return &workers{
		post: post, loaders: newQueue(loaderCount), slowLoaders: newQueue(slowLoaderCount), chores: newQueue(1), committer: newQueue(1),
		longLoaders: newQueue(1), jobTurns: semaphore.NewWeighted(runningJobs),
	}
}

// OnCore runs work on the core and waits for it. Call it from a chore.
func (w *workers) OnCore(work func()) {
	finished := make(chan struct{})
	w.post(func() {
		defer close(finished)
		work()
	})
	<-finished
}

// Later has the core run work in a turn of its own.
func (w *workers) Later(work func()) { w.loaders.add(func() { w.post(work) }) }

// AddChore queues work that nobody waits for. Chores run off the core, one at a time.
func (w *workers) AddChore(work func()) { w.chores.add(work) }

// AddSlowLoad queues reads that save work or space later. They run off the core, a few at a time.
func (w *workers) AddSlowLoad(work func()) { w.slowLoaders.add(work) }

func (w *workers) addLoad(priority Priority, work func()) {
	switch priority {
	case Urgent:
		w.loaders.addTo(&w.loaders.urgent, work)
	case Slow:
		w.slowLoaders.add(work)
	default:
		w.loaders.add(work)
	}
}

// A queue runs tasks on a fixed number of goroutines, in order if there is one.
// Adding never blocks, so the core may do it.
type queue struct {
	mutex   sync.Mutex
	ready   sync.Cond
	tasks   []func()
	urgent  []func() // taken before the others
	closed  bool
	workers sync.WaitGroup
}

func newQueue(workers int) *queue {
	q := &queue{}
	q.ready.L = &q.mutex
	for range workers {
		q.workers.Go(func() {
			for task := q.take(); task != nil; task = q.take() {
				task()
			}
		})
	}
	return q
}

func (q *queue) add(task func()) { q.addTo(&q.tasks, task) }

// ahead counts the tasks that a new one would wait for.
func (q *queue) ahead(priority Priority) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if priority == Urgent {
		return len(q.urgent)
	}
	return len(q.urgent) + len(q.tasks)
}

// addTo drops the task if the queue is closed.
func (q *queue) addTo(tasks *[]func(), task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.closed {
		*tasks = append(*tasks, task)
		q.ready.Signal()
	}
}

func (q *queue) take() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks)+len(q.urgent) == 0 {
		if q.closed {
			return nil
		}
		q.ready.Wait()
	}
	if len(q.urgent) > 0 {
		return takeFirst(&q.urgent)
	}
	return takeFirst(&q.tasks)
}

func takeFirst[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first
	*list = (*list)[1:]
	return first
}

// close waits for the tasks added so far.
func (q *queue) close() {
	q.mutex.Lock()
	q.closed = true
	q.ready.Broadcast()
	q.mutex.Unlock()
	q.workers.Wait()
}
