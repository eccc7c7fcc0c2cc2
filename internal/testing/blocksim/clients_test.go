package blocksim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The keys are few, so that blocks collide. Some share a slot, and some only a partition. Tickets expire.
var (
	wallets = []string{"{ana}gold", "{ana}gems", "ben", "max", "eve"}
	tickets = []string{"{ana}ticket", "{ben}ticket"}
	queues  = []string{"{max}queue", "queue"}
	guilds  = []string{"{eve}guild", "guild"}
)

func readsOfAllKeys() []string {
	lines := []string{"ZRANGE board 0 -1 WITHSCORES", "ZRANGE " + hotBoard + " 0 -1 WITHSCORES", "ZRANGE " + weekBoard + " 0 -1 WITHSCORES"}
	for _, key := range slices.Concat(wallets, tickets) {
		lines = append(lines, "GET "+key)
	}
	for i := range queues {
		lines = append(lines, "LRANGE "+queues[i]+" 0 -1", "SMEMBERS "+guilds[i])
	}
	return lines
}

// In a form, $w, $t, $q and $g stand for a key of each kind, and $n for a new number.
var (
	formsInOneSlot = []string{
		"INCRBY $w $n", "INCRBY $w $n", "STRICT INCRBY $w $n", "GET $w", "GET $w", "SET $w $n", "SET $w frozen", "DEL $w",
		"ZINCRBY board $n ana", "ZSCORE board ana", "RPUSH $q $n", "LPOP $q", "LLEN $q", "SADD $g $n", "SCARD $g",
		"INCR $t", "GET $t", "PERSIST $t",
	}
	formsAcrossSlots = []string{
		"MGET $w $t $w", "MSET $w $n $w $n", "MSETNX $w $n $w $n", "DEL $w $t", "EXISTS $t $q",
		"RENAME $w $w", "COPY $w $w", "LMOVE $q $q LEFT RIGHT", "SUNIONSTORE $g $g $g",
	}
	// These leave no expiry behind, so their replies are those of a history whose time stands still.
	blocksOnTickets = [][]string{
		{"GET {ana}ticket", "GET {ben}ticket"},
		{"INCRBY $w $n", "GET {ben}ticket", "GET {ana}ticket"},
		{"INCR {ben}ticket", "EXISTS {ana}ticket $q"},
		{"SET {ana}ticket $n PX 1", "RENAME {ana}ticket {ben}ticket", "PERSIST {ben}ticket"},
		{"SET {ben}ticket $n PX 2", "COPY {ben}ticket {ana}ticket REPLACE", "PTTL {ana}ticket", "PERSIST {ana}ticket", "PERSIST {ben}ticket"},
	}
	formsThatRelay = []string{"LMOVE $q $q LEFT RIGHT", "LMOVE queue {max}queue RIGHT RIGHT", "LMPOP 2 $q $q LEFT", "COPY $w $w REPLACE"}
)

func parse(line string) command.Command {
	cmd, _ := command.Parse(bytes.Fields([]byte(line))) // its keys may span slots
	return cmd
}

func (w *world) fill(form string) string {
	words := strings.Fields(form)
	for i, word := range words {
		if word == "$n" {
			w.names++
			words[i] = strconv.Itoa(w.names)
		} else if word[0] == '$' {
			words[i] = pick(w, [...][]string{wallets, tickets, queues, guilds}[strings.IndexByte("wtqg", word[1])]...)
		}
	}
	return strings.Join(words, " ")
}

// An operation is one block of a client, over all its retries.
type operation struct {
	lines    []string
	commands []command.Command
	watches  []command.Watch
	guards   []guard
	user     string
	began    time.Duration
	// twin has the same request ID and the opposite order, as after a careless retry.
	twin *operation
	// isInOneSlot has it go straight to its primary, as one command does.
	isInOneSlot bool
	// mayFindNoInstant says that its shares vote beside a hot board, and findsNoInstant that it has been refused for that.
	mayFindNoInstant, findsNoInstant bool
	// keepsOrder says that it gets no twin.
	keepsOrder bool
	// peeksFor is set, and nothing else, if this stands for the read at the pivot of a block that takes no locks.
	peeksFor *operation
	// runs are its places in the serial history.
	runs []*run
	// given has the replies of those that a client has seen.
	given [][]byte
}

// A guard is a watch or an IFVERSION.
type guard struct {
	key           string
	serialVersion int64
}

func (w *world) newOperation(id []byte, lines ...string) *operation {
	op := &operation{lines: lines, began: w.now}
	for _, line := range lines {
		op.commands = append(op.commands, parse(line))
	}
	op.commands[0].RequestID = id
	return op
}

func (op *operation) String() string {
	return fmt.Sprintf("%s %q with the guards %v", op.commands[0].RequestID, op.lines, op.guards)
}

func (op *operation) writes() bool {
	return slices.ContainsFunc(op.commands, func(cmd command.Command) bool { return cmd.Writes() })
}

func (op *operation) hasSucceeded() bool { return len(op.runs) > 0 && !resp.IsError(op.runs[0].reply) }

func (op *operation) isStoppedByWatch(reply []byte) bool {
	return len(op.watches) > 0 && bytes.Equal(reply, resp.AppendNullArray(nil))
}

func (w *world) drawOperation() *operation {
	id := pick(w, nil, w.newID(), w.newID())
	if id != nil && w.now%4 == 0 {
		id = requestid.Kept(id, requestid.MaxKeepSeconds)
	}
	switch w.IntN(13) {
	case 12:
		reads := readsOfAllKeys()
		return w.newOperation(nil, pick(w, reads...), pick(w, reads...), w.fill("GET $w"))
	case 0:
		return w.newOperation(id, w.fill("SET $t $n PX ")+" "+strconv.Itoa(1+w.IntN(40)))
	case 1, 2, 3:
		return w.newOperation(id, w.fill(pick(w, formsInOneSlot...)))
	}
	lines := make([]string, 2+w.IntN(3))
	for i := range lines {
		if lines[i] = w.fill(pick(w, formsInOneSlot...)); w.IntN(8) == 0 {
			lines[i] = w.fill(pick(w, formsAcrossSlots...))
		}
	}
	op := w.newOperation(id, lines...)
	for w.IntN(4) == 0 {
		w.addGuard(op)
	}
	return op
}

// drawOnTickets sets a ticket that is about to expire, or uses both.
func (w *world) drawOnTickets() *operation {
	if w.IntN(2) == 0 {
		return w.newOperation(nil, w.fill("SET $t $n PX ")+" "+strconv.Itoa(1+w.IntN(8)))
	}
	var lines []string
	for _, form := range pick(w, blocksOnTickets...) {
		lines = append(lines, w.fill(form))
	}
	return w.newOperation(pick(w, nil, w.newID()), lines...)
}

// drawHabit returns the forms of a block that a crowd repeats. Many depend on the data that the last such block has left.
func (w *world) drawHabit() []string {
	forms := pick(w, formsInOneSlot, formsAcrossSlots, formsThatRelay)
	return []string{pick(w, "INCRBY $w $n", "RPUSH $q $n", pick(w, forms...)), pick(w, forms...), "INCRBY eve $n"}[:2+w.IntN(2)]
}

// drawCrowding mostly follows one of the habits, with no request ID, so that the block may run together with others.
func (w *world) drawCrowding(habits ...[]string) *operation {
	if w.IntN(6) == 0 {
		return w.drawOperation()
	}
	var lines []string
	for _, form := range pick(w, habits...) {
		lines = append(lines, w.fill(form))
	}
	return w.newOperation(nil, lines...)
}

// addGuard reads a key now, unless it is locked, and has the operation depend on that.
func (w *world) addGuard(op *operation) {
	guarded, isWatch := &op.commands[w.IntN(len(op.commands))], w.IntN(2) == 0
	key := string(guarded.Key)
	if isWatch {
		key = pick(w, wallets...)
	}
	read, reply := parse("WATCHTOKEN "+key), &call.Reply{}
	if w.machine.read(w.partitionOf(clustermap.SlotOf(key)).id, 0, call.New(read.AppendPayload(nil)), reply) != call.Finished {
		return
	}
	op.guards = append(op.guards, guard{key, w.history.ask("VERSION " + key).Int})
	if token := valueOf(reply.Body).Elements[0].Int; isWatch {
		op.watches = append(op.watches, command.Watch{Key: []byte(key), Token: command.WatchToken(token)})
	} else {
		guarded.Version, guarded.HasVersion = uint64(max(token, 0)), true
	}
}

// try sends an operation once: to its primary if it is one command, and otherwise through a gateway. It passes on nil for a setback.
func (w *world) try(op *operation, done func(reply []byte)) {
	wasSettled := len(op.runs) > 0
	finish := func(reply []byte) {
		if reply == nil || command.RefusalIn(reply) != command.NotRefused {
			op.findsNoInstant = op.mayFindNoInstant && strings.Contains(string(reply), "kept expiring")
			done(nil)
			return
		}
		w.history.checkReply(op, reply, wasSettled)
		done(reply)
	}
	if len(op.commands) > 1 && !op.isInOneSlot {
		w.coordinate(op, func(result coordinator.Result) {
			if result.Err != nil && !result.InDoubt && command.Error(result.Err.Error()).Refusal() != command.NotRefused {
				result.Reply = resp.AppendError(nil, result.Err.Error())
			}
			finish(result.Reply)
		})
		return
	}
	var block command.Block
	for _, cmd := range op.commands {
		must(0, block.Add(cmd))
	}
	w.partitionOf(clustermap.SlotOf(op.commands[0].Key)).ask(block.AppendPayload(nil), op, finish)
}

// perform tries an operation until it has a reply, if its request ID allows that.
func (w *world) perform(op *operation, done func()) {
	mayRetry := op.commands[0].RequestID != nil && w.now-op.began < 2*idRetention
	if mayRetry && w.strikes("needless retries", 0.15) {
		again := op
		if len(op.guards) == 0 && op.twin == nil && w.IntN(2) == 0 {
			again = w.reverse(op)
		}
		w.after(w.lasting(w.anyDuration()/16), func() { w.try(again, func([]byte) {}) })
	}
	calm := w.now > max(w.calmAt, w.faultsEnd)
	w.try(op, func(reply []byte) {
		switch isFresh := w.now-op.began < idRetention-time.Second; {
		case op.findsNoInstant:
			w.counts["blocks that find no instant"]++
			done()
		case reply == nil && calm && isFresh:
			w.fail("no progress", "%v has failed without a fault", op)
		case reply == nil && mayRetry && !calm:
			w.after(w.upTo(time.Millisecond+min(w.now-op.began, time.Second)), func() { w.perform(op, done) })
		default:
			done()
		}
	})
}

func (w *world) reverse(op *operation) *operation {
	lines := slices.Clone(op.lines)
	if slices.Reverse(lines); op.keepsOrder || slices.Equal(lines, op.lines) || strings.Contains(op.lines[0], " PX ") { // which would leave an expiry behind
		return op
	}
	op.twin = w.newOperation(op.commands[0].RequestID, lines...)
	op.twin.twin, op.twin.began = op, op.began
	return op.twin
}

// startClient performs so many operations, one after another.
func (w *world) startClient(count int, draw func() *operation, each func(*operation)) {
	if count == 0 {
		return
	}
	w.busyClients++
	w.after(w.upTo(5*time.Millisecond), func() {
		op := draw()
		w.perform(op, func() {
			each(op)
			w.busyClients--
			w.startClient(count-1, draw, each)
		})
	})
}
