package blocksim

import (
	"slices"
	"strconv"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// hotBoard is hot once it exists, and shares its slot with a ticket. So is weekBoard, with the other.
const hotBoard, weekBoard = "{ana}board", "{ben}week"

var blocksBesideHotBoard = [][]string{
	{"EVAL return(redis.call('get',ARGV[1])) 1 {ana}declared {ana}ticket", "GET {ben}ticket"},
	{"GET {ana}ticket", "GET {ben}ticket"},
	{"INCRBY $w $n", "INCR {ben}ticket", "INCR {ana}ticket"},
	{"SET {ana}ticket $n PX 1", "SET {ben}ticket $n PX 1", "PERSIST {ana}ticket", "PERSIST {ben}ticket"},
	{"SET {ana}ticket $n PX 1", "COPY {ben}ticket max REPLACE", "PERSIST max", "PERSIST {ana}ticket"},
}

// The script scores unless its first key has the member.
const scoring = "EVAL return(redis.call('sismember',KEYS[1],'ana')==0)and(redis.call('incr',KEYS[3]))and(redis.call('zincrby',KEYS[2],ARGV[1],'ana')) 3 "

var blocksEndingAtHotBoard = [][]string{
	{"SADD $g ana", "ZINTER 2 $g " + hotBoard + " WITHSCORES"},
	{"ZINTERCARD 2 " + hotBoard + " $g", "SREM $g ana", "ZINCRBY " + hotBoard + " $n ana"},
	{scoring + "$g " + hotBoard + " eve $n", "GET eve"},
}

// refusalOfHotBoard returns the answer to a Prepare that names a hot board, or nil.
func (p *partition) refusalOfHotBoard(r *request) []byte {
	if r.Step == nil || r.Step.Kind != twophase.Prepare || r.Step.IsOpen && r.Step.MayHoldBoard {
		return nil
	}
	place := slices.IndexFunc(slices.Collect(r.Keys()), func(key []byte) bool {
		return (string(key) == hotBoard || string(key) == weekBoard) && p.history.ask("EXISTS "+string(key)).Int > 0
	})
	if place < 0 {
		return nil
	}
	answer := twophase.Answer{Outcome: twophase.Hot, FailedAt: place, Restores: uint64(r.Step.Slot)} // so hotBoard is the larger
	return resp.AppendBulk(nil, answer.AppendTrailer(resp.AppendError(nil, "ERR hot")))
}

func (w *world) drawBesideHotBoard() *operation {
	if w.IntN(2) == 0 {
		return w.newOperation(nil, w.fill("SET $t $n PX ")+" "+strconv.Itoa(1+w.IntN(16)))
	}
	lines := []string{w.fill("ZINCRBY " + hotBoard + " $n ana")}
	for _, form := range pick(w, blocksBesideHotBoard...) {
		lines = append(lines, w.fill(form))
	}
	if w.IntN(4) == 0 {
		lines = w.fillAll(pick(w, blocksEndingAtHotBoard...)...)
	}
	op := w.newOperation(pick(w, nil, w.newID()), lines...)
	op.keepsOrder, op.mayFindNoInstant = true, slices.ContainsFunc(op.commands, func(cmd command.Command) bool { return cmd.SpansSlots() })
	return op
}

// drawBeforeHotBoard has the board come and go, so that the retries of one block find it both hot and cold.
func (w *world) drawBeforeHotBoard() *operation {
	if w.IntN(4) == 0 {
		return w.newOperation(nil, "DEL "+hotBoard)
	}
	lines := []string{w.fill("INCRBY $w $n"), w.fill("ZINCRBY " + hotBoard + " $n ana"), w.fill("INCRBY $w $n")}
	op := w.newOperation(w.newID(), pick(w, lines, lines, lines[:2], lines[1:])...)
	if w.IntN(4) == 0 {
		w.addGuard(op)
	}
	return op
}

func TestReferralToAHotBoard(t *testing.T) {
	search(t, func(w *world) { w.runAmidExpiry(w.drawBeforeHotBoard) })
}

func TestHotPivot(t *testing.T) {
	search(t, func(w *world) { w.runAmidExpiry(w.drawBesideHotBoard) })
}
