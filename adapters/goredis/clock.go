package goredis

import (
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A clock estimates the cluster's time from a server's last word and the monotonic clock.
type clock struct {
	mu        sync.RWMutex
	unixMilli int64
	heardAt   time.Time
	eras      map[clustermap.Slot]int64
}

func (c *clock) set(unixMilli int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unixMilli, c.heardAt = unixMilli, time.Now()
}

// correct learns from the refusal of an ID's date.
func (c *clock) correct(slot clustermap.Slot, told requestid.Dating) {
	c.set(told.Time)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.eras == nil {
		c.eras = map[clustermap.Slot]int64{}
	}
	c.eras[slot] = told.Era
}

// dating goes by this machine's clock until a server has told the time.
func (c *clock) dating(slot clustermap.Slot) requestid.Dating {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.heardAt.IsZero() {
		return requestid.Dating{Time: time.Now().UnixMilli()}
	}
	return requestid.Dating{Time: c.unixMilli + time.Since(c.heardAt).Milliseconds(), Era: c.eras[slot]}
}
