//go:build !linux

package cpuwait

import "time"

// ThreadID is zero on this system.
func ThreadID() int { return 0 }

// ThreadTimes are zero on this system.
func ThreadTimes(int) (ran, queued time.Duration) { return 0, 0 }
