//go:build !linux

package diskqueue

import "time"

func (q *Queue) writeThrough(w *Write) error { return q.writeAndSync(w) }

func sleepUntil(end time.Time) { time.Sleep(time.Until(end)) }
