package session

import (
	"cmp"
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Errors of MULTI blocks.
const (
	ErrNestedMulti  command.Error = "ERR Command 'multi' not allowed inside a transaction"
	ErrWatchInMulti command.Error = "ERR Command 'watch' not allowed inside a transaction"
	ErrAborted      command.Error = "EXECABORT Transaction discarded because of previous errors."

	errExecWithoutMulti    command.Error = "ERR EXEC without MULTI"
	errDiscardWithoutMulti command.Error = "ERR DISCARD without MULTI"
)

// A Transaction is a connection's watched keys and its open MULTI block, if it
// has one.
type Transaction struct {
	block  *command.Block // nil until needed, which keeps idle connections small
	bytes  int
	open   bool
	doomed bool
	// revoked is the reply to EXEC, if the block is doomed because its user has changed.
	revoked command.Error
	// unguarded says that a WATCH has failed, and that its client may not know yet.
	unguarded bool
	guards    guards
	// selects says that the block has a SELECT, which takes effect at EXEC.
	selects bool
	// labels are those that the block's CLIENT commands give to session at EXEC.
	labels  map[*string]string
	session *Session
	// maySpanSlots holds for all the connection's blocks.
	maySpanSlots bool
}

// AllowAcrossSlots lets watches and queued commands have keys of any slot.
func (t *Transaction) AllowAcrossSlots() { t.maySpanSlots = true }

// MaySpanSlots reports whether AllowAcrossSlots has been called.
func (t *Transaction) MaySpanSlots() bool { return t.maySpanSlots }

// SpansSlots reports whether the keys so far lie in more than one slot.
func (t *Transaction) SpansSlots() bool { return t.block != nil && t.block.SpansSlots() }

// Block returns what has been watched and queued so far.
func (t *Transaction) Block() *command.Block { return t.ensureBlock() }

// Key returns the first that is watched or queued, if any.
func (t *Transaction) Key() (key []byte, hasKey bool) {
	if t.block == nil {
		return nil, false
	}
	return t.block.Key()
}

// Open reports whether MULTI has been given, and neither EXEC nor DISCARD since.
func (t *Transaction) Open() bool { return t.open }

// Bytes returns about how much memory the transaction holds, and will take once a node has decoded it.
func (t *Transaction) Bytes() int {
	return t.bytes + t.guards.bytes()
}

// Queues reports whether a command is to be passed to Queue rather than run.
func (t *Transaction) Queues(spec *command.Spec) bool {
	return t.open && !spec.Is(command.NeverQueued)
}

// Begin answers MULTI.
func (t *Transaction) Begin(dst []byte) []byte {
	if t.open {
		return t.Refuse(dst, ErrNestedMulti)
	}
	t.open, t.doomed = true, t.unguarded
	return resp.AppendOK(dst)
}

// beginDoomed opens a block that can only abort.
func (t *Transaction) beginDoomed() {
	t.guards.ofDoomed = cmp.Or(t.guards.ofDoomed, t.block.Guard())
	t.open, t.doomed, t.block, t.bytes = true, true, nil, 0
}

// replyOK takes the place in a block of a command that concerns only the session.
var replyOK, _ = command.Parse([][]byte{[]byte("SELECT"), []byte("0")})

// Queue adds a command to the open block, and appends QUEUED or an error.
func (t *Transaction) Queue(dst []byte, c command.Command) []byte {
	if c.Spec == replyOK.Spec {
		err := command.CheckDatabase(c.Args[1])
		if t.selects = err == nil; err != nil {
			t.session.NoteRefusal(c.Spec, c.Args)
			return t.Refuse(dst, err)
		}
	}
	if label, text := t.session.labelSetBy(c.Args); label != nil {
		if err := checkLabel(text); err != nil {
			return t.Refuse(dst, err)
		}
		if t.labels == nil {
			t.labels = map[*string]string{}
		}
		t.labels[label], c = string(text), replyOK
	}
	if err := t.ensureBlock().Add(c); err != nil {
		t.session.NoteRefusal(c.Spec, c.Args)
		return t.Refuse(dst, err)
	}
	t.bytes += c.DecodedBytes()
	for _, arg := range c.Args {
		t.bytes += len(arg)
	}
	if t.doomed {
		t.block, t.bytes = nil, 0
	}
	return resp.AppendStatus(dst, "QUEUED")
}

// Refuse appends the error for a request that cannot be run or queued. If a
// block is open, its EXEC will abort.
func (t *Transaction) Refuse(dst []byte, err error) []byte {
	t.Skip(nil)
	return resp.AppendError(dst, err.Error())
}

// Skip is told of a command that is neither run nor queued, whose spec may be nil. An open block ends with it, or else will abort.
func (t *Transaction) Skip(spec *command.Spec) {
	switch {
	case spec != nil && spec.Is(command.RunsBlock):
		t.abort()
	case spec == discardSpec:
		t.endBlock()
	case t.open:
		t.beginDoomed()
	}
}

var discardSpec = command.Lookup([]byte("discard"))

// RefuseExec is Refuse for an EXEC, which ends the block all the same.
func (t *Transaction) RefuseExec(dst []byte, err error) []byte {
	t.abort()
	return resp.AppendError(dst, "EXECABORT Transaction discarded because of: "+strings.TrimPrefix(err.Error(), "ERR "))
}

// FailWatch makes the next block abort, unless UNWATCH or ForgetFailedWatch comes before its MULTI.
func (t *Transaction) FailWatch() { t.unguarded = true }

// HasFailedWatch reports whether FailWatch is in force.
func (t *Transaction) HasFailedWatch() bool { return t.unguarded }

// ForgetFailedWatch lets later blocks run. One that is already open still aborts.
func (t *Transaction) ForgetFailedWatch() { t.unguarded = false }

// Empty reports whether the transaction has neither a block nor a watched key.
func (t *Transaction) Empty() bool { return !t.open && t.block == nil && !t.guards.awaitsResend }

// Watch makes the next block depend on a key's state at the time of its token.
func (t *Transaction) Watch(key []byte, token command.WatchToken) error {
	t.bytes += len(key)
	return t.ensureBlock().Watch(key, token)
}

// Discard answers DISCARD.
func (t *Transaction) Discard(dst []byte) []byte {
	if !t.open {
		return resp.AppendError(dst, errDiscardWithoutMulti.Error())
	}
	t.endBlock()
	return resp.AppendOK(dst)
}

// KeepsGuards reports whether the block may yet get the watches of one that was refused.
func (t *Transaction) KeepsGuards() bool { return len(t.guards.kept) > 0 }

// Exec ends the open block, and returns either the block to run or the error to reply.
func (t *Transaction) Exec() (*command.Block, error) {
	if !t.open {
		return nil, errExecWithoutMulti
	}
	if t.doomed {
		defer t.abort()
		return nil, cmp.Or(t.revoked, ErrAborted)
	}
	defer t.endBlock()
	if err := t.ensureBlock().Check(); err != nil {
		return nil, err
	}
	t.session.refused.database = t.session.refused.database && !t.selects
	for label, text := range t.labels {
		t.session.relabel(label, text)
	}
	block := t.ensureBlock()
	block.Wording = t.guards.wording
	t.guards.kept = block.Inherit(t.guards.kept)
	if dropped := t.guards.dropped; dropped != nil && block.Guard() == nil && dropped.MayHave(block.Wording) {
		return nil, errLostGuard
	}
	return block, nil
}

// Reset forgets the block and the watched keys. Outside a block, this is UNWATCH.
func (t *Transaction) Reset() { *t = Transaction{session: t.session, maySpanSlots: t.maySpanSlots} }

func (t *Transaction) ensureBlock() *command.Block {
	if t.block == nil {
		t.block = &command.Block{MaySpanSlots: t.maySpanSlots}
	}
	return t.block
}
