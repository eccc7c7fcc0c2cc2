package idtable

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// quietPageBytes holds the few records that a slice gets in most partitions.
const quietPageBytes = 128

// blob is a page or a long reply that the Reader cannot see yet.
type blob struct {
	slice slice
	kind  byte
	name  Digest
	value []byte
	// parts, if set, are a reply that the next batch has already.
	parts *[][]byte
	// replaces says that an earlier reply may have left parts behind.
	replaces bool
}

// pending holds a table's records from Record until their batch is committed.
type pending struct {
	blobs   []blob // oldest first
	flushed int    // how many of blobs are in batches, and so may no longer change
	batches []int  // how many blobs each uncommitted batch took, oldest first
	bytes   int    // of the blobs that are in no batch yet
}

// addReply keeps a reply that is too long for a page.
func (p *pending) addReply(r Request, reply []byte, parts *[][]byte) {
	p.blobs = append(p.blobs, blob{slice: sliceOf(r.Time), kind: replyKind, name: r.Digest, value: reply, parts: parts})
	p.bytes += len(reply)
}

// add stores a record, without a long reply, and says which page took it.
func (p *pending) add(r *Request, reply []byte, apart bool) locator {
	s := sliceOf(r.Time)
	e := entry{digest: r.Digest, fingerprint: r.Fingerprint, slot: r.Slot, owner: r.Owner, reply: reply, replyApart: apart}
	if r.Private {
		e.slot |= privateBit
	}
	page := p.openPage(s, r.Digest)
	before := len(page.value)
	page.value = appendEntry(page.value, e)
	p.bytes += len(page.value) - before
	return locatorOf(page.name)
}

func (p *pending) prefetch() {
	if last := len(p.blobs) - 1; last >= 0 {
		prefetch.Slice(p.blobs[last:min(last+2, cap(p.blobs))])
	}
}

// openPage returns a page of the slice that has room, starting one under the given name if none
// of the latest few has. Looking no further back bounds the cost of IDs in random time order.
func (p *pending) openPage(s slice, name Digest) *blob {
	const lookBack = 64
	capacity := quietPageBytes
	for i := len(p.blobs) - 1; i >= max(p.flushed, len(p.blobs)-lookBack); i-- {
		if page := &p.blobs[i]; page.slice == s && page.kind == pageKind {
			if len(page.value) < fullPageBytes {
				return page
			}
			capacity = fullPageBytes + quietPageBytes // a busy slice will fill the next page too
			break
		}
	}
	value := append(make([]byte, 0, capacity), formatVersion)
	p.blobs = append(p.blobs, blob{slice: s, kind: pageKind, name: name, value: value})
	p.bytes += len(value)
	return &p.blobs[len(p.blobs)-1]
}

// scanEntries visits the entries in a slice's pages whose names start with prefix, until visit
// returns false, and reports whether it got to the end.
func (p *pending) scanEntries(s slice, prefix []byte, visit func(slice, Digest, entry) bool) (more bool, err error) {
	more = true
	for i := 0; i < len(p.blobs) && more && err == nil; i++ {
		if page := &p.blobs[i]; page.slice == s && page.kind == pageKind && bytes.HasPrefix(page.name[:], prefix) {
			err = eachEntry(page.value, func(e entry) bool {
				more = visit(s, page.name, e)
				return more
			})
		}
	}
	return more, err
}

func (p *pending) reply(digest Digest) (Reply, bool) {
	at := p.findReply(digest)
	switch {
	case at < 0:
		return Reply{}, false
	case p.blobs[at].parts != nil:
		return Reply{parts: *p.blobs[at].parts}, true
	}
	return Reply{bytes: p.blobs[at].value}, true
}

// findReply returns the index of a digest's latest reply, or -1.
func (p *pending) findReply(digest Digest) int {
	for i := len(p.blobs) - 1; i >= 0; i-- {
		if b := &p.blobs[i]; b.kind == replyKind && b.name == digest {
			return i
		}
	}
	return -1
}

// replaceReply stores another long reply for a digest. One that is in no batch yet never reaches the disk.
func (p *pending) replaceReply(s slice, digest Digest, reply []byte) {
	p.bytes += len(reply)
	at := p.findReply(digest)
	if at < p.flushed || p.blobs[at].parts != nil {
		p.blobs = append(p.blobs, blob{slice: s, kind: replyKind, name: digest, value: reply, replaces: true})
		return
	}
	p.bytes -= len(p.blobs[at].value)
	p.blobs[at].value = reply
}

func (p *pending) dirty() bool { return p.flushed < len(p.blobs) }

// flush writes the new blobs, except those that the horizon has already passed.
func (p *pending) flush(w Writer, horizon slice) {
	for _, b := range p.blobs[p.flushed:] {
		prefetch.Slice(b.value[:min(len(b.value), quietPageBytes)])
	}
	key := make([]byte, 0, keyPrefixBytes+digestBytes)
	for _, b := range p.blobs[p.flushed:] {
		if b.slice >= horizon && b.parts == nil {
			key = appendKey(key[:0], b.slice, b.kind, b.name[:])
			w.Put(key, b.value)
			if b.replaces {
				w.DeleteRange(laterParts(key))
			}
		}
	}
	p.batches = append(p.batches, len(p.blobs)-p.flushed)
	p.flushed, p.bytes = len(p.blobs), 0
}

// keptBlobs is the room that a table keeps between batches: ten seconds of a quiet partition.
const keptBlobs = 32

// committed forgets the blobs of the oldest batch.
func (p *pending) committed() {
	count := p.batches[0]
	p.batches = append(p.batches[:0], p.batches[1:]...)
	if p.blobs = slices.Delete(p.blobs, 0, count); cap(p.blobs) > keptBlobs {
		p.blobs = slices.Clone(p.blobs)
	}
	p.flushed -= count
}
