package calls

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A backup's speculation would be stale if it were made as its read arrives. So a worker keeps the reads of a shared
// partition, asks the core for one read index on behalf of them all, and runs them speculatively when that has been reached.

// An indexQueue has a worker's requests to one partition while it awaits an index. All pass through it, to keep their order.
type indexQueue struct {
	question Call
	requests []*call.Request
	covered  int // so many arrived before the question left
}

// divertToIndexQueues returns the part of the batch that may be submitted now, with any new questions.
func (w *Worker) divertToIndexQueues(batch []*call.Request) []*call.Request {
	kept := batch[:0]
	for _, request := range batch {
		if q := w.indexQueueFor(request); q != nil {
			q.requests = append(q.requests, request)
		} else {
			kept = append(kept, request)
		}
	}
	for partition, q := range w.indexQueues {
		switch {
		case len(q.requests) == 0:
			w.spareIndexQueue = q
			delete(w.indexQueues, partition)
		case q.covered == 0:
			q.covered, q.question.worker = len(q.requests), w
			q.question.Request = call.Request{Partition: partition, AtBackup: true, AsksIndex: true, Owner: &q.question}
			kept = append(kept, &q.question.Request)
		}
	}
	return kept
}

func (w *Worker) indexQueueFor(request *call.Request) *indexQueue {
	if !request.AtBackup && len(w.indexQueues) == 0 {
		return nil
	}
	q := w.indexQueues[request.Partition]
	if q == nil && request.AtBackup && !request.Write && w.maySpeculate(request.Partition) {
		if q, w.spareIndexQueue = w.spareIndexQueue, nil; q == nil {
			q = new(indexQueue)
		}
		if w.indexQueues == nil {
			w.indexQueues = map[clustermap.PartitionID]*indexQueue{}
		}
		w.indexQueues[request.Partition] = q
	}
	return q
}

// indexReached submits the requests that a question has covered. If it has no index, the core deals with each of them.
func (w *Worker) indexReached(question *call.Request) {
	q := w.indexQueues[question.Partition]
	covered := q.requests[:q.covered]
	for _, request := range covered {
		if request.AtBackup {
			request.Index = question.Index
		}
	}
	w.speculate(covered)
	w.host.Submit(covered)
	q.requests, q.covered = slices.Delete(q.requests, 0, q.covered), 0
}
