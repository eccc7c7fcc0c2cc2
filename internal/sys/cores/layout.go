package cores

import (
	"math/rand/v2"
	"slices"
)

// The kernel often queues a thread behind another although a core is idle, and looks again only milliseconds later. A thread that
// spins fares worst, since no wake-up places it anew. So while cores are to spare, each such thread keeps the core that it is on,
// and the node's other threads keep off all cores that are never idle. Nodes that share a machine thus make way for each
// other's spinning threads, and for any busy program, without a word between them (journal/pinned-threads.md).

const (
	// A core is full once it has been idle for less than fullBelow of two periods in a row.
	fullBelow = 0.1
	// The threads that don't spin need leastShared cores, with so much idle time among them.
	leastShared, idleToPin, idleToStayPinned = 2, 1, 0.4
	// A pinned thread has lost its core if it has waited for that in mostLost of a period.
	mostLost = 0.25
	// Nothing is then pinned for between one and two times so many periods. Two nodes that chose one core thus try again apart.
	periodsAfterLoss = 3
)

// A layout says where a node's threads may run. The zero layout leaves them all to the kernel.
type layout struct {
	// own has the core of each thread that spins.
	own    []int
	shared []int
}

// A spinner is what a thread that spins has done in one period.
type spinner struct {
	queued float64 // the share in which it waited for a core
	core   int     // at its end
}

// A planner makes a layout after each period.
type planner struct {
	layout
	// idle has each core's share of the latest period, and idleBefore of the one before.
	idle, idleBefore map[int]float64
	pause            int
}

func (p *planner) noteIdle(idle map[int]float64) { p.idle, p.idleBefore = idle, p.idle }

func (p *planner) isFull(core int) bool {
	return p.idleBefore != nil && max(p.idle[core], p.idleBefore[core]) < fullBelow
}

func (p *planner) fullCores() (count int) {
	for core := range p.idle {
		if p.isFull(core) {
			count++
		}
	}
	return count
}

// plan takes the threads that have spun for the whole period. They are those of the present layout, if there is one.
func (p *planner) plan(spinners []spinner) {
	own, leastIdle := p.own, idleToStayPinned
	p.layout = layout{}
	for i, core := range own {
		if _, isAllowed := p.idle[core]; !isAllowed || spinners[i].queued > mostLost {
			p.giveUp()
		}
	}
	if p.pause > 0 {
		p.pause--
		return
	}
	if own == nil {
		leastIdle = idleToPin
		for _, s := range spinners {
			if _, isAllowed := p.idle[s.core]; !isAllowed || s.queued > mostLost || slices.Contains(own, s.core) {
				return
			}
			own = append(own, s.core)
		}
	}
	if shared, idle := p.sharedBeside(own); own != nil && len(shared) >= leastShared && idle >= leastIdle {
		p.layout = layout{own, shared}
	}
}

func (p *planner) giveUp() { p.layout, p.pause = layout{}, periodsAfterLoss+rand.N(periodsAfterLoss) }

func (p *planner) sharedBeside(own []int) (shared []int, idle float64) {
	for core := range p.idle {
		if !p.isFull(core) && !slices.Contains(own, core) {
			shared, idle = append(shared, core), idle+p.idle[core]
		}
	}
	return shared, idle
}
