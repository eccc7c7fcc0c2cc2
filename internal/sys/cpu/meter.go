// Package cpu measures how much of its machine's processors this process uses, and how much is left.
package cpu

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"lanternfall.example/tallow/internal/sys/cgroup"
)

var given = min(runtime.NumCPU(), runtime.GOMAXPROCS(0))

// Given returns how many processors Go's runtime had at the start. Any that are added later are for goroutines that sleep in the kernel.
func Given() int { return given }

// Cores returns how many processors the process can keep busy. Go's runtime heeds only the quota of its own control group.
func Cores() int {
	return int(math.Ceil(min(float64(given), cgroup.Own().CPUQuota())))
}

// Meter reads the use of the processors that the process is allowed on.
type Meter struct {
	// Allowed has their numbers, as of when the Meter was made. Its owner may bring them up to date.
	Allowed []uint64
	last    reading
}

// Use counts processors.
type Use struct {
	// Own is what this process has used, and Idle what nobody has.
	Own, Idle float64
	// All is how many the process is allowed on.
	All int
	// IdleByCore divides Idle among them, by their numbers.
	IdleByCore map[int]float64
}

// reading holds totals, in seconds of one processor.
type reading struct {
	at   time.Time
	own  float64
	idle map[int]float64
}

// NewMeter returns a Meter that has taken its first reading.
func NewMeter() *Meter {
	m := new(Meter)
	if self, err := procfs.Self(); err == nil {
		status, _ := self.NewStatus() // without it no processor counts as idle, on any node of this kind
		m.Allowed = status.CpusAllowedList
	}
	m.last = m.read()
	return m
}

// Measure returns the use since the last call.
func (m *Meter) Measure() Use {
	before := m.last
	m.last = m.read()
	seconds := m.last.at.Sub(before.at).Seconds()
	use := Use{Own: (m.last.own - before.own) / seconds, All: len(m.Allowed), IdleByCore: map[int]float64{}}
	for _, number := range m.Allowed {
		core := int(number)
		total, isOnline := m.last.idle[core]
		if was, wasOnline := before.idle[core]; isOnline && wasOnline {
			use.IdleByCore[core] = max(total-was, 0) / seconds
			use.Idle += use.IdleByCore[core]
		}
	}
	return use
}

func (m *Meter) read() reading {
	r := reading{at: time.Now(), idle: map[int]float64{}}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		r.own = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return r
	}
	stat, _ := proc.Stat()
	for number, times := range stat.CPU {
		r.idle[int(number)] = times.Idle + times.Iowait
	}
	return r
}
