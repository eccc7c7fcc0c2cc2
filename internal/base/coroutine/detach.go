package coroutine

// A Carrier has another goroutine call work, and then the one that runs the coroutine call done.
type Carrier func(work, done func())

// Detach is for the body to go on beside the goroutine that runs it, which meanwhile finds it Waiting.
// Until Attach, it may use only what is its own. It must not end, or use the Coroutine.
func (c *Coroutine) Detach(carry Carrier) {
	if c != nil && c.carry == nil {
		c.LeaveTry()
		c.carry = carry
		c.handBack(detaching)
	}
}

// Attach ends a Detach, if there is one.
func (c *Coroutine) Attach() {
	if c != nil && c.carry != nil {
		c.carry = nil
		c.handBack(Waiting)
	}
}

func (c *Coroutine) sendAway() {
	away := make(chan struct{})
	c.away = away
	c.carry(func() {
		c.next()
		close(away)
	}, func() {
		if c.away = nil; c.wake != nil {
			c.wake()
		}
	})
}
