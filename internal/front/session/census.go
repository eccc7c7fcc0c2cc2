package session

import "sync"

// A census counts the open sessions of each client host.
type census struct {
	mu     sync.Mutex
	all    int64
	byHost map[string]int64
}

func (c *census) add(host string, change int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byHost == nil {
		c.byHost = map[string]int64{}
	}
	c.all += change
	if c.byHost[host] += change; c.byHost[host] == 0 {
		delete(c.byHost, host)
	}
}

func (c *census) count() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.all
}

// HostShare returns the part of the process's open sessions that come from this one's host.
func (s *Session) HostShare() float64 {
	c, host := &s.host.sessions, s.Host()
	c.mu.Lock()
	defer c.mu.Unlock()
	return float64(c.byHost[host]) / float64(max(c.all, 1))
}
