package records

import "time"

// Only a few jobs of a store start at once. One that turns out to be long hands its turn on, so that another
// partition's short job need not wait for its end. The long ones rest more, the more of them there are.

const (
	// runningJobs is how many turns there are.
	runningJobs = 2
	// turnRests is how often a job rests before it counts as long, which takes about a fifth of a second.
	turnRests = 64
	// A job works for twice as long as it has rested, which leaves the log's syncs and the core their turn.
	jobRest, longestJobWork = time.Millisecond, 5 * time.Millisecond
)

// longJobs is how many may work without a turn. Each holds a few megabytes.
func (b *budget) longJobs() int64 { return max(b.cache/(32*mebibyte), runningJobs) }

// takeTurn reports false if the job was cancelled while it waited.
func (j *Job) takeTurn() bool {
	if j.store.jobTurns.TryAcquire(1) {
		return true
	}
	j.unpin() // the jobs that have a turn may be waiting for space
	return j.store.jobTurns.Acquire(j.ctx, 1) == nil
}

func (j *Job) endTurn() {
	if j.long {
		j.store.longJobs.Add(-1)
	} else {
		j.store.jobTurns.Release(1)
	}
}

// handTurnOn does so only while the disk has room for all jobs, or each might be left half written.
func (j *Job) handTurnOn() {
	s := j.store
	if s.space.AboveFloor()-s.space.Reserve()/2 < s.space.JobBytes() {
		return
	}
	if count := s.longJobs.Load(); count < s.budget.longJobs() && s.longJobs.CompareAndSwap(count, count+1) {
		j.long = true
		s.jobTurns.Release(1)
	}
}

func (j *Job) restIfDue() {
	began := time.Now()
	if began.Before(j.restAt) || j.store.Closing() {
		return
	}
	if j.rests++; !j.long && j.rests%turnRests == 0 {
		j.handTurnOn()
	}
	var others int64 = 1
	if j.long {
		others = max(j.store.longJobs.Load()-1, 1)
	}
	time.Sleep(time.Duration(others) * jobRest)
	rested := time.Since(began) / time.Duration(others) // a sleep may take much longer than it was asked to
	j.restAt = time.Now().Add(min(2*rested, longestJobWork))
}
