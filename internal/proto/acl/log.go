package acl

import (
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	maxLogEntries = 128
	// maxLoggedBytes bounds each text that a client has chosen.
	maxLoggedBytes = 1024
	// Like denials share an entry unless groupingTime lies between them.
	groupingTime = time.Minute
)

// Context says from where a refused command came.
type Context string

// These are Valkey's names.
const (
	AtTopLevel Context = "toplevel"
	InBlock    Context = "multi"
	InScript   Context = "lua"
)

// A Log has a process's latest denials. It is safe for concurrent use, and the zero value is empty.
type Log struct {
	mu      sync.Mutex
	entries []*logEntry // the latest first
	nextID  int64
	totals  [ForCost + 1]int64
}

type logEntry struct {
	Denial
	context          Context
	client           string
	id, count        int64
	created, updated time.Time
}

func shortened(text string) string { return string([]byte(text[:min(len(text), maxLoggedBytes)])) }

// Add notes a denial. Client is its connection's line of CLIENT LIST.
func (l *Log) Add(denial Denial, context Context, client string) {
	denial.User, denial.Object = shortened(denial.User), shortened(denial.Object)
	client, denial.Command = client+" cmd="+denial.Command, ""
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.totals[denial.Reason]++
	entry := &logEntry{Denial: denial, context: context, id: l.nextID, created: now}
	isLike := func(e *logEntry) bool {
		return e.Denial == denial && e.context == context && now.Sub(e.updated) < groupingTime
	}
	if i := slices.IndexFunc(l.entries, isLike); i >= 0 {
		entry = l.entries[i]
		l.entries = slices.Delete(l.entries, i, i+1)
	} else {
		l.nextID++
	}
	entry.count, entry.client, entry.updated = entry.count+1, client, now
	l.entries = slices.Insert(l.entries[:min(len(l.entries), maxLogEntries-1)], 0, entry)
}

// AddFromScript notes the denial of a script's command.
func (l *Log) AddFromScript(denial *Denial) { l.Add(*denial, InScript, "user="+shortened(denial.User)) }

// Total counts the denials for a reason since the process started.
func (l *Log) Total(reason Reason) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.totals[reason]
}

// Reset empties the log.
func (l *Log) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = nil
}

// AppendLatest appends the reply to ACL LOG.
func (l *Log) AppendLatest(dst []byte, count int) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest := l.entries[:min(max(count, 0), len(l.entries))]
	dst = resp.AppendArray(dst, len(latest))
	for _, e := range latest {
		dst = resp.AppendInt(resp.AppendBulk(resp.AppendMap(dst, 10), "count"), e.count)
		dst = resp.AppendBulks(dst, "reason", e.Reason.String(), "context", string(e.context), "object", e.Object, "username", e.User)
		dst = resp.AppendDouble(resp.AppendBulk(dst, "age-seconds"), float64(time.Since(e.updated).Milliseconds())/1000)
		dst = resp.AppendInt(resp.AppendBulks(dst, "client-info", e.client, "entry-id"), e.id)
		dst = resp.AppendInt(resp.AppendBulk(dst, "timestamp-created"), e.created.UnixMilli())
		dst = resp.AppendInt(resp.AppendBulk(dst, "timestamp-last-updated"), e.updated.UnixMilli())
	}
	return dst
}
