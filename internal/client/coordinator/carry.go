package coordinator

import (
	"fmt"
	"slices"
	"strconv"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// These recipes are for commands whose data flows from key to key. They run the command itself within one slot, with scratch keys
// in place of those that lie elsewhere, and carry values between the two. A scratch key is deleted by the share that makes it, so nobody sees it.

// What one command may carry between slots. It passes through the coordinator, and then the log.
const maxCarriedElements, maxCarriedBytes = 50_000, 2 << 20

var errTooLargeToCarry = errorReply(fmt.Errorf("%w %d elements and %d bytes at most from other slots; give its keys one {hash tag}",
	command.ErrCarriesTooMuch, maxCarriedElements, maxCarriedBytes))

// A kind has the commands that carry the values of one type.
type kind struct {
	length, read string
	readOptions  []string
	write        string
	// scoresFirst says that write takes each pair the other way round.
	scoresFirst bool
}

var (
	stringKind = &kind{length: "STRLEN", read: "GET", write: "SET"}
	listKind   = &kind{length: "LLEN", read: "LRANGE", readOptions: []string{"0", "-1"}, write: "RPUSH"}
	setKind    = &kind{length: "SCARD", read: "SMEMBERS", write: "SADD"}
	hashKind   = &kind{length: "HLEN", read: "HGETALL", write: "HSET"}
	boardKind  = &kind{length: "ZCARD", read: "ZRANGE", readOptions: []string{"0", "-1", "WITHSCORES"}, write: "ZADD", scoresFirst: true}
	kinds      = []*kind{stringKind, listKind, setKind, streamKind, hashKind, boardKind}
)

func (k *kind) reading(key []byte) *command.Command {
	if k == streamKind {
		return readingStream(key)
	}
	args := [][]byte{key}
	for _, option := range k.readOptions {
		args = append(args, []byte(option))
	}
	return newCommand(k.read, args...)
}

// writing returns the command that gives an absent key what reading has returned.
func (k *kind) writing(key, read []byte) *command.Command {
	value := valueOf(read)
	switch k {
	case stringKind:
		return newCommand(k.write, key, value.Bytes)
	case streamKind:
		return writingStream(key, value)
	}
	args := append(make([][]byte, 0, 1+len(value.Elements)), key)
	for i := range value.Elements {
		if k.scoresFirst {
			i ^= 1
		}
		args = append(args, value.Elements[i].Bytes)
	}
	return newCommand(k.write, args...)
}

var errUncarriedType = errorReply(command.Error("CROSSSLOT a value of this type can't be taken from another slot; give the keys one {hash tag}"))

// inspect returns the kinds of some keys, with nil for an absent one, or else the reason why they can't be carried.
// If that is one sorted set's size, board is its key.
func (a *attempt) inspect(keys ...[]byte) (found []*kind, board, failure []byte) {
	var questions []*command.Command
	for _, key := range keys {
		questions = append(questions, holding(key))
		for _, k := range kinds {
			questions = append(questions, newCommand(k.length, key))
		}
	}
	found = make([]*kind, len(keys))
	var elements, bytes int64
	for i, replies := 0, a.try(questions...); i < len(keys); i, replies = i+1, replies[1+len(kinds):] {
		if valueOf(replies[0]).Int == 0 {
			continue
		}
		var length int64
		switch found[i], length = kindAmong(replies[1:]); found[i] {
		case nil:
			return nil, nil, errUncarriedType
		case stringKind:
			bytes += length
		default:
			if elements += length; found[i] == boardKind && length > maxCarriedElements {
				board = keys[i]
			}
		}
	}
	if elements > maxCarriedElements || bytes > maxCarriedBytes {
		return nil, board, errTooLargeToCarry
	}
	return found, nil, nil
}

// kindAmong finds the kind whose command for the length has not met the wrong type.
func kindAmong(lengths [][]byte) (*kind, int64) {
	for i, k := range kinds {
		if !resp.IsError(lengths[i]) {
			return k, valueOf(lengths[i]).Int
		}
	}
	return nil, 0
}

// gather is for a command that only reads its keys after the first. It brings them to the slot of that one, or to a hot pivot.
// One that stores nothing also goes to a board that is too large to carry, so it does not fail when the board cools.
func gather(a *attempt, cmd *command.Command) []byte {
	if a.endsAtPivot(cmd) && mayEndIn(cmd, a.pivot().slot) {
		return a.gatherAt(a.pivot().key, cmd, true, false)
	}
	return a.gatherAt(cmd.Key, cmd, false, !cmd.Changes())
}

func (a *attempt) gatherAt(home []byte, cmd *command.Command, endsAtPivot, mayMove bool) []byte {
	var remote [][]byte
	standIns := map[string][]byte{}
	local := parse(cmd.ArgsRenaming(func(key []byte) []byte {
		if command.SameSlot(key, home) {
			return key
		}
		if standIns[string(key)] == nil {
			standIns[string(key)], remote = a.scratchKey(home, len(remote)), append(remote, key)
		}
		return standIns[string(key)]
	}))
	found, board, failure := a.inspect(remote...)
	if board != nil && mayMove {
		return a.gatherAt(board, cmd, false, false)
	} else if failure != nil {
		return failure
	}
	var reads, writes []*command.Command
	for i, k := range found {
		if k != nil {
			reads = append(reads, k.reading(remote[i]))
		}
	}
	values := a.try(reads...)
	if failure := checkCarried(values...); failure != nil {
		return failure
	}
	var scratch [][]byte
	for i, k := range found {
		scratch = append(scratch, standIns[string(remote[i])])
		if k != nil {
			writes, values = append(writes, k.writing(scratch[i], values[0])), values[1:]
		}
	}
	if endsAtPivot {
		for _, write := range writes {
			a.leaveToPivot(write, twophase.Ending{IsUnshown: true})
		}
		local.Strict = cmd.Strict
		a.leaveToPivot(local, twophase.Ending{})
		a.leaveToPivot(newCommand("DEL", scratch...), twophase.Ending{IsUnshown: true})
		return nil
	}
	mark := len(a.calls)
	replies := a.try(append(writes, local, newCommand("DEL", scratch...))...)
	if failure := firstError(replies[:len(writes)]); failure != nil {
		return failure
	}
	if !cmd.Changes() {
		a.undo(mark)
	}
	return replies[len(writes)]
}

func checkCarried(values ...[]byte) (failure []byte) {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	if size > maxCarriedBytes {
		return errTooLargeToCarry
	}
	return firstError(values)
}

// relayValue is for a command that gives its second key the whole value of its first.
func relayValue(a *attempt, cmd *command.Command) []byte {
	found, _, failure := a.inspect(cmd.Key)
	switch {
	case failure != nil:
		return failure
	case found[0] == nil:
		return a.try(between(cmd, a.scratchKey(cmd.KeyAt(1), 0), cmd.KeyAt(1)))[0]
	}
	return a.relay(cmd, found[0])
}

func relayListElement(a *attempt, cmd *command.Command) []byte { return a.relay(cmd, listKind) }

func relaySetMember(a *attempt, cmd *command.Command) []byte {
	reply := a.relay(cmd, setKind)
	if value := valueOf(reply); value.Kind != resp.Int || value.Int != 0 {
		return reply
	}
	// A set that lacks the member still needs a destination that could have taken it.
	checks := a.try(holding(cmd.Key), newCommand("SREM", cmd.KeyAt(1), a.scratchName))
	if valueOf(checks[0]).Int == 0 {
		return reply
	}
	return checks[1]
}

// relay runs a command from its source to a scratch key, carries that over, and runs it again from there to its destination.
func (a *attempt) relay(cmd *command.Command, k *kind) []byte {
	mark, source, destination := len(a.calls), cmd.KeyAt(0), cmd.KeyAt(1)
	out, in := a.scratchKey(source, 0), a.scratchKey(destination, 0)
	sending := []*command.Command{between(cmd, source, out), k.reading(out), newCommand("PEXPIRETIME", out)}
	if k == hashKind {
		sending = append(sending, newCommand("HEXPIRIES", out))
	}
	sent := a.try(append(sending, newCommand("DEL", out))...)
	reply, value, expiries, hasLeft := sent[0], sent[1], sent[2:len(sending)], valueOf(sent[len(sending)]).Int > 0
	if !hasLeft {
		return reply
	}
	if failure := checkCarried(value); failure != nil {
		return failure
	}
	if failure := firstError(expiries); failure != nil {
		return failure
	}
	// The expiries come last, since they may have passed by that partition's clock.
	receiving := []*command.Command{k.writing(in, value), between(cmd, in, destination), newCommand("DEL", in)}
	received := a.try(append(receiving, expiring(destination, expiries)...)...)
	if outcome := valueOf(received[1]); outcome.Kind == resp.Int && outcome.Int == 0 {
		a.undo(mark)
		received = received[:2] // the expiries have met some other value
	}
	if failure := firstError(received); failure != nil {
		return failure
	}
	return received[1]
}

// expiring returns the commands that give a key the replies of PEXPIRETIME and, for a hash, HEXPIRIES.
func expiring(key []byte, replies [][]byte) (commands []*command.Command) {
	var fields []resp.Value
	if len(replies) > 1 {
		fields = valueOf(replies[1]).Elements
	}
	for pair := range slices.Chunk(fields, 2) {
		commands = append(commands, newCommand("HPEXPIREAT", key, asArgument(pair[1]), []byte("FIELDS"), []byte("1"), pair[0].Bytes))
	}
	if expiry := valueOf(replies[0]).Int; expiry > 0 {
		commands = append(commands, newCommand("PEXPIREAT", key, strconv.AppendInt(nil, expiry, 10)))
	}
	return commands
}

// between returns the command for two other keys, which share a slot.
func between(cmd *command.Command, keys ...[]byte) *command.Command {
	return parse(cmd.ArgsRenaming(func([]byte) (key []byte) {
		key, keys = keys[0], keys[1:]
		return key
	}))
}

// scratchKey returns a key in the slot of another, which only this transaction uses.
func (a *attempt) scratchKey(beside []byte, number int) []byte {
	return fmt.Appendf(nil, "%s{%d}%s:%d", feed.ScratchPrefix, slotTags()[clustermap.SlotOf(beside)], a.scratchName, number)
}

// slotTags has for each slot a number whose digits hash to it.
var slotTags = sync.OnceValue(func() *[clustermap.SlotCount]int32 {
	var tags [clustermap.SlotCount]int32
	for number, left := 1, len(tags); left > 0; number++ {
		if tag := &tags[clustermap.SlotOf(strconv.Itoa(number))]; *tag == 0 {
			*tag = int32(number)
			left--
		}
	}
	return &tags
})
