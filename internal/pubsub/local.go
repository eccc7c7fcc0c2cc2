package pubsub

// Tell gives a message to this relay's own subscribers of a channel. It goes to no hub, so it arrives
// even while the channel's slot is failing over, and no other process or pattern gets it.
func (r *Relay) Tell(channel, payload string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.audienceOf(Topic{Channel, channel})
	if a == nil {
		return
	}
	frame := Frame{Head: messageHead(a.topic), Body: messageBody([]byte(channel), []byte(payload)), Sharers: len(a.terms)}
	for inbox, t := range a.terms {
		if t.isConfirmed() {
			inbox.put(frame)
		}
	}
}
