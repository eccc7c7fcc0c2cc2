package values

// AllowOvershoot lets the rest of a call grow a sorted set to any size that clients can give one. Their last
// write may begin just below the limit, and add as much as a call may.
func (tx *Tx) AllowOvershoot() {
	if limits := &tx.meter.limits; limits.SortedSetBytes != 0 {
		limits.SortedSetBytes += limits.CallBytes
	}
}
