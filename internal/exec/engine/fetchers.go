package engine

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A fetcher is a call that stores the values of keys that it does not name. The sizes of its own keys do not bound it,
// so a primary has only as many under way as would fit if each reached the limit on a call, or else one. The others are measured, or wait in turn.

const (
	// fetchersShare leaves room for those of other primaries.
	fetchersShare = 4
	// An entry counts for longestFetch at most, since a failover may take it back.
	longestFetch = 30 * time.Second
	// A partition that has not asked for longestSilence no longer wants its turn.
	longestSilence = 500 * time.Millisecond
)

type fetchers struct {
	logged  []loggedFetcher
	waiting []waitingFetcher // one for each partition, oldest first
}

type loggedFetcher struct {
	partition  *values.Partition
	seq        clustermap.Seq
	since      time.Time
	unmeasured bool
}

type waitingFetcher struct {
	partition *values.Partition
	askedAt   time.Time
	ready     func()
}

func (fs *fetchers) start(p *values.Partition, seq clustermap.Seq, unmeasured bool) {
	fs.logged = append(fs.logged, loggedFetcher{p, seq, time.Now(), unmeasured})
}

// has reports whether a partition has one that is yet to be applied.
func (fs *fetchers) has(p *values.Partition) bool {
	return slices.ContainsFunc(fs.logged, func(f loggedFetcher) bool { return f.partition == p && f.seq > p.State().Applied.Seq })
}

func (fs *fetchers) forgetEnded(now time.Time) {
	fs.logged = slices.DeleteFunc(fs.logged, func(f loggedFetcher) bool {
		return f.seq <= f.partition.State().Applied.Seq || now.Sub(f.since) > longestFetch
	})
	fs.waiting = slices.DeleteFunc(fs.waiting, func(f waitingFetcher) bool { return now.Sub(f.askedAt) > longestSilence })
}

// fitsFetchers reports whether there is room for some at their limit.
func (e *Engine) fitsFetchers(c *call.Call, p *values.Partition, count int) bool {
	return int64(count)*p.Settings().CallBytes <= max(e.roomFor(c), 0)/fetchersShare
}

// survivesFetcher reports whether no disk would be wholly filled, even if each replica's node admitted such a call at this moment.
// What is fetched is charged as it is read, held and written, so the limit on one call covers all three.
func (e *Engine) survivesFetcher(c *call.Call, p *values.Partition, f *forecast) bool {
	const replicas = 3
	most := p.Settings().CallBytes
	if !f.unmeasured {
		most = min(most, replicas*f.Bytes)
	}
	return most <= max(e.Room().Least(c.Backups).Spare-e.promises.total(), 0)
}

// fetchersUnderWay counts those that are logged or being surveyed.
func (e *Engine) fetchersUnderWay() int {
	e.fetchers.forgetEnded(time.Now())
	count := len(e.fetchers.logged)
	for _, x := range e.unfinished {
		if x.surveyed != nil && x.call.Fetches {
			count++
		}
	}
	return count
}

// takeFetchTurn reports whether a fetcher may start. If not, its partition keeps a place in the queue.
func (e *Engine) takeFetchTurn(c *call.Call, p *values.Partition, ready func()) bool {
	fs, now := &e.fetchers, time.Now()
	underWay := e.fetchersUnderWay()
	place := slices.IndexFunc(fs.waiting, func(f waitingFetcher) bool { return f.partition == p })
	if place < 0 {
		place, fs.waiting = len(fs.waiting), append(fs.waiting, waitingFetcher{})
	}
	if ahead := underWay + place; ahead > 0 && !e.fitsFetchers(c, p, ahead+1) {
		fs.waiting[place] = waitingFetcher{p, now, ready}
		return false
	}
	fs.waiting = slices.Delete(fs.waiting, place, place+1)
	e.wakeFetcher()
	return true
}

func (e *Engine) wakeFetcher() {
	if waiting := e.fetchers.waiting; len(waiting) > 0 {
		e.store.Later(waiting[0].ready)
	}
}

// endFetcher follows the running of an entry. If that was a fetcher, what it has stored stays promised until the backups' room shows it.
func (x *execution) endFetcher() {
	fs, p := &x.fetchers, x.partition
	if i := slices.IndexFunc(fs.logged, func(f loggedFetcher) bool { return f.partition == p && f.seq == x.entry.Seq }); i >= 0 {
		if fs.logged[i].unmeasured {
			x.promises.add(p, x.entry.Seq, x.tx.Changed(), nil, 0)
		}
		fs.logged = slices.Delete(fs.logged, i, i+1)
		x.wakeFetcher()
	}
}
