package goredis

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	errOpenBlock = errors.New("goredis: a MULTI needs its EXEC in the same pipeline; use TxPipeline")
	errMixedIDs  = errors.New("goredis: a block has one request ID, but its commands have several")
)

// A session is a client, a Tx or a Conn. Its commands with keys all go through the client's pool.
type session struct {
	*hook
	// refusedSelect keeps the session from the data, as the server keeps its connection.
	refusedSelect atomic.Pointer[error]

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

func (s *session) table(ctx context.Context, cmds []redis.Cmder) (*table, error) {
	if err := s.refusedSelect.Load(); err != nil {
		return nil, *err
	}
	return s.adapter.table(ctx, cmds)
}

// run sends the commands that have keys, and leaves the others to passOn, in their order.
func (s *session) run(ctx context.Context, cmds []redis.Cmder, passOn redis.ProcessPipelineHook) error {
	table, err := s.table(ctx, cmds)
	if err != nil {
		return failAll(cmds, err)
	}
	var requests []*request
	flush := func() {
		s.adapter.settle(ctx, requests)
		requests = nil
	}
	for i := 0; i < len(cmds); i++ {
		switch cmd := cmds[i]; cmd.Name() {
		case "watch":
			flush()
			cmd.SetErr(s.watch(ctx, table, cmd))
		case "unwatch":
			s.takeGuards()
			replay([]byte("+OK\r\n"), cmd)
		case "multi":
			flush()
			i += s.runSpelledBlock(ctx, table, cmds[i:]) - 1
		default:
			if r := newRequest(ctx, table, cmd); r != nil {
				requests = append(requests, r)
				continue
			}
			flush()
			if cmd.Name() == "publish" && s.adapter.cluster == nil {
				i += publishTogether(ctx, cmds[i:], passOn) - 1
			} else if !s.walks || !s.adapter.walk(ctx, cmd) {
				cmd.SetErr(cmp.Or(passOn(ctx, cmds[i:i+1]), cmd.Err()))
				if s.noteSelect(cmd, cmd.Err()); cmd.Name() == "select" && cmd.Err() != nil {
					return failAll(cmds[i:], cmd.Err())
				}
			}
		}
	}
	flush()
	return firstError(cmds)
}

// publishTogether passes on the PUBLISHes at the start of cmds in one round trip, and returns how many those are.
// A cluster client would scatter them over the nodes, and so lose their order.
func publishTogether(ctx context.Context, cmds []redis.Cmder, passOn redis.ProcessPipelineHook) int {
	if end := slices.IndexFunc(cmds, func(cmd redis.Cmder) bool { return cmd.Name() != "publish" }); end >= 0 {
		cmds = cmds[:end]
	}
	if err := passOn(ctx, cmds); firstError(cmds) == nil {
		_ = failAll(cmds, err)
	}
	return len(cmds)
}

func (s *session) watch(ctx context.Context, table *table, cmd redis.Cmder) error {
	keys := cmd.Args()[1:]
	tokens := redis.NewIntSliceCmd(ctx, append([]any{"WATCHTOKEN"}, keys...)...)
	r := newRequest(ctx, table, tokens)
	if r == nil {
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
	table, err := s.table(ctx, cmds)
	if err != nil {
		return failAll(cmds, err)
	}
	queued := cmds[1 : len(cmds)-1]
	replies, err := s.exec(ctx, table, queued)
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

// runSpelledBlock runs a block whose MULTI and EXEC are commands of a plain pipeline. It returns how many commands that took.
func (s *session) runSpelledBlock(ctx context.Context, table *table, cmds []redis.Cmder) int {
	end := slices.IndexFunc(cmds, func(cmd redis.Cmder) bool { return cmd.Name() == "exec" })
	if end < 0 {
		_ = failAll(cmds, errOpenBlock)
		return len(cmds)
	}
	queued := cmds[1:end]
	replies, err := s.exec(ctx, table, queued)
	replay([]byte("+OK\r\n"), cmds[0])
	for _, cmd := range queued {
		if cmd.Err() == nil {
			replay([]byte("+QUEUED\r\n"), cmd)
		}
	}
	if cmds[end].SetErr(err); err == nil {
		replay(append(resp.AppendArray(nil, len(queued)), replies...), cmds[end])
	}
	return end + 1
}

// exec runs a block, and returns its commands' replies in wire form. A command that could not be queued gets its error.
func (s *session) exec(ctx context.Context, table *table, queued []redis.Cmder) ([]byte, error) {
	r := newBlock(ctx, table, s.takeGuards(), queued)
	if mixesIDs(queued) {
		return nil, errMixedIDs
	}
	if s.adapter.cluster != nil && len(slices.Compact(slices.Clone(r.slots))) > 1 {
		return nil, redis.ErrCrossSlot // a node would redirect some of its commands, and so would the next
	}
	s.adapter.settle(ctx, []*request{r})
	return r.blockReplies()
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
