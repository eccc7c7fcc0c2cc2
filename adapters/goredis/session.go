package goredis

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	errOpenBlock = errors.New("goredis: a MULTI needs its EXEC in the same pipeline; use TxPipeline")
	errNoWatch   = errors.New("goredis: the block was not run, since the WATCH before it has failed")
	errLateHook  = errors.New("goredis: a hook added to a Tx, a Conn or a WithTimeout client would drop its WATCH; add hooks to the client, before Adapt")
	errMixedIDs  = errors.New("goredis: a block has one request ID, but its commands have several")
)

// A session is a client, a Tx or a Conn. Its commands with keys all go through the client's pool.
type session struct {
	*hook
	// isOrphan says that it has replaced a session whose watches and SELECT are unknown, so it must not touch the data.
	isOrphan bool
	// refusedSelect keeps the session from the data, as the server keeps its connection.
	refusedSelect atomic.Pointer[error]

	// unused has the guards of blocks that a fault has kept from running, by first key. The next block on that key takes them.
	unused sync.Map

	mu sync.Mutex
	// guards has an IFUNCHANGED for each watched key. They travel in the block, so it can be repeated on any connection.
	guards [][]any
}

func (s *session) noteSelect(cmd redis.Cmder, err error) {
	switch {
	case cmd.Name() != "select":
	case isReply(err):
		s.refusedSelect.Store(new(err))
	case err == nil:
		s.refusedSelect.Store(nil)
	}
}

// prepare returns the server's commands, and the arguments of the caller's.
func (s *session) prepare(ctx context.Context, cmds []redis.Cmder) (*table, [][]any, error) {
	if s.isOrphan {
		return nil, nil, errLateHook
	}
	if err := s.refusedSelect.Load(); err != nil {
		return nil, nil, *err
	}
	commands, err := fixedArgs(cmds)
	if err != nil {
		return nil, nil, err
	}
	table, err := s.adapter.table(ctx, cmds)
	return table, commands, err
}

// run sends the commands that have keys or effects, and leaves the others to passOn, in their order.
func (s *session) run(ctx context.Context, cmds []redis.Cmder, passOn redis.ProcessPipelineHook) error {
	began := time.Now()
	table, commands, err := s.prepare(ctx, cmds)
	if err != nil {
		return failAll(cmds, err)
	}
	requests, lacksWatch := make([]*request, 0, len(cmds)), false
	for i := 0; i < len(cmds); i++ {
		cmd := cmds[i]
		r := newRequest(ctx, table, cmd, commands[i], i)
		switch name := cmd.Name(); {
		case name == "watch":
			r.runApart(func() error {
				err := s.watch(ctx, table, cmd, r.commands[0][1:])
				lacksWatch = lacksWatch || err != nil
				return err
			})
		case name == "unwatch":
			r.runApart(func() error {
				_, lacksWatch = s.takeGuards(), false
				s.unused.Clear()
				replay([]byte("+OK\r\n"), cmd)
				return nil
			})
		case name == "multi":
			length := slices.IndexFunc(cmds[i:], func(cmd redis.Cmder) bool { return cmd.Name() == "exec" })
			if length < 0 {
				return failAll(cmds, errOpenBlock)
			}
			r = newBlock(ctx, table, cmds[i+1:i+length], commands[i+1:i+length], i)
			if len(r.slots) > 0 { // the call's ID depends on this even if the block never begins
				r.takeID(ctx, r.block.queued...)
			}
			r.begin = func() {
				if s.beginBlock(ctx, r); lacksWatch {
					r.refuse(errNoWatch)
				}
				lacksWatch = false
			}
			i += length
		case len(r.slots) == 0 && s.walks && isInvalid(commands[i]):
			// It goes in a round, and a node says what is wrong with it. go-redis would fail to route it, with an error like that of a fault.
		case len(r.slots) == 0 && (!r.writes || isFlush(name) && s.adapter.cluster != nil):
			r.runApart(func() error { return s.runKeyless(ctx, cmd, passOn) })
		}
		if len(requests) == 0 {
			r.began = began
		}
		requests = append(requests, r)
	}
	s.adapter.settle(ctx, requests)
	for _, r := range requests {
		if r.block != nil {
			s.endBlock(r)
			r.answerSpelledBlock(cmds[r.number], cmds[r.number+len(r.commands)+1])
		}
	}
	return cmp.Or(doubtOfCall(requests), firstError(cmds))
}

// runApart has a request go in no round.
func (r *request) runApart(run func() error) {
	r.id, r.writes = "", r.writes && len(r.slots) == 0
	r.begin = func() {
		err := run()
		if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
			r.inDoubt, err = true, unknown.Cause
		}
		verdict := verdictOf(err)
		r.answered, r.inDoubt = err == nil, r.inDoubt || verdict == lost
		if r.giveUp(err); err != nil && r.result.Name() == "select" {
			r.stops = everything
		}
	}
}

func (s *session) runKeyless(ctx context.Context, cmd redis.Cmder, passOn redis.ProcessPipelineHook) error {
	if s.walks && s.adapter.walk(ctx, cmd) {
		return cmd.Err()
	}
	cmd.SetErr(nil) // a cluster client follows a redirect with the same Cmder
	err := cmp.Or(passOn(ctx, []redis.Cmder{cmd}), cmd.Err())
	s.noteSelect(cmd, err)
	return err
}

func (s *session) watch(ctx context.Context, table *table, cmd redis.Cmder, keys []any) error {
	tokens := redis.NewIntSliceCmd(ctx, append([]any{"WATCHTOKEN"}, keys...)...)
	r := newRequest(ctx, table, tokens, tokens.Args(), 0)
	if len(r.slots) == 0 {
		return errors.New("goredis: WATCH needs a key, and a Tallow server")
	}
	if s.adapter.settle(ctx, []*request{r}); tokens.Err() != nil {
		return tokens.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, token := range tokens.Val() {
		s.guards = append(s.guards, []any{"IFUNCHANGED", keys[i], token})
	}
	replay([]byte("+OK\r\n"), cmd)
	return nil
}

func (s *session) takeGuards() (guards [][]any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	guards, s.guards = s.guards, nil
	return guards
}

// runBlock runs a TxPipeline, whose commands each take their own part of EXEC's reply.
func (s *session) runBlock(ctx context.Context, cmds []redis.Cmder) error {
	table, commands, err := s.prepare(ctx, cmds)
	if err != nil {
		return failAll(cmds, err)
	}
	queued := cmds[1 : len(cmds)-1]
	r := newBlock(ctx, table, queued, commands[1:len(cmds)-1], 0)
	s.beginBlock(ctx, r)
	s.adapter.settle(ctx, []*request{r})
	s.endBlock(r)
	replies, err := r.blockReplies()
	if errors.Is(err, redis.Nil) {
		err = redis.TxFailedErr
	} else if s.adapter.cluster != nil && redis.IsExecAbortError(err) {
		err = cmp.Or(firstError(queued), err) // as a cluster client has it
	}
	if err != nil {
		return failAll(cmds, err)
	}
	replay(replies, queued...)
	return firstError(queued)
}

// answerSpelledBlock is for a block whose MULTI and EXEC are commands of a plain pipeline.
func (r *request) answerSpelledBlock(multi, exec redis.Cmder) {
	replies, err := r.blockReplies()
	if r.stops > nothing {
		_ = failAll(append([]redis.Cmder{multi, exec}, r.block.queued...), err)
		return
	}
	replay([]byte("+OK\r\n"), multi)
	for _, cmd := range r.block.queued {
		if cmd.Err() == nil {
			replay([]byte("+QUEUED\r\n"), cmd)
		}
	}
	if exec.SetErr(err); err == nil {
		replay(append(resp.AppendCommandHeader(nil, len(r.commands)), replies...), exec)
	}
}

// beginBlock gives a block the session's guards, and refuses one that can't run.
func (s *session) beginBlock(ctx context.Context, r *request) {
	r.block.firstKey, r.block.watched = text(r.key), s.takeGuards()
	if unused, found := s.unused.LoadAndDelete(r.block.firstKey); found && len(r.block.watched) == 0 {
		r.block.watched = unused.([][]any)
	}
	if r.guard(ctx, r.block.watched); r.callersID && len(r.block.guards) == 0 {
		r.guard(ctx, s.adapter.guardsKeptFor(r))
	}
	if mixesIDs(r.block.queued) {
		r.refuse(errMixedIDs)
	} else if s.adapter.cluster != nil && len(slices.Compact(slices.Clone(r.slots))) > 1 {
		r.refuse(redis.ErrCrossSlot) // a node would redirect some of its commands, and so would the next
	}
}

// endBlock keeps the guards of a block that its caller may send again, which it does without the WATCH.
func (s *session) endBlock(r *request) {
	s.adapter.keepGuards(r)
	hasNotRun := r.stops > nothing && verdictOf(r.result.Err()).isFault() && (!r.inDoubt || !r.writes)
	if hasNotRun && len(r.block.watched) > 0 {
		s.unused.Store(r.block.firstKey, r.block.watched)
	}
}

// refuse ends a request for a mistake of its own, which stops nothing behind it.
func (r *request) refuse(err error) {
	r.result.SetErr(err)
	r.settled = true
}

// failAll gives err to the commands that have no error of their own, and returns it.
func failAll(cmds []redis.Cmder, err error) error {
	for _, cmd := range cmds {
		if cmd.Err() == nil {
			cmd.SetErr(err)
		}
	}
	return err
}

func firstError(cmds []redis.Cmder) error {
	for _, cmd := range cmds {
		if err := cmd.Err(); err != nil {
			return err
		}
	}
	return nil
}
