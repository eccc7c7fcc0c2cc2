package idtable

// A Redactor takes the records of a side key space in their order, and passes them on without the replies of Private requests.
// Those requests are still remembered, so entries that are applied to the result have the outcomes that they first had.
type Redactor struct {
	slice slice
	// public has the slice's requests whose replies lie apart, and are kept. Its pages come before those.
	public map[Digest]bool
	page   []byte
}

// Redact returns what stands for a record's value, if anything does. That lasts until the next call.
func (r *Redactor) Redact(key, value []byte) (_ []byte, kept bool, _ error) {
	if string(key) == string(horizonKey) || isKeptKey(key) {
		return value, true, nil
	}
	s, kind, digest, err := decodeKey(key)
	if err != nil {
		return nil, false, err
	}
	if r.public == nil || s != r.slice {
		r.slice, r.public = s, map[Digest]bool{}
	}
	if kind == replyKind {
		return value, r.public[digest], nil
	}
	r.page = append(r.page[:0], formatVersion)
	err = eachEntry(value, func(e entry) bool {
		switch isPrivate := e.slot&privateBit != 0; {
		case isPrivate && (e.replyApart || len(e.reply) > 0):
			e.reply, e.replyApart = DroppedReply, false
		case e.replyApart:
			r.public[e.digest] = true
		}
		r.page = appendEntry(r.page, e)
		return true
	})
	return r.page, true, err
}
