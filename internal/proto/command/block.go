package command

import (
	"encoding/binary"
	"strconv"
	"unsafe"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// WatchToken is a key's state at the time of WATCH, as one element of the reply
// to WATCHTOKEN. Only the engine knows what it means.
type WatchToken int64

// Block gathers a connection's watched keys and queued commands into one
// payload. It copies what it is given. The zero value is empty.
type Block struct {
	// MaySpanSlots admits keys of any slot. No node takes the payload of a block that SpansSlots.
	MaySpanSlots bool
	// Wording is set by a connection that needs the block's Guard, or has one for it.
	Wording Wording

	spans                 bool
	key                   []byte
	hasKey                bool
	requestID             []byte
	keptKey               []byte
	idWatch               uint64
	flags                 payloadFlags
	watches               []byte
	body                  []byte
	count                 int
	decoded               int
	taking                Taking
	scriptHash            uint64
	staging               Staging
	publishes, mayPublish bool
	// hasRange says that a command is marked ReturnsRange, and namesKey that one has a key, which a request ID needs.
	hasRange, namesKey bool
	// startsKeyless says that the first has none.
	startsKeyless bool
	updates       bool
}

// Watch makes the block do nothing, and reply nil, if key has changed since
// token was read.
func (b *Block) Watch(key []byte, token WatchToken) error {
	if err := b.admit(key, true, len(key)); err != nil {
		return err
	}
	b.decoded += int(unsafe.Sizeof(Watch{}))
	b.watches = binary.AppendVarint(wire.AppendBytes(b.watches, key), int64(token))
	return nil
}

// Add queues a command that Parse accepted. After an error the block is as it
// was, and EXEC should abort.
func (b *Block) Add(c Command) error {
	switch {
	case c.Spec.Is(CarriesWatch):
		token, err := strconv.ParseInt(string(c.Args[2]), 10, 64)
		if err != nil {
			return ErrNotInteger
		}
		return b.Watch(c.Key, WatchToken(token))
	case !c.Spec.RunsInBlocks() || c.Spec.Is(PerPartition|FeedsCopies):
		return Error("ERR '" + c.Spec.Name + "' is not allowed inside a MULTI block")
	case c.RequestID != nil && b.count > 0:
		return errLateRequestID
	}
	body := c.appendBody(b.body)
	if err := b.admit(c.Key, c.HasKey, len(body)-len(b.body)); err != nil {
		return err
	}
	b.body = body
	b.count++
	b.spans = b.spans || b.MaySpanSlots && c.SpansSlots()
	b.hasRange = b.hasRange || c.Spec.Is(ReturnsRange)
	b.publishes, b.mayPublish = b.publishes || c.Spec.Is(Publishes) || c.ScriptMayPublish, b.mayPublish || c.MayPublish()
	b.startsKeyless = b.startsKeyless || b.count == 1 && !c.HasKey
	if c.HasKey && !b.namesKey && (requestid.IsKept(c.RequestID) || requestid.IsKept(b.requestID)) {
		b.keptKey = append([]byte{}, c.Key...)
	}
	b.namesKey = b.namesKey || c.HasKey
	b.updates = b.updates || c.Spec.Is(MayGrow) && c.Changes() && !c.Takes() || c.TakesAndUpdates() || b.publishes
	if b.taking.Add(&c); b.scriptHash == 0 && c.IsWritingScript() {
		b.scriptHash = c.ScriptHash()
	}
	b.staging.Add(&c)
	b.decoded += c.DecodedBytes()
	b.flags |= c.payloadFlags()
	b.requestID, b.idWatch = append(b.requestID, c.RequestID...), b.idWatch|c.IDWatch
	return nil
}

// admit checks that size more bytes about key fit the block, and notes its first key.
func (b *Block) admit(key []byte, hasKey bool, size int) error {
	switch {
	case len(b.watches)+len(b.body)+size > MaxCallBytes:
		return errCallTooLarge
	case hasKey && b.hasKey && !b.spans && !SameSlot(b.key, key):
		if !b.MaySpanSlots {
			return ErrCrossSlot
		}
		b.spans = true
	case hasKey && !b.hasKey:
		b.key, b.hasKey = append(b.key[:0], key...), true
	}
	return nil
}

// Check refuses a whole block for what no one command can show.
func (b *Block) Check() error {
	if len(b.requestID) > 0 && !b.namesKey {
		return ErrIDWithoutKey
	}
	return nil
}

// Key returns a key that routes the block. A block without one touches no data,
// and any partition can answer it.
func (b *Block) Key() (key []byte, ok bool) { return b.key, b.hasKey }

// SpansSlots reports whether the block's keys, watched ones too, lie in more than one slot.
func (b *Block) SpansSlots() bool { return b.spans }

// Len counts the queued commands.
func (b *Block) Len() int { return b.count }

// DecodedBytes is about the memory that the block takes in a decoded Call, beside its payload.
// For short commands that is many times the payload.
func (b *Block) DecodedBytes() int { return b.decoded }

// Writes reports whether the block must go through the log.
func (b *Block) Writes() bool { return b.flags&flagWrites != 0 }

// Publishes reports whether the block does so or has a command with ScriptMayPublish, and whether it may, counting all its scripts.
func (b *Block) Publishes() (does, may bool) { return b.publishes, b.mayPublish }

// Takes reports whether the block takes data.
func (b *Block) Takes() bool { return b.taking.Takes }

// PopKind is [Taking.PopKind] for the block.
func (b *Block) PopKind() PopKind { return b.taking.PopKind() }

// ScriptHash is [Command.ScriptHash] for the block's first script that may write, or zero.
func (b *Block) ScriptHash() uint64 { return b.scriptHash }

// RequestID returns nil unless the block is under ONCE.
func (b *Block) RequestID() []byte { return b.requestID }

// KeptKey returns the key that scopes the request ID, if that is a kept one, and else nil.
func (b *Block) KeptKey() []byte { return b.keptKey }

// Updates reports whether a command of the block may add data or publish.
func (b *Block) Updates() bool { return b.updates }

// Staging returns that of the block's commands together.
func (b *Block) Staging() Staging { return b.staging }

// MayBreakOff reports whether the block's reply may be streamed, with no stored copy to go on from, even through the gateway.
func (b *Block) MayBreakOff() bool { return b.hasRange && (!b.Writes() || b.startsKeyless) }

// HasRequestID reports whether the block is under ONCE.
func (b *Block) HasRequestID() bool { return len(b.requestID) > 0 }

// MayOutgrow is [Taking.MayOutgrow] for the block.
func (b *Block) MayOutgrow() bool { return b.taking.MayOutgrow }

// Reset drops the commands and the watches, and keeps the room for commands.
func (b *Block) Reset() { *b = Block{body: buffers.Reuse(b.body, maxKeptBlockBytes)} }

const maxKeptBlockBytes = 4 << 10

// AppendPayload appends the block's payload. Its reply is that of EXEC.
func (b *Block) AppendPayload(payload []byte) []byte {
	idWatch := b.idWatch
	if b.spans { // see idwatch.go
		idWatch = 0
	}
	return b.appendBody(appendHeader(payload, b.flags|flagBlock, b.requestID, idWatch))
}

func (b *Block) appendBody(payload []byte) []byte {
	payload = wire.AppendBytes(payload, b.watches)
	payload = binary.AppendUvarint(payload, uint64(b.count))
	return append(payload, b.body...)
}
