//go:build !linux

package wait

import (
	"time"

	"lanternfall.example/tallow/internal/sys/cores"
)

// A Loop is the goroutine that does a node's work. Here it only takes turns.
type Loop struct {
	// Input and Fixed have no effect here.
	Input Gate
	Fixed func() cores.Plan
	bell  *Bell
}

// NewLoop returns a Loop that does nothing until Run is called.
func NewLoop(int) (*Loop, error) { return &Loop{bell: NewBell()}, nil }

// Wake brings on a turn. Any goroutine may call it.
func (l *Loop) Wake() { l.bell.Ring() }

// Spun is always zero here.
func (*Loop) Spun() time.Duration { return 0 }

// ExpectClients does nothing here.
func (*Loop) ExpectClients() {}

// SocketThreads is always zero here.
func (*Loop) SocketThreads() int { return 0 }

// Run never returns. Turn reports whether it has work left over.
func (l *Loop) Run(turn func() (more bool)) {
	for {
		if !turn() {
			l.bell.Wait()
		}
	}
}
