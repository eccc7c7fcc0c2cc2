package call

const (
	maxPooledCalls = 1024
	// maxPooledPayload is the largest that a released call goes on pointing into, which saves clearing it.
	maxPooledPayload = 1024
)

// Pool reuses Calls, so that the steady state allocates nothing. It is not safe for concurrent use.
type Pool struct{ free []*Call }

// Open returns the call in a payload.
func (p *Pool) Open(payload []byte) *Call {
	if len(p.free) == 0 {
		return New(payload)
	}
	last := len(p.free) - 1
	c := p.free[last]
	p.free[last] = nil
	p.free = p.free[:last]
	c.Reset(payload)
	return c
}

// Release takes back a call that is no longer used. It may be nil.
func (p *Pool) Release(c *Call) {
	if c == nil || len(p.free) == maxPooledCalls {
		return
	}
	if max(len(c.Payload), len(c.Identity)) > maxPooledPayload {
		c.Forget()
		*c = Call{Call: c.Call}
	}
	p.free = append(p.free, c)
}
