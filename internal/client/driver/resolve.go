package driver

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// A pop in doubt can't always be sent again: it might then run for the first time behind a request that was given up, or its
// node may refuse it. Giving it up could lose what it has popped. So the client resolves it, by sending a harmless command,
// a fence, under the same request ID. Whichever of the two the log has first keeps the ID, and the other gets IDREUSED.
// So either the pop never runs, even if a copy is still on its way, or it has run, and sending it again only fetches its reply.
//
// That IDREUSED stops nothing, so a late copy of a request behind the pop would run without it. The pops behind it are
// therefore fenced first. No other write is sent until it has its reply, since a fence would spoil that one's ID for a retry.

// mayBeFenced reports whether it is a pop under an ID of the client's own.
func (r *request) mayBeFenced() bool { return r.taking.Takes && r.idKind == ownID }

// fences returns those of the request and of its strays, in the order in which they were sent.
func (r *request) fences() []resolution {
	if !r.mayBeFenced() || !r.isInDoubt() && r.state != inFlight {
		return r.strays
	}
	return append([]resolution{{key: bytes.Clone(r.key), id: bytes.Clone(r.id), ownID: true}}, r.strays...)
}

// handOverFences is for a request that is about to fail, in case one before it is resolved later.
func (r *request) handOverFences() {
	if r.stream != noStream && r.prev != nil && r.prev.stream == r.stream {
		r.prev.strays = append(r.prev.strays, r.fences()...)
	}
}

// fencesBehind returns those that must precede the request's own.
func (r *request) fencesBehind() []resolution {
	if r.stream == noStream || r.idKind != ownID {
		return nil
	}
	fences := slices.Clone(r.strays)
	for later := r.next; later != nil; later = later.next {
		if later.stream == r.stream {
			fences = append(fences, later.fences()...)
		}
	}
	return fences
}

// end fails a request that will not be sent again in its turn, unless it can be resolved.
// It then keeps its place, so that its context and time still end it and nothing of its stream passes it.
func (q *partitionQueue) end(r *request, cause error) {
	switch {
	case !q.mayResolve(r, cause):
		q.fail(r, cause)
	case r.state != resolving:
		var ctx context.Context
		r.state = resolving
		ctx, r.stopResolving = context.WithCancel(context.Background())
		s := resolution{client: q.client, request: r, cause: cause, key: bytes.Clone(r.key), id: bytes.Clone(r.id), ownID: r.idKind == ownID}
		s.behind = r.fencesBehind()
		s.fetch = newRepeat(r.wire, r.id, r.slot, r.commands)
		s.fetch.guarded, s.fetch.inPieces, s.fetch.pop = r.guarded, r.inPieces, r.pop
		go s.run(ctx)
	}
}

func (q *partitionQueue) mayResolve(r *request, cause error) bool {
	if !r.isInDoubt() || !r.taking.Takes || r.idKind != callersID && r.idKind != ownID || r.state == inFlight || q.client.options.RedisCluster {
		return false
	}
	now := now()
	if r.ctx.Err() != nil && now >= r.graceEnds {
		return false
	}
	if code, isReply := cause.(Error); isReply && code.verdict() == rejected && !code.Is(ErrOutOfMemory) { //nolint:errorlint // Replies are never wrapped.
		return false // the ID is of no use
	}
	return !q.isOverdue(r, now) || q.mayOutlastTimeout(r, now)
}

// A resolution finds out what became of one write.
type resolution struct {
	client  *Client
	request *request // may be used only under the mutex, and until the resolution's context ends
	cause   error    // of its failure, if it has not run
	key, id []byte
	ownID   bool
	behind  []resolution // only their fences are sent
	fetch   *request
}

func (s *resolution) run(ctx context.Context) {
	var reply Reply
	for _, fence := range slices.Backward(s.behind) { // whatever the answer, that pop can't run any more
		fence.client = s.client
		_ = fence.askUntilAnswered(ctx)
	}
	err := s.askUntilAnswered(ctx)
	hasRun := errors.Is(err, ErrIDReused)
	if hasRun {
		reply, err = s.client.await(ctx, s.fetch)
	}
	var long *LongReply
	if !s.conclude(ctx, hasRun, reply, err) && errors.As(err, &long) {
		long.Close()
	}
}

// conclude ends the request, unless it has ended already.
func (s *resolution) conclude(ctx context.Context, hasRun bool, reply Reply, err error) (concluded bool) {
	s.client.mu.Lock()
	defer s.client.unlock()
	if ctx.Err() != nil {
		return false
	}
	r, q := s.request, s.request.queue
	if hasRun {
		q.remove(r)
		s.client.finish(r, reply, err)
	} else {
		q.fail(r, s.cause)
	}
	q.advance(now())
	return true
}

// askUntilAnswered outlasts any outage. A node that has no room for another ID still says IDREUSED, once it has applied the write.
func (s *resolution) askUntilAnswered(ctx context.Context) error {
	for began := now(); ; time.Sleep(resumePause) {
		switch err := s.ask(ctx); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, ErrUnknown), errors.Is(err, ErrUnavailable), errors.Is(err, ErrOverloaded):
		case errors.Is(err, ErrOutOfMemory) && now()-began < s.client.options.Timeout:
		default:
			return err
		}
	}
}

// ask returns ErrIDReused if the write has run. A caller's own ID must stay usable for its retry, so
// that is only looked up, by a block whose watch never holds and which is therefore not remembered.
func (s *resolution) ask(ctx context.Context) error {
	fence := Command{"ONCE", s.id, "EXISTS", s.key}
	if s.ownID {
		_, err := s.client.Do(ctx, fence...)
		return err
	}
	_, err := s.client.Multi(ctx, Command{"IFUNCHANGED", s.key, int64(math.MaxInt64)}, fence)
	return err
}
