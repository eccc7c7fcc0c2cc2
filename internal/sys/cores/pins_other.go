//go:build !linux

package cores

import (
	"lanternfall.example/tallow/internal/sys/cpu"
)

// pins does nothing on this system.
type pins struct{}

func newPins() *pins              { return nil }
func (*pins) apply(layout, []int) {}
func (*pins) aim(*cpu.Meter)      {}
func (*pins) end()                {}

func coreOf(int) int { return -1 }
