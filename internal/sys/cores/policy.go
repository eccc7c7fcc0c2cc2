// Package cores decides how many threads serve a node's client sockets, which threads spin, and where they run.
//
// A quiet node does everything on its main thread, which spares each request two wake-ups. A busy one starts
// socket threads within milliseconds, and keeps them for seconds, so that they are there for the next peak.
// Where idle cores are few, it counts only on its share of them. Nodes thus need not know of each other.
package cores

import (
	"math"
	"math/bits"
	"time"

	"lanternfall.example/tallow/internal/sys/cpu"
)

// A Plan says which threads serve a node's client sockets.
type Plan struct {
	// Threads is the number of socket threads. With none, the main thread does their work.
	Threads int
	// Assisted lets it then pass writes to another thread.
	Assisted bool
	// Spins has the main thread poll for a while before it sleeps. A write wakes it three times.
	Spins bool
	// SocketsSpin has the socket threads poll too. Asleep, they must be woken for each request and again for its reply.
	SocketsSpin bool
}

// spinning counts the threads that spin.
func (p Plan) spinning() int32 {
	switch {
	case p.SocketsSpin:
		return 1 + int32(p.Threads)
	case p.Spins:
		return 1
	}
	return 0
}

// Work and idle time are in cores.
const (
	// A main thread spins from workToSpin on, if the node's share has coresToSpin.
	workToSpin, coresToSpin = 0.25, 2.5
	// That of a mere backup does from backupWorkToSpin on, if the machine has ampleIdle. Once it spins, it needs a third of each.
	backupWorkToSpin, ampleIdle = 0.12, 2.25
	// Up to mostSpinning socket threads spin with it, if the share has coresBesideSockets for that thread and the log's.
	// Four that spin were slower than four that sleep.
	mostSpinning, coresBesideSockets = 2, 2
	// slack is what the share may lack of that. A node that is alone on four cores measures 3.8 to 3.97, since the kernel works too.
	slack = 1.0 / 3
	// workToStaySplit is more than one thread could do, though sharing work adds to it.
	workToStaySplit = 1.2
	// busyWork is the most that a socket thread should have. It leaves room for the load to double.
	busyWork = 0.5
	// spinningWork replaces it for the most threads that may spin, since one more would put them all to sleep.
	spinningWork = 0.75
	// leastSocketWork is what the main thread must gain by starting a socket thread.
	leastSocketWork = 0.15
	// A main thread that is saturated can't tell how much more is waiting, as when it has just taken over a hot board.
	saturated, threadsIfSaturated = 0.95, 4
	// scarceIdle is the idle time up to which nodes divide it. Any one of them may count on all that is beyond.
	scarceIdle = 3
	// idleToAssist is the idle time that the machine needs for the main thread to pass writes on.
	idleToAssist = 0.4
)

const (
	// window is how often the work is looked at.
	window = 10 * time.Millisecond
	// slowPass is the mean pass of a main thread that needs socket threads. How busy it is says
	// little: it fills any spare time with smaller batches.
	slowPass = 300 * time.Microsecond
	// A thread is kept for between one and two of these after the last window that needed it.
	memory = 5 * time.Second
	// shortMemory replaces that while fewer threads would do, and could spin. One stall would otherwise leave a node
	// with four that sleep, and twice the p99, for ten seconds (journal/stages.md).
	shortMemory = 500 * time.Millisecond
	// A backup is busy for backupDelay before it spins. When a load begins, its primary thus has first call on the idle cores.
	backupDelay = time.Second
)

// MostThreads returns the most socket threads that so many cores have a use for. More would outrun any main thread.
// All counts of them are powers of two, so that each thread has as many event loops as the others.
func MostThreads(cores int) int { return floorPowerOfTwo(min(max(cores/2, 1), 16)) }

func floorPowerOfTwo(count int) int { return 1 << bits.Len(uint(max(count, 0))) / 2 }

// work describes one window.
type work struct {
	main    float64       // without the sockets' part
	sockets float64       // on whichever threads
	pass    time.Duration // the main thread's mean, weighted by length, since a long pass holds up more requests
}

// forClients leaves out the work of a node that is only a backup. That spins only on cores which nobody else wants.
func (w work) forClients() float64 {
	if w.sockets < w.main/4 {
		return 0
	}
	return w.main + w.sockets
}

func (w work) threadsNeeded(running int) int {
	all := w.main + w.sockets
	fitsMain := all < workToStaySplit
	if running == 0 {
		fitsMain = all < busyWork || w.pass < slowPass
	}
	switch {
	case fitsMain || w.sockets < leastSocketWork:
		return 0
	case all >= saturated && running == 0:
		return threadsIfSaturated
	case w.sockets > busyWork && w.sockets < mostSpinning*spinningWork:
		return mostSpinning
	}
	return floorPowerOfTwo(2*int(math.Ceil(w.sockets/busyWork)) - 1)
}

// A policy turns measurements into a Plan.
type policy struct {
	Plan
	// lastNeed is that of the previous window. One window alone may only show that a thread was preempted.
	lastNeed int
	// needs are the highest since rememberedAt, and in the memory before that.
	needs        [2]int
	rememberedAt time.Time
	// manyNeededAt is when it last needed more threads than may spin.
	manyNeededAt time.Time
	// noBackupAt is when it was last idle, or had clients.
	noBackupAt time.Time
	// meanWork covers the last ten windows or so. Those without clients count as idle.
	meanWork float64
	// meanMain is the main thread's own work in that time, as a backup too.
	meanMain float64
}

// expectClients starts the threads that a busy backup will need once the clients find it. Measuring would take two windows.
func (p *policy) expectClients(now time.Time) {
	if p.meanMain >= workToSpin {
		p.needs[0], p.manyNeededAt = max(p.needs[0], threadsIfSaturated), now
	}
}

// A share is the part of its machine that a node can count on.
type share struct {
	cores, idle float64
	// spare is idle, or zero under a quota.
	spare float64
}

// shareOf divides the idle time among the machine's processes by how busy they are. It takes how many cores others keep full,
// and how many threads may run at once. While the machine has room, whoever fills a core is taken to spin, and to want no more.
func shareOf(use cpu.Use, full, limit int) share {
	const leastBusy = 0.01
	if use.Idle < ampleIdle {
		full = 0
	}
	busy := max(float64(use.All-full)-use.Idle, use.Own, leastBusy)
	s := share{cores: min(use.Own+max(use.Idle*use.Own/busy, use.Idle-scarceIdle), float64(limit))}
	if limit >= 3 { // the main thread, the kernel's work for the log, and one more
		s.idle = use.Idle
	}
	if limit >= use.All {
		s.spare = s.idle
	}
	return s
}

// allows returns the most socket threads for which there are cores. Those that run already need a quarter less.
func (s share) allows(running int) int {
	const mainThread, perRunning = 1, 0.75
	left := s.cores - mainThread
	return max(floorPowerOfTwo(int(left)), min(running, floorPowerOfTwo(int(left/perRunning))))
}

func (p *policy) decide(now time.Time, w work, s share) {
	if now.Sub(p.rememberedAt) >= memory {
		p.needs, p.rememberedAt = [2]int{0, p.needs[0]}, now
	}
	need := w.threadsNeeded(p.Threads)
	if min(need, p.lastNeed) > mostSpinning {
		p.manyNeededAt = now
	}
	p.needs[0], p.lastNeed = max(p.needs[0], min(need, p.lastNeed)), need
	p.Threads = min(max(p.needs[0], p.needs[1]), s.allows(p.Threads))
	p.Assisted = s.idle >= idleToAssist
	p.meanWork += (w.forClients() - p.meanWork) / 10
	p.meanMain += (w.main - p.meanMain) / 10
	backupSpins := p.mayBackupSpin(now, s)
	p.Spins = p.meanWork >= workToSpin && s.cores >= coresToSpin
	maySpin := min(mostSpinning, int(s.cores+slack)-coresBesideSockets)
	if s.spare >= stillNeeded(p.SocketsSpin)*ampleIdle { // backups that spin make the share smaller
		maySpin = mostSpinning
	}
	if p.Spins && maySpin == mostSpinning && now.Sub(p.manyNeededAt) >= shortMemory {
		p.Threads = min(p.Threads, mostSpinning)
	}
	p.SocketsSpin = p.Spins && p.Threads > 0 && p.Threads <= maySpin
	p.Spins = p.Spins || backupSpins
}

// mayBackupSpin spares each commit two wake-ups. They would also queue the backup behind a primary on the same machine.
func (p *policy) mayBackupSpin(now time.Time, s share) bool {
	needed := stillNeeded(p.Spins)
	if isBusyBackup := p.meanWork < p.meanMain/2 && p.meanMain >= needed*backupWorkToSpin; !isBusyBackup {
		p.noBackupAt = now
	}
	return now.Sub(p.noBackupAt) >= backupDelay && s.spare >= needed*ampleIdle
}

// stillNeeded returns the part of what it takes to begin spinning that is needed now.
func stillNeeded(spins bool) float64 {
	if spins {
		return 1.0 / 3
	}
	return 1
}
