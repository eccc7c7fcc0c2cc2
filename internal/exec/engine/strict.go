package engine

import (
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// failStrictly follows a command under STRICT whose reply starts at an offset. If that is an error, it undoes the
// whole call and makes the error its reply. A command that was refused for its size leaves the call unsettled.
func (x *execution) failStrictly(offset int) (failed, settled bool) {
	failure := command.Error(resp.ErrorMessage(x.out.Body[offset:]))
	if !resp.IsError(x.out.Body[offset:]) {
		return false, true
	}
	x.out.Discard()
	x.takeBack()
	x.out.Error(failure)
	return true, failure.RefusalWithinSlot() != command.Withheld
}
