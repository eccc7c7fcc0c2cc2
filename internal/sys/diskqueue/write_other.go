//go:build !linux

package diskqueue

import "time"

func writeThrough(*Write) (taken bool, err error) { return false, nil }

func sleepUntil(end time.Time) { time.Sleep(time.Until(end)) }
