package records

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/base/invariant"
)

// A large result does not pass through the change set. A job writes its records straight to Pebble, off
// the core and under a generation that began in the Tx. No committed header names them until they are whole:
//
//   - A Tx that ends before its job holds back its stripe's later layers, so a crash replays the entry.
//   - A rollback clears the generation, and never gives it out again.
//   - Open clears what a crash left above a partition's last generation.

// jobStepBytes is how much a job reads between looks at the clock.
const jobStepBytes = 32 * kibibyte

// A Job writes one generation. Its exported methods are for the function that fills it.
type Job struct {
	store  *Store
	keys   Span
	size   int64
	ctx    context.Context
	cancel context.CancelFunc
	// written is closed once the job will give Pebble nothing more.
	written chan struct{}
	// earlier has the written channels of the store's jobs that were under way when it began.
	earlier []chan struct{}

	// These belong to the job's goroutine.
	sources    []*RangeSnapshot
	hadBallast bool // the store had it when the job began
	sink       *Sink
	err        error
	stored     int64 // the bytes that it has been given, like size
	unclocked  int
	restAt     time.Time
	rests      int
	long       bool // it has handed its turn on
	scans      int  // that are open
	cramped    bool // disk space has been found short since the last of them began

	// These belong to the core.
	ended   bool
	waiting []func()
	// deletedIn is the layer that clears its result, if there is one yet. See giveup.go.
	deletedIn *layer
	givenUp   bool
}

// CaptureForJob is Capture for a job's source. That keeps on the disk whatever Pebble has at the time,
// so if disk space is short, what the partition's last job has replaced must be deleted there first.
func (tx *Tx) CaptureForJob(keys Span) *RangeSnapshot {
	p := tx.partition
	if growth, _ := p.store.DiskSpace(); p.lastStreamed > 0 && growth < 2*mostHoldingJobs*p.lastStreamed {
		tx.coroutine.LeaveTry()
		committed := make(chan struct{})
		p.store.cut(p.stripe)
		p.store.afterLayers(p.stripe, func() { close(committed) })
		tx.OffCore(func(ctx context.Context) {
			select {
			case <-committed:
			case <-ctx.Done():
			}
		})
		p.lastStreamed = 0
	}
	return tx.Capture(keys)
}

// Stream has fill write a span of a new generation, of about some size, off the core. The Tx waits for
// it. fill may use only what belongs to it, and the sources are closed when it has returned.
func (tx *Tx) Stream(keys Span, size int64, sources []*RangeSnapshot, fill func(*Job)) {
	j := tx.newJob(keys, size)
	p := tx.partition
	tx.OffCore(func(context.Context) { j.run(p, sources, fill) })
}

func (tx *Tx) newJob(keys Span, size int64) *Job {
	tx.mustBeWritable()
	tx.coroutine.LeaveTry()
	p := tx.partition
	j := &Job{store: p.store, keys: keys, size: size, written: make(chan struct{})}
	// A job outlasts the start of Close, whose flush waits for the layers that it holds back.
	j.ctx, j.cancel = context.WithCancel(context.Background())
	tx.jobs, p.jobs = append(tx.jobs, j), append(p.jobs, j)
	for _, other := range p.store.jobs {
		j.earlier = append(j.earlier, other.written)
	}
	p.store.jobs = append(p.store.jobs, j)
	p.store.cut(p.stripe) // earlier deletions must not wait for the job, which may need their space
	p.store.counters.StreamedResults++
	return j
}

func (j *Job) run(p *Partition, sources []*RangeSnapshot, fill func(*Job)) {
	s := j.store
	j.sink = newSink(j.ctx, s.disk, j.checkSpace)
	s.space.NoteJob(j.size)
	defer func() {
		s.space.NoteJob(-j.size)
		for _, source := range sources {
			source.Close()
		}
		s.Check(j.sink.abandon())
		close(j.written)
		s.post(func() { p.endJob(j) })
	}()
	j.sources, j.hadBallast = sources, s.space.LackingBallast() == 0
	j.awaitSpaceToStart()
	if !j.takeTurn() {
		return
	}
	defer j.endTurn()
	j.restAt = time.Now().Add(2 * jobRest)
	fill(j)
	if j.err == nil {
		j.err = j.sink.finish()
	}
	if !errors.Is(j.err, context.Canceled) {
		s.Check(j.err)
	}
}

// unpin precedes a wait, so that what others delete meanwhile can be freed. The sources stay
// as they are without a snapshot, since the partition's later changes reach Pebble only after the job.
func (j *Job) unpin() {
	for _, source := range j.sources {
		source.unpin()
	}
}

// Put writes the next record, in ascending order.
func (j *Job) Put(key, value []byte) {
	if j.count(key, value); j.err == nil {
		j.err = j.sink.PutInOrder(key, value)
	}
}

// PutOutOfOrder writes a record that may come before the last.
func (j *Job) PutOutOfOrder(key, value []byte) {
	if j.count(key, value); j.err == nil {
		j.err = j.sink.Put(key, value)
	}
}

func (j *Job) count(key, value []byte) { j.stored += int64(len(key) - generationBytes + len(value)) }

// Stopped reports that the result is no longer wanted. Reads end early from then on.
func (j *Job) Stopped() bool { return j.err != nil }

// Read visits a source's records from its start, at the job's pace, until visit returns false.
func (j *Job) Read(source *RangeSnapshot, visit func(key, value []byte) bool) {
	j.read(source, source.keys, visit)
}

// HashParts is the number of parts into which ReadParts divides the canonical order. No bucket of scores lies in two.
const HashParts = 1024

// ReadParts is Read for the members of a whole hash, set or sorted set in the parts [first, end).
func (j *Job) ReadParts(source *RangeSnapshot, first, end int, visit func(key, value []byte) bool) {
	j.read(source, source.keys.parts(first, end), visit)
}

// read starts its scan anew each time that disk space is short, since an open one keeps the tables that compactions have replaced.
func (j *Job) read(source *RangeSnapshot, keys Span, visit func(key, value []byte) bool) {
	for again := true; again && !j.Stopped(); {
		again = false
		j.scans++
		source.Scan(keys, func(key, value []byte) bool {
			j.Step(len(key) + len(value))
			more := !j.Stopped() && visit(key, value)
			if more && j.cramped {
				keys, again = keys.After(key), true
			}
			return more && !again
		})
		j.scans--
		if j.cramped {
			j.awaitSpace()
		}
	}
}

// Step counts work that is like the reading of some bytes, and may rest.
func (j *Job) Step(bytes int) {
	j.unclocked += bytes
	if j.unclocked < jobStepBytes {
		return
	}
	j.unclocked = 0
	if j.err == nil {
		j.err = j.ctx.Err()
	}
	j.restIfDue()
}

func (p *Partition) endJob(j *Job) {
	j.ended = true
	j.cancel()
	p.jobs = slices.DeleteFunc(p.jobs, func(other *Job) bool { return other == j })
	p.store.jobs = slices.DeleteFunc(p.store.jobs, func(other *Job) bool { return other == j })
	p.store.reclaimer.uncounted = true
	p.store.releaseStripe(p.stripe)
	callAll(take(&j.waiting))
}

// HasJobs reports whether a job is writing any of the partition's generations.
func (p *Partition) HasJobs() bool { return len(p.jobs) > 0 }

// IsBeingWritten reports whether a job is writing one of the partition's generations.
func (p *Partition) IsBeingWritten(g Generation) bool { return p.jobOf(g) != nil }

func (p *Partition) jobOf(g Generation) *Job { return jobFor(p.jobs, family{uint64(p.state.Area), g}) }

// jobAt returns the job that is writing the generation of a record, or nil.
func (p *Partition) jobAt(key []byte) *Job {
	if !p.HasJobs() || key == nil || spaceOf(key) != spaceMembers && spaceOf(key) != spaceScores {
		return nil
	}
	return jobFor(p.jobs, familyOf(key))
}

// mustBeWritten precedes a read of Pebble at a key that cannot wait. It would take a record that is yet to come for absent.
func (p *Partition) mustBeWritten(key []byte) {
	j := p.jobAt(key)
	invariant.Check(j == nil || j.isWritten(), "a generation is read only once its job has written it")
}

// jobFor returns the one of some jobs that writes a family, or nil.
func jobFor(jobs []*Job, f family) *Job {
	for _, j := range jobs {
		if familyOf(j.keys.From) == f {
			return j
		}
	}
	return nil
}

// awaitJob precedes each read of Pebble at a key.
func (tx *Tx) awaitJob(key []byte) {
	if j := tx.partition.jobAt(key); j != nil && !j.isWritten() {
		tx.OffCore(func(context.Context) { <-j.written })
	}
}

func (j *Job) isWritten() bool {
	select {
	case <-j.written:
		return true
	default:
		return false
	}
}

// WhenWritten returns nil, unless the Tx has a copy under way. The result then
// calls done on the core, in a later turn, when all its copies have ended.
func (tx *Tx) WhenWritten() func(done func()) {
	if !slices.ContainsFunc(tx.jobs, func(j *Job) bool { return !j.isWritten() }) {
		return nil
	}
	jobs := slices.Clone(tx.jobs)
	return func(done func()) { whenAllEnded(jobs, done) }
}

func whenAllEnded(jobs []*Job, done func()) {
	if len(jobs) == 0 {
		done()
		return
	}
	jobs[0].whenEnded(func() { whenAllEnded(jobs[1:], done) })
}

func (j *Job) whenEnded(done func()) {
	if j.ended {
		j.store.Later(done)
		return
	}
	j.waiting = append(j.waiting, done)
}

// leaveJobs precedes the changes with which a Tx commits or takes back its jobs' generations.
func (tx *Tx) leaveJobs() {
	for _, j := range take(&tx.jobs) {
		tx.partition.lastStreamed = j.size
		if !j.ended {
			stripe := tx.partition.stripe
			stripe.held = append(stripe.held, hold{job: j})
		}
	}
}

// undoJobs uses up the jobs' generations, since the cache may have records of them and Pebble does for a while.
func (tx *Tx) undoJobs() {
	p, jobs := tx.partition, tx.jobs
	tx.leaveJobs()
	l := p.openLayer()
	for _, j := range jobs {
		j.cancel()
		l.cleared = append(l.cleared, j.keys)
		p.forgetDerivedFrom(j.keys)
	}
	l.freed = append(l.freed, take(&tx.undo.areas)...) // not before they are cleared
	p.state.LastGeneration = tx.LastGeneration
	p.noteChange()
}

// clearUnpublished deletes the records of jobs whose entries a crash has taken back.
func (d *disk) clearUnpublished(state State) error {
	var failures []error
	for _, s := range []space{spaceMembers, spaceScores} {
		keys := Span{state.Area.generationPrefix(nil, s, state.LastGeneration+1), state.Area.space(s).To}
		found := false
		failures = append(failures, scanDisk(d.db, keys, func(_, _ []byte) bool {
			found = true
			return false
		}))
		if found {
			failures = append(failures, d.db.DeleteRange(keys.From, keys.To, pebble.NoSync))
		}
	}
	return errors.Join(failures...)
}
