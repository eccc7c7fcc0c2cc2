package server

import (
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// roundsPerRetention keeps the ID of a request that waits young enough to be looked up after another round and an outage.
const roundsPerRetention = 4

// longestAge tells the age of a wait from its age at call.FarFuture.
const longestAge = 20 * 365 * 24 * time.Hour

// runBlocking runs a plain client's blocking command. One with a bad timeout gets its error from the partition.
func (h *handler) runBlocking(op *conn.Call, parsed *command.Command) {
	timeout, _ := parsed.Timeout()
	h.park(op, parsed, new(call.Wait), timeout)
}

func (h *handler) park(op *conn.Call, parsed *command.Command, wait *call.Wait, timeout time.Duration) {
	if h.routeToKey(op, parsed.Key) && op.ParkAtCore(parsed, wait, timeout) {
		if wait.Mode != call.WaitToPeek {
			h.namePop(op, parsed.PopKind(), parsed.RequestID)
		}
		op.SubmitCommand(parsed)
	}
}

// parkForRound answers "TALLOW PARK POP|PEEK age limit command...", whose times are in microseconds.
// The age may be as of call.FarFuture, which no delay on the way can falsify.
func (h *handler) parkForRound(op *conn.Call, whole *command.Command) {
	args := whole.Args[2:]
	mode := call.WaitMode(args[0])
	age, ageErr := strconv.ParseUint(string(args[1]), 10, 52)
	limit, limitErr := strconv.ParseUint(string(args[2]), 10, 52)
	switch parsed, err := command.Parse(args[3:]); {
	case err != nil:
		op.Refuse(err.Error())
	case errors.Join(ageErr, limitErr) != nil:
		op.Refuse(command.ErrNotInteger.Error())
	case !parsed.Spec.Is(command.Blocks), mode != call.WaitOneRound && mode != call.WaitToPeek:
		op.Refuse("ERR TALLOW PARK needs POP or PEEK, two times and a blocking command")
	case mode == call.WaitOneRound && parsed.Writes() && !parsed.Pops() && h.isPastStart():
		op.Refuse(call.ErrLate.Error())
	case h.mayRelay() && h.relays(parsed.Key):
		h.relay(op).Run(op, whole)
	default:
		round := min(time.Duration(limit)*time.Microsecond, h.server.currentMap().IDRetention/roundsPerRetention)
		wait := &call.Wait{Mode: mode, Age: time.Duration(age) * time.Microsecond, StartBy: &h.roundsStartBy}
		if wait.Limit = time.Duration(limit) * time.Microsecond; wait.Limit >= call.LongestRound {
			wait.Limit = longestAge
		}
		if wait.Age > longestAge {
			wait.Age, wait.Since = 0, call.FarFuture-wait.Age
		}
		wait.Ended.Store(limit == 0) // or a $ could take an entry that comes just now
		h.park(op, &parsed, wait, round)
	}
}
