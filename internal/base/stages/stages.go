// Package stages says where the time of requests goes, and why a slow one was slow.
//
// A [Sampler] picks requests at random: all of them on a quiet server, and a few thousand a second on a busy one.
// Such a request carries a [Trace], and whoever has the request tells that which [Stage] it enters. For any other
// request the Trace is nil, and that costs one comparison. A [Table] takes the finished traces. It gives each
// command's stages for the typical request and for the slowest 1%, and keeps the slow waits, each with its longest stage.
//
// All times are from one process's clock. A gateway sees the nodes as one stage, and a primary its backups.
package stages

import "time"

// A Stage is something that a request does or waits for.
type Stage uint8

// The stages, in their usual order. A request skips many, and may enter one again.
const (
	// Socket is the wait to be read. It is estimated, and is zero unless many sockets are waiting.
	Socket Stage = iota
	// Connection is parsing, and the wait behind the connection's earlier requests.
	Connection
	// Nodes is all that happens beyond a gateway.
	Nodes
	// Inbox is the wait for the core.
	Inbox
	Admission
	// Backlog, Lock, Loading and Failover are the reasons for which the core holds a request.
	Backlog
	Lock
	Loading
	Failover
	// Link lasts until the entry has been written to the backups' sockets.
	Link
	// Disk, Backup and Commit last until the primary has synced it, a backup has too, and it is committed. They run side by side,
	// so each gets only what the one before has left.
	Disk
	Backup
	Commit
	// Apply is the running of a command, and of the committed ones before it.
	Apply
	// Confirm is a read's wait for the backups' echo.
	Confirm
	// Return is the way back from the core, and Reply lasts until the socket has been offered the answer.
	Return
	Reply

	Count = int(iota)
)

var names = [Count]string{
	"socket", "connection", "nodes", "inbox", "admission", "backlog", "lock", "loading", "failover",
	"link", "disk", "backup", "commit", "apply", "confirm", "return", "reply",
}

func (s Stage) String() string { return names[s] }

// Times has a time for each stage.
type Times [Count]time.Duration

// Total is their sum.
func (t *Times) Total() (total time.Duration) {
	for _, spent := range t {
		total += spent
	}
	return total
}

// Longest returns the stage that has the most time.
func (t *Times) Longest() (longest Stage) {
	for stage, spent := range t {
		if spent > t[longest] {
			longest = Stage(stage)
		}
	}
	return longest
}

// A Trace follows one request, and belongs to whoever has that.
type Trace struct {
	Command string
	Spent   Times
	// Refused says that the request was not served.
	Refused bool
	// LeftCore is the core's alone, which may still hold the trace when the request has gone on.
	LeftCore bool

	weight int64 // how many requests it stands for
	stage  Stage
	since  time.Time
}

// Enter ends the present stage and begins another. It does nothing to a nil Trace.
func (t *Trace) Enter(stage Stage) {
	if t != nil {
		t.enter(stage)
	}
}

func (t *Trace) enter(stage Stage) {
	now := time.Now()
	t.Spent[t.stage] += now.Sub(t.since)
	t.stage, t.since = stage, now
}

// Stage returns the present one.
func (t *Trace) Stage() Stage { return t.stage }
