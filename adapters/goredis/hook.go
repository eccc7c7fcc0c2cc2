package goredis

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

// A hook takes a client's commands before go-redis sends them.
type hook struct {
	adapter *adapter
	// walks is set for a cluster client, whose SCAN and its kin cover all partitions.
	walks bool

	// go-redis gives a hook no sign of which Tx calls it. But it builds a chain of hooks for each client, Tx
	// and Conn: hook by hook, from the last that was added, and each with its DialHook first. building is
	// held from this hook's DialHook to that of its chainEnd, so all the parts of one chain share a session.
	building sync.Mutex
	session  atomic.Pointer[session]
	// client is the one that was adapted, and own is the session of its chain.
	client redis.UniversalClient
	own    *session

	// beneath is the rest of the first chain, which is the client's own. What is sent there passes no hook a second time.
	beneath link
}

func (h *hook) addTo(client redis.UniversalClient) {
	h.client, h.own = client, &session{hook: h}
	client.AddHook(chainEnd{h})
	client.AddHook(h)
}

func (h *hook) DialHook(next redis.DialHook) redis.DialHook {
	h.building.Lock()
	// AddHook builds a chain anew. If that is a Tx's or a Conn's, nothing says which session the old chain had.
	switch {
	case !isCalledBy("(*hooksMixin).AddHook"):
		h.session.Store(&session{hook: h})
	case isAddingHook(h.client):
		h.session.Store(h.own)
	default:
		h.session.Store(&session{hook: h, isOrphan: true})
	}
	return next
}

// currentSession gives a new one to the chains that go-redis builds for a single call.
// Such a chain may get another's by chance, which is harmless: it has no WATCH or block.
func (h *hook) currentSession() *session {
	if s := h.session.Load(); s != nil {
		return s
	}
	return &session{hook: h}
}

func (h *hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	if h.beneath.sendOne == nil {
		h.beneath.sendOne = next
	}
	if isCalledBy("(*fdEngine).hostHook") { // go-redis has queued the command already: see refuseFullDuplex
		return next
	}
	s := h.currentSession()
	return func(ctx context.Context, cmd redis.Cmder) error {
		if isOwn(ctx) || isHandshake(cmd) {
			err := next(ctx, cmd)
			s.noteSelect(cmd, err)
			if isOwn(ctx) && cmd.Name() == "auth" && isReply(err) && !verdictOf(err).isFault() {
				return loginError{err}
			}
			return err
		}
		return s.run(ctx, []redis.Cmder{cmd}, func(ctx context.Context, _ []redis.Cmder) error { return next(ctx, cmd) })
	}
}

func (h *hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	if h.beneath.sendAll == nil {
		h.beneath.sendAll = next
	}
	s, isAutomatic := h.currentSession(), isCalledBy("(*AutoPipeliner).dispatchCmds")
	return func(ctx context.Context, cmds []redis.Cmder) error {
		switch {
		case isOwn(ctx):
			return next(ctx, cmds)
		case !slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return !isHandshake(cmd) }):
			err := next(ctx, cmds)
			for _, cmd := range cmds {
				s.noteSelect(cmd, cmd.Err())
			}
			return err
		case isTxPipeline(cmds):
			return s.runBlock(ctx, cmds)
		case isAutomatic:
			_ = s.run(ctx, cmds, next) // go-redis would give one caller's error to all the others
			return nil
		}
		return s.run(ctx, cmds, next)
	}
}

type chainEnd struct{ hook *hook }

func (e chainEnd) DialHook(next redis.DialHook) redis.DialHook {
	if e.hook.session.Swap(nil) != nil {
		e.hook.building.Unlock()
	}
	return next
}

func (chainEnd) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (chainEnd) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func isTxPipeline(cmds []redis.Cmder) bool {
	last, isSlice := cmds[len(cmds)-1].(*redis.SliceCmd)
	return isSlice && last.Name() == "exec" && cmds[0].Name() == "multi"
}

// isHandshake reports whether go-redis sends such a command to get ready. Those can't wait for the table.
func isHandshake(cmd redis.Cmder) bool {
	switch cmd.Name() {
	case "hello", "auth", "select", "client", "readonly", "ping", "cluster", "command":
		return true
	}
	return false
}
