package driver

// An owedReply is one that a node has yet to send: to a request, to a command of the client's own, or to nobody any more.
type owedReply struct {
	request *request
	answer  Callback
	// A request holds bytes of the window for its partition, until the reply to its last command.
	bytes     int32
	partition uint16
	open      bool
}

// owedReplies finds them by tag. Tags are consecutive and mostly answered in order, so it is a ring.
type owedReplies struct {
	replies []owedReply // a power of two long; tag t is at t modulo that
	first   int         // the oldest tag still open, or the next tag if none is
	span    int         // tags from first on that have been handed out
	count   int         // of those, the open ones
}

// next returns the tag that add will use.
func (o *owedReplies) next() int { return o.first + o.span }

func (o *owedReplies) add(reply owedReply) {
	if o.span == len(o.replies) {
		grown := owedReplies{replies: make([]owedReply, max(2, 2*o.span))}
		for tag := o.first; tag < o.next(); tag++ {
			*grown.at(tag) = *o.at(tag)
		}
		o.replies = grown.replies
	}
	reply.open = true
	*o.at(o.next()) = reply
	o.span++
	o.count++
}

// remove returns the entry for a reply that has come, or reports that none was owed.
func (o *owedReplies) remove(tag int) (owedReply, bool) {
	if !o.isOpen(tag) {
		return owedReply{}, false
	}
	found := *o.at(tag)
	*o.at(tag) = owedReply{}
	o.count--
	for o.span > 0 && !o.at(o.first).open {
		o.first++
		o.span--
	}
	const maxIdleRoom = 1024
	if o.span == 0 && len(o.replies) > maxIdleRoom {
		o.replies = nil
	}
	return found, true
}

// disown has a reply dropped when it comes.
func (o *owedReplies) disown(tag int) {
	if o.isOpen(tag) {
		o.at(tag).request = nil
	}
}

func (o *owedReplies) isOpen(tag int) bool { return tag >= o.first && tag < o.next() && o.at(tag).open }

func (o *owedReplies) at(tag int) *owedReply { return &o.replies[tag&(len(o.replies)-1)] }
