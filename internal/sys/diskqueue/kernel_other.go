//go:build !linux

package diskqueue

import (
	"time"

	"lanternfall.example/tallow/internal/sys/wait"
)

type kernel struct{}

// UseKernel does nothing outside Linux.
func (*Queue) UseKernel(*wait.Loop) error { return nil }

func (*kernel) submit(*Write) (taken bool) { return false }

func (*kernel) reap() {}

func sleepUntil(end time.Time) { time.Sleep(time.Until(end)) }
