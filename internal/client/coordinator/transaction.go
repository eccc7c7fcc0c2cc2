package coordinator

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A Request is a block with at least one key. Its memory must not change until the transaction has ended.
type Request struct {
	Watches []command.Watch
	// Commands are as command.Parse returns them. The first may have a request ID. One that spans slots must be Supported.
	Commands []command.Command
	// Bare says that the one command came without MULTI, so that its reply is in no array.
	Bare bool
	// HidesOwnID says that nobody will retry under Result.ID. A block without a request ID then needs no referral to change its pivot.
	HidesOwnID bool
	// User names a restricted user for whom a gateway has checked the commands. That user's own client may then retry the block.
	User string
	// PopsAgain says that the one command is a blocking pop with time left. If it finds nothing, the block ends as if a watch had failed.
	PopsAgain bool
	// Referral, if set, is stored under the request ID and becomes the reply, if a limit keeps the block from running.
	Referral command.Error
	// Crossings, Boards and Lines are shared by a client's transactions, and may be nil.
	Crossings *Crossings
	Boards    *Boards
	Lines     *Lines
	// OnReady, if set, says that the block is in a pipeline. It is called whenever TakeTurn may have a new answer, and must not block.
	OnReady func()
	// Detours is shared by the blocks of that pipeline, and may be nil.
	Detours *Detours
	// Interpreter, if set, lets the keys of a script span slots too.
	Interpreter Interpreter
}

// A Host does a transaction's I/O. Its methods must not block. It may run only one of the transaction's functions
// at a time, and none from inside these methods, unless they say so.
type Host interface {
	// Now returns the cluster's time, as far as it is known.
	Now() time.Time
	// NewID returns a fresh generated request ID that a slot's partition would accept, and Era the era that this would name.
	NewID(clustermap.Slot) []byte
	Era(clustermap.Slot) int64
	// WhenServing runs ready, perhaps at once, when the slot of a key is likely to have a primary, or else with the error.
	// While the pivot has none, whatever an attempt locks stays locked.
	WhenServing(key []byte, ready func(error))
	// Send takes a message to its slot's primary, as often as need be, and calls its Receive once.
	Send(*Message)
	// After runs a function once the delay has passed. Any transaction with the same Lines may call it.
	After(time.Duration, func())
	// Answer is called once. Messages that unlock keys may follow it, and so may the work of a line that the transaction has started.
	Answer(Result)
	// Forget asks for a twophase.Forget of an attempt, in the slot of a key. That can wait for others, or be lost.
	Forget(key, attempt []byte)
}

// A Message is a step on its way: twophase.Command with Key and Payload.
type Message struct {
	Kind         twophase.Kind
	Slot         clustermap.Slot
	Key, Payload []byte
	// Waits says that its node may hold it for a lock. It must hold up no other message meanwhile.
	Waits bool
	// IsInStream marks a Decide that must go behind the earlier commands of its pipeline, and before the later ones. If its answer
	// is not [twophase.Answer.IsFinal], those must wait for the block's end, or be given up. They must be if it gets an error.
	IsInStream bool

	share *share
}

// IsAwaited reports whether the attempt of a Prepare still wants its vote.
func (m *Message) IsAwaited() bool {
	phase := m.share.attempt.phase
	return phase == preparing || phase == probing
}

// A Delivery is what became of a message: the bulk string of its reply, or an error.
type Delivery struct {
	Answer []byte
	Err    error
	// Repeated says that a copy whose reply was not seen may have arrived, or may yet.
	Repeated bool
}

// A Result has either a protocol-neutral Reply, which may be an error, or the Err for which the transaction has failed.
type Result struct {
	Reply []byte
	Err   error
	// InDoubt says that the block may take effect despite Err.
	InDoubt bool
	// ID is the request ID of the last attempt, if it had one, and Key its scope. A block in doubt has the ID to repeat it under.
	ID, Key []byte
}

// A Transaction is one request, over all its attempts.
type Transaction struct {
	Request
	host Host
	// givenID is the caller's request ID. Without one, each attempt that writes makes its own.
	givenID []byte
	// pivotKey is firstKey until a hot board changes it.
	firstKey, pivotKey []byte
	age                int64
	writes             bool
	// isProgram says that a command spans slots.
	isProgram bool
	// votes says that its shares must vote, though they could be open.
	votes bool
	// hasLongReplies says that the last trials of its open shares have returned more than longestOpenReplies.
	hasLongReplies bool
	// scratchName sets the transaction's temporary keys apart, and seeds its scripts. So each attempt is likely to want the same keys.
	scratchName []byte

	contention
	referrals
	timing
	turns
	// unnamed has the keys that its scripts within one slot have used without declaring them.
	unnamed map[clustermap.Slot][][]byte
	// line is set while the transaction waits in one, or rides in its convoy. goesAlone says that such a convoy has failed.
	line      *line
	goesAlone bool
	// convoy is set if the transaction is the block of one.
	convoy *convoy

	current   *attempt // nil before the first, and between two
	misdated  int      // attempts that were refused for their date
	peeks     int      // attempts that read without locks
	effect    effect
	stoppedBy error
	answered  bool
}

// New returns a transaction that has yet to Start.
func New(host Host, request Request) *Transaction {
	t := &Transaction{Request: request, host: host, turns: turns{awaitsTurn: request.OnReady != nil}}
	if t.Crossings == nil {
		t.Crossings = new(Crossings)
	}
	if t.Detours == nil {
		t.Detours = new(Detours)
	}
	if t.Boards == nil {
		t.Boards = new(Boards)
	}
	if len(t.Watches) > 0 {
		t.pivotKey = t.Watches[0].Key
	}
	for i := range slices.Backward(t.Commands) {
		cmd := &t.Commands[i]
		t.givenID, t.writes, t.isProgram = cmd.RequestID, t.writes || cmd.Writes(), t.isProgram || cmd.SpansSlots()
		if cmd.HasKey {
			t.pivotKey = cmd.Key
		}
	}
	t.firstKey = t.pivotKey
	return t
}

// IsProgram reports whether the transaction's functions switch to a coroutine. They may then take long, and must not run on a locked thread.
func (t *Transaction) IsProgram() bool { return t.isProgram }

// Start makes attempts until one has an outcome, or Stop is called.
func (t *Transaction) Start() {
	t.age = t.host.Now().UnixMicro()
	t.tryAgain()
}

func (t *Transaction) tryAgain() {
	if t.answered {
		return
	}
	t.host.WhenServing(t.pivotKey, func(err error) {
		switch {
		case t.answered:
		case err != nil:
			t.answer(Result{Err: err})
		case t.joinLine():
		default:
			t.current = t.newAttempt()
			t.current.begin()
		}
	})
}

// Stop ends the transaction with the cause. If the pivot has been asked to decide, that takes its word, which may be that it has committed.
func (t *Transaction) Stop(cause error) {
	if t.answered || t.stoppedBy != nil {
		return
	}
	t.stoppedBy = cause
	switch a := t.current; {
	case t.line != nil:
		t.leaveLine(riderPatience)
	case a == nil:
		t.answer(Result{Err: cause})
	case a.withheld != nil:
		a.release()
	case a.phase == collecting: // its replies may yet come
	case t.effect == undecided:
		a.giveUp()
	default:
		a.abortAlone()
		t.answer(Result{Err: cause})
	}
}

// Abandon follows Stop, and answers without waiting any longer for the pivot's word, or for a committed block's messages.
func (t *Transaction) Abandon() {
	switch {
	case t.answered:
	case t.line != nil:
		t.leaveLine(0)
		t.answer(Result{Err: t.stoppedBy})
	case t.current != nil && t.current.withheld != nil:
		t.current.release()
	default:
		t.answer(Result{Err: t.stoppedBy})
	}
}

// mostMisdated lets the host learn the time, and the eras of the block's partitions. A caller's own ID may stay wrong.
const mostMisdated = 3

const errTimeStepped command.Error = "TRYAGAIN the cluster's time has just stepped; the block was not run"

// fail ends the transaction, unless another attempt can correct the date of its request IDs.
func (t *Transaction) fail(err error) {
	switch _, isMisdated := requestid.ParseRefusal(err.Error()); {
	case !isMisdated || t.mayHaveWritten():
	case t.misdated < mostMisdated:
		t.misdated++
		t.retry(t.nextPause())
		return
	case t.givenID == nil || requestid.IsKept(t.givenID): // the date was not the caller's, who must not be told to give up
		err = errTimeStepped
	}
	t.answer(Result{Err: err})
}

// Receive takes what became of the message. It may keep the delivery's memory.
func (m *Message) Receive(d Delivery) {
	var answer twophase.Answer
	if d.Err == nil {
		answer, d.Err = twophase.ParseAnswer(d.Answer)
		d.Repeated = d.Repeated || d.Err != nil
	} else if refusalOf(d.Err) == command.InDoubt {
		d.Err, d.Repeated = errUnanswered, true
	}
	switch a := m.share.attempt; {
	case m.Kind == twophase.Prepare && a.phase == probing:
		a.takeProbe(answer)
	case m.Kind == twophase.Prepare:
		a.takeVote(m.share, answer, d)
	case m.Kind == twophase.Peek:
		a.takePeek(m.share, answer)
	case m.Kind == twophase.Finish && a.phase == collecting:
		a.takeCollected(m.share, answer, d)
	case m.Kind == twophase.Finish:
		a.takeFinish(m.share, answer)
	default:
		a.takeWord(m, answer, d)
	}
}

const errUnanswered command.Error = "CLUSTERDOWN a partition did not answer a step of the block"

func refusalOf(err error) command.Refusal { return command.Error(err.Error()).Refusal() }
