// Package slowlog keeps a node's slow calls, and answers SLOWLOG for the whole cluster.
//
// A call counts by how long it has had its partition, not by how long it has waited. So the log
// names the one that held others up, and none of those. Commands with passwords reach no partition.
package slowlog

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/survey"
)

// LongestLog bounds slowlog-max-len, and so a node's log at about 5 MiB.
const LongestLog = 1024

// A Log is one node's. It is safe for concurrent use.
type Log struct {
	node string
	// least is the shortest time that is logged.
	least atomic.Int64
	total atomic.Int64

	mu       sync.Mutex
	settings survey.Settings
	entries  []survey.Entry // the oldest first
	lastID   int64
}

// New returns an empty log. SlowerThan is in microseconds.
func New(node string, slowerThan, maxLen int64) *Log {
	l := &Log{node: node}
	l.settings.SlowerThan.Value, l.settings.MaxLen.Value = slowerThan, maxLen
	l.applySettings()
	return l
}

// Wants reports whether a call that took so long belongs in the log. It takes no lock.
func (l *Log) Wants(took time.Duration) bool { return int64(took) >= l.least.Load() }

// Add logs the call in a payload, which it does not keep.
func (l *Log) Add(payload []byte, took time.Duration, sender string) {
	entry := survey.Entry{Took: took, Sender: []byte(sender), Node: l.node}
	if entry.Args, entry.Keys = describe(payload); len(entry.Args) == 0 {
		return
	}
	l.total.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID = max(l.lastID+1, time.Now().UnixMicro())
	entry.ID = l.lastID
	l.entries = append(l.entries, entry)
	l.trim()
}

// Total counts the calls that have ever been logged.
func (l *Log) Total() int64 { return l.total.Load() }

// Answer does the log's part of a question.
func (l *Log) Answer(question survey.Question) survey.Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settings.Adopt(question.Settings)
	l.applySettings()
	if question.Reset {
		l.entries = nil
	}
	newest := slices.Clone(l.entries[len(l.entries)-min(max(question.Entries, 0), len(l.entries)):])
	slices.Reverse(newest)
	return survey.Report{Settings: l.settings, Entries: newest, Logged: len(l.entries)}
}

func (l *Log) applySettings() {
	const never = math.MaxInt64
	if micros := l.settings.SlowerThan.Value; micros < 0 || micros > never/int64(time.Microsecond) {
		l.least.Store(never)
	} else {
		l.least.Store(micros * int64(time.Microsecond))
	}
	l.settings.MaxLen.Value = min(max(l.settings.MaxLen.Value, 0), LongestLog)
	l.trim()
}

func (l *Log) trim() {
	extra := max(len(l.entries)-int(l.settings.MaxLen.Value), 0)
	clear(l.entries[:extra])
	l.entries = l.entries[extra:]
}
