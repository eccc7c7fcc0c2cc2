package stages

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// SlowWait is the least that is logged. It is well above a healthy request's wait, and below a failover's.
	SlowWait      = 40 * time.Millisecond
	slowWaitsKept = 64
	// A command's figures cover its last one or two periods.
	period = 5 * time.Second
	// Requests are grouped by their total times, up to about half a minute.
	firstBound       = 8 * time.Microsecond
	groupsInDoubling = 4
	groups           = 22 * groupsInDoubling
)

// A Table sums up a server's traces. The zero value is empty. Any goroutine may use it.
type Table struct {
	mutex     sync.Mutex
	byCommand map[string]*history
	slow      []Wait // the oldest first
	totals    Totals
}

// Totals are estimates for all requests since the server started.
type Totals struct {
	Spent Times
	// SlowWaits counts those by their causes.
	SlowWaits [Count]int64
}

// A Wait is a request that took SlowWait or more.
type Wait struct {
	Ended   time.Time
	Command string
	Spent   Times
}

// A Summary describes a command's latest requests.
type Summary struct {
	Command  string
	From, To time.Time
	Samples  int
	// Typical is the mean of the middle fifth by total time, and Slowest that of the last 1%.
	Typical, Slowest Times
}

type history struct{ earlier, latest *window }

type window struct {
	from, to time.Time
	samples  int
	groups   [groups]group
}

type group struct {
	requests int64
	spent    Times
}

// Add ends a trace.
func (t *Table) Add(trace *Trace) {
	trace.enter(trace.stage)
	t.add(trace)
}

func (t *Table) add(trace *Trace) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	total := trace.Spent.Total()
	if total >= SlowWait {
		t.slow = append(t.slow[max(len(t.slow)+1-slowWaitsKept, 0):], Wait{trace.since, trace.Command, trace.Spent})
		t.totals.SlowWaits[trace.Spent.Longest()] += trace.weight
	}
	if trace.Refused {
		return
	}
	w := t.windowFor(trace.Command, trace.since)
	w.to = trace.since
	w.samples++
	g := &w.groups[min(int(groupsInDoubling*math.Log2(1+float64(total)/float64(firstBound))), groups-1)]
	g.requests += trace.weight
	for stage, spent := range trace.Spent {
		g.spent[stage] += spent * time.Duration(trace.weight)
		t.totals.Spent[stage] += spent * time.Duration(trace.weight)
	}
}

// windowFor forgets only when there is something new, so that a table can still be read once its load has ended.
func (t *Table) windowFor(command string, now time.Time) *window {
	if t.byCommand == nil {
		t.byCommand = map[string]*history{}
	}
	h := t.byCommand[command]
	switch {
	case h == nil || now.Sub(h.latest.from) >= 2*period:
		h = &history{new(window), &window{from: now}}
		h.earlier.from, t.byCommand[command] = now, h
	case now.Sub(h.latest.from) >= period:
		h.earlier, h.latest = h.latest, h.earlier
		*h.latest = window{from: now}
	}
	return h.latest
}

// Totals returns them.
func (t *Table) Totals() Totals {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totals
}

// SlowWaits returns the latest, the newest first.
func (t *Table) SlowWaits() []Wait {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waits := slices.Clone(t.slow)
	slices.Reverse(waits)
	return waits
}

// Summaries returns one for each command, by name.
func (t *Table) Summaries() (all []Summary) {
	t.mutex.Lock()
	commands := slices.Sorted(maps.Keys(t.byCommand))
	t.mutex.Unlock()
	for _, command := range commands {
		all = append(all, t.summary(command))
	}
	return all
}

func (t *Table) summary(command string) Summary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.byCommand[command]
	return Summary{command, h.earlier.from, h.latest.to, h.earlier.samples + h.latest.samples, h.mean(0.4, 0.6), h.mean(0.99, 1)}
}

// mean covers the requests between two ranks, which are given as shares of them all. A group may count in part.
func (h *history) mean(from, to float64) (mean Times) {
	var all, below float64
	for i := range groups {
		all += float64(h.earlier.groups[i].requests + h.latest.groups[i].requests)
	}
	from, to = from*all, to*all
	for i := range groups {
		earlier, latest := &h.earlier.groups[i], &h.latest.groups[i]
		requests := float64(earlier.requests + latest.requests)
		if within := min(below+requests, to) - max(below, from); within > 0 {
			for stage := range mean {
				mean[stage] += time.Duration(math.Round(float64(earlier.spent[stage]+latest.spent[stage]) / requests * within / (to - from)))
			}
		}
		below += requests
	}
	return mean
}
