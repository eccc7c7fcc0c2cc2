package call

// longestShortPayload keeps what short writes can have in flight well within a disk's reserve.
const longestShortPayload = 16 << 10

// IsLong reports whether a write's own bytes are charged against the disks as it is admitted.
func (c *Call) IsLong() bool { return len(c.Payload) > longestShortPayload }
