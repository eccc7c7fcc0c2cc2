package measure

import (
	"io"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	collectEvery = 100 * time.Millisecond
	// maxErrorTexts bounds the report when errors quote addresses or keys.
	maxErrorTexts = 20
)

// sample is one event. Its times count from the end of the warm-up, so they
// are negative during it.
type sample struct {
	due, at time.Duration
	kind    workload.Kind
	node    string
	sent    bool // a burst left the generator; otherwise an operation ended
	err     error
}

// Probe takes the samples of one lane. It only appends to a slice, to keep
// the histograms' work away from the goroutines that are being timed.
type Probe struct {
	mutex   sync.Mutex
	samples []sample
	spare   []sample // owned by the collector
}

// Sent notes when a burst was handed to its client.
func (p *Probe) Sent(due, at time.Duration) { p.add(sample{due: due, at: at, sent: true}) }

// Ended notes when an operation got its reply or its final error. node is where it was first sent.
func (p *Probe) Ended(kind workload.Kind, node string, due, at time.Duration, err error) {
	p.add(sample{due: due, at: at, kind: kind, node: node, err: err})
}

func (p *Probe) add(s sample) {
	p.mutex.Lock()
	p.samples = append(p.samples, s)
	p.mutex.Unlock()
}

// take returns the samples so far, which are valid until the next call.
func (p *Probe) take() []sample {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.samples, p.spare = p.spare[:0], p.samples
	return p.spare
}

// Recorder folds the samples of its probes into Figures in the background.
type Recorder struct {
	Probes []*Probe

	figures       *Figures
	progress      io.Writer
	stop, stopped chan struct{}
}

// StartRecorder starts collecting, and prints a line to progress for each
// second after start.
func StartRecorder(start time.Time, probes int, progress io.Writer) *Recorder {
	r := &Recorder{
		figures:  NewFigures(start),
		progress: progress,
		stop:     make(chan struct{}),
		stopped:  make(chan struct{}),
	}
	for range probes {
		r.Probes = append(r.Probes, &Probe{})
	}
	go r.run()
	return r
}

// Finish returns the figures. The probes must have no more samples to come.
func (r *Recorder) Finish() *Figures {
	close(r.stop)
	<-r.stopped
	r.collect()
	return r.figures
}

func (r *Recorder) run() {
	defer close(r.stopped)
	ticker := time.NewTicker(collectEvery)
	defer ticker.Stop()
	var first, last machineTime
	for printed := 0; ; {
		select {
		case <-r.stop:
			return
		case <-ticker.C:
		}
		elapsed := time.Since(r.figures.Start)
		r.collect()
		if elapsed >= 0 && first == (machineTime{}) {
			first = readMachineTime()
			last = first
		}
		for complete := int(elapsed / time.Second); printed < complete; printed++ {
			now := readMachineTime()
			r.figures.second(printed).Stolen, r.figures.Generator.Stolen, last = now.stolenSince(last), now.stolenSince(first), now
			r.figures.second(printed).print(r.progress, printed)
		}
	}
}

func (r *Recorder) collect() {
	for _, probe := range r.Probes {
		for _, s := range probe.take() {
			r.figures.record(s)
		}
	}
}

// record leaves the warm-up's latencies out, but not its errors.
func (f *Figures) record(s sample) {
	second := f.second(int(max(s.at, 0) / time.Second))
	took := s.at - s.due
	if took >= SlowAfter && s.due >= 0 && !s.sent {
		second.addSlow(s.node, Slow{Count: 1, Max: Milliseconds(took)})
	}
	if took <= PromptWithin && s.due >= 0 && !s.sent && s.err == nil {
		second.Prompt++
	}
	switch {
	case s.err != nil:
		second.Errors++
		f.countError(s.kind.String() + ": " + s.err.Error())
	case s.due < 0:
	case s.sent:
		f.Generator.Lateness.Record(took)
		second.MaxLateness = max(second.MaxLateness, Milliseconds(took))
	case s.kind == workload.ScoreUpdate:
		f.operation(s.kind.String()).Record(took)
		second.ScoreUpdates.Record(took)
		millisecond := int(s.at.Milliseconds())
		f.markScoreAcks(millisecond/8, 1<<(millisecond%8))
	default:
		f.operation(s.kind.String()).Record(took)
		second.Others.Record(took)
	}
}

func (f *Figures) countError(text string) {
	if f.Errors[text] == 0 && len(f.Errors) >= maxErrorTexts {
		text = "other errors"
	}
	f.Errors[text]++
}
