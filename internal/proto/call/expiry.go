package call

import (
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

const (
	// LateWrite is how long after its arrival a plain write may start, once its client has left.
	// A client that gives up sends the write again no sooner than after a second, or goes on to write newer data.
	LateWrite = 900 * time.Millisecond

	// ErrLate refuses a gateway's write that its node has read after the time in TALLOW BY.
	ErrLate command.Error = "TRYAGAIN this write reached its node too late, so it was not run"
)

// Expire says that the request's client can wait no longer, and should be told what is known. The submitter may call it at any time.
//
// An expired request goes on while it is running, or is in a queue that moves. Otherwise it is refused if it is held, and ends
// as Unknown if it is in the log. A logged one that takes data goes on too, since its reply is the only copy. If that is
// [Request.Impatient], it goes on only if it is certain to commit.
func (request *Request) Expire() {
	request.expired.Store(true)
	if request.Refusals != nil {
		request.Refusals.anyExpired.Store(true)
	}
}

// HasExpired reports whether Expire has been called.
func (request *Request) HasExpired() bool { return request.expired.Load() }

// ConnMayHaveExpired reports false only if none of the connection's requests has been expired.
func (t *Turn) ConnMayHaveExpired() bool { return t.Refusals == nil || t.Refusals.anyExpired.Load() }
