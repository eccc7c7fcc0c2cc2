package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func TestMatchesWaitForAKeyAtTheGatewayForAsLongAsTheirLineMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		c := &Client{identity: new(identity)}
		waitIn := func(slot clustermap.Slot) *Transaction {
			match := &Transaction{caller: Caller{client: c}, opens: true}
			match.caller.turn.Patient, match.permit.hasHadTurn = true, true
			(*host)(match).Send(&coordinator.Message{Kind: twophase.Prepare, Slot: slot, Waits: true})
			return match
		}
		leave := func(match *Transaction, isAnswered bool) keptStep {
			return c.identity.slotLines.leave(match, match.inLine.message, isAnswered)
		}
		var line []*Transaction
		for i := range mostAtSlot + 2 {
			if line = append(line, waitIn(1)); len(line[i].outbox) > 0 != (i < mostAtSlot) {
				t.Fatalf("number %d has sent %d steps", i, len(line[i].outbox))
			}
		}
		elsewhere, last := waitIn(2), line[len(line)-1]
		if len(elsewhere.outbox) == 0 {
			t.Error("a match waits for the line of another slot")
		}
		if leave(line[0], false).transaction != line[mostAtSlot] || last.timeLeft(timeout) != 0 {
			t.Error("a failure does not make room for the next, or counts as progress")
		}
		if leave(line[1], true); last.timeLeft(timeout) != timeout || elsewhere.timeLeft(timeout) != 0 {
			t.Error("a vote is not progress for just those behind it")
		}
		for _, match := range line[2:] {
			time.Sleep(timeout / 2)
			leave(match, true)
		}
		if line[1].timeLeft(timeout) != 0 {
			t.Error("a match that has left the line never times out")
		}
		if leave(elsewhere, false); len(c.identity.slotLines.bySlot) != 0 {
			t.Errorf("%d lines are left", len(c.identity.slotLines.bySlot))
		}
	})
}
