// Package history records what clients send to a running cluster and get back, and
// checks that record against Tallow's promises. It uses only the client protocol.
//
// A [Recorder] (recorder.go) runs random requests (workload.go) through every kind of
// client (drivers.go). [Check] (check.go) folds the attempts that share a request ID into
// one operation, and asks Porcupine for an order of them that a single copy of the data
// (model.go, commands.go) could have answered in the same way.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// A Command is a name, a key and any arguments.
type Command []string

func (c Command) name() string { return c[0] }
func (c Command) key() string  { return c[1] }

// A Request is one command or one MULTI block.
type Request struct {
	// Group is the hash tag of its keys. Groups are independent, so each is checked alone.
	Group    string    `json:"group"`
	Commands []Command `json:"commands"`
	Multi    bool      `json:"multi,omitempty"`
	// ID, if set, is sent with ONCE.
	ID string `json:"id,omitempty"`
	// IfVersion, if set, is sent with IFVERSION.
	IfVersion string `json:"if_version,omitempty"`
	// Misuse marks a request that borrows the ID of an answered one, and must get IDREUSED.
	Misuse bool `json:"misuse,omitempty"`
}

// wire returns the commands as they are sent, without MULTI and EXEC.
func (r Request) wire() []Command {
	var first Command
	if r.ID != "" {
		first = append(first, "ONCE", r.ID)
	}
	if r.IfVersion != "" {
		first = append(first, "IFVERSION", r.IfVersion)
	}
	return append([]Command{append(first, r.Commands[0]...)}, r.Commands[1:]...)
}

func (r Request) writes() bool {
	for _, command := range r.Commands {
		if !commands[command.name()].reads {
			return true
		}
	}
	return false
}

func (r Request) String() string {
	var parts []string
	for _, command := range r.wire() {
		parts = append(parts, strings.Join(command, " "))
	}
	if r.Multi {
		return "MULTI; " + strings.Join(parts, "; ") + "; EXEC"
	}
	return parts[0]
}

// An Outcome is what a client was told about one attempt.
type Outcome string

const (
	// Answered has the command's own reply, which may be an error that depends on the data.
	Answered Outcome = "answered"
	// Refused promises that the attempt changed nothing and never will.
	Refused Outcome = "refused"
	// Expired is a refusal because the request's ID is past its retention. Sending it again is no use.
	Expired Outcome = "expired"
	// Unknown promises nothing.
	Unknown Outcome = "unknown"
)

// A Result is how an attempt ended.
type Result struct {
	Outcome Outcome `json:"outcome"`
	// Replies has one for each command of an answered request, or one error for the whole of it.
	// Each is "nil", "!" and an error's code, or the texts of its elements with spaces between.
	Replies []string `json:"replies,omitempty"`
	// Error is the whole text of an error.
	Error string `json:"error,omitempty"`
}

// An Attempt is one call of a client, from when it was made until it returned.
type Attempt struct {
	Request
	Result
	Client int    `json:"client"`
	Via    string `json:"via"`
	// Call and Return are Unix times that advance with the recorder's monotonic clock.
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
}

func (a Attempt) String() string {
	clock := func(t time.Duration) string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }
	return fmt.Sprintf("%s to %s, %s client %d: %v -> %s %q %s",
		clock(a.Call), clock(a.Return), a.Via, a.Client, a.Request, a.Outcome, a.Replies, a.Error)
}

// allowExpiry takes IDEXPIRED for a refusal if the ID is old enough. Otherwise it stays an answer, which no order explains.
func (a *Attempt) allowExpiry(retention time.Duration) {
	id, err := requestid.Parse([]byte(a.ID))
	if err == nil && id.Keep == 0 && slices.Equal(a.Replies, []string{"!IDEXPIRED"}) && a.Return-time.Duration(id.Time)*time.Millisecond >= retention-ClockTolerance {
		a.Result = Result{Outcome: Expired, Error: a.Error}
	}
}

// errorResult interprets an error reply as the protocol's table of errors does.
func errorResult(text string) Result {
	switch code, _, _ := strings.Cut(text, " "); code {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "OOM":
		return Result{Outcome: Refused, Error: text}
	case "UNKNOWN":
		return Result{Outcome: Unknown, Error: text}
	default:
		return Result{Outcome: Answered, Replies: []string{"!" + code}, Error: text}
	}
}
