//go:build !linux

package wait

import "time"

// A Loop is the goroutine that does a node's work. Here it only takes turns.
type Loop struct {
	// Input has no effect here.
	Input Gate
	bell  *Bell
}

// NewLoop returns a Loop that does nothing until Run is called.
func NewLoop() (*Loop, error) { return &Loop{bell: NewBell()}, nil }

// Wake brings on a turn. Any goroutine may call it.
func (l *Loop) Wake() { l.bell.Ring() }

// Spun is always zero here.
func (*Loop) Spun() time.Duration { return 0 }

// Accompany does nothing here.
func (*Loop) Accompany() {}

// Run never returns. Turn reports whether it has work left over.
func (l *Loop) Run(turn func() (more bool)) {
	for {
		if !turn() {
			l.bell.Wait()
		}
	}
}

// IsSplit is always false here.
func (*Loop) IsSplit() bool { return false }
