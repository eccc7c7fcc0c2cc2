package values

import (
	"bytes"
	"encoding/binary"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/stream"
)

// A stream lies in records as a hash does, with a field for each of its pages. So its elements, as this package counts, copies and exports them, are pages.

// StreamHint loads the pages at which every command on a stream starts.
var StreamHint = func() (hint Hint) {
	for number := range uint64(stream.FixedPages) {
		hint.Members = append(hint.Members, pageName(number))
	}
	return hint
}()

func pageName(number uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), number) }

// OpenStream returns the key as a stream, or nil if it is absent or still being added to. Close that before the key is used in any other way.
func (k *Key) OpenStream() *stream.Stream {
	k.expect(TypeStream)
	if !k.exists() {
		return nil
	}
	return stream.Open(&streamPages{Key: k})
}

// CreateStream is OpenStream for an absent key. A stream exists even while it has no entries.
func (k *Key) CreateStream() *stream.Stream { return stream.Create(&streamPages{Key: k}) }

// unfinishedState is the name of a stream's state page until all others have been added, so that no command meets a missing one.
var unfinishedState = []byte("state")

func (k *Key) addPage(page Element) {
	if string(page.Member) == string(pageName(stream.StatePage)) {
		page.Member = unfinishedState
	}
	k.writePage(page.Member, page.Value, 0)
}

// FinishAdding follows the last Add.
func (k *Key) FinishAdding() {
	if k.kind != TypeStream {
		return
	}
	// A stream that was itself unfinished at its backup must stay so.
	if state := bytes.Clone(k.members().get(unfinishedState).Value); state != nil && stream.PagesIn(state) == k.count {
		k.freePage(unfinishedState, len(state))
		k.writePage(pageName(stream.StatePage), state, 0)
	}
}

// streamPages implements stream.Pages. It is told what each page held, so a change reads nothing.
type streamPages struct {
	*Key
	trails     [mostTrails]trail
	trailCount int
	freed      int
}

func (k *streamPages) Read(number uint64) []byte {
	if !k.spread() {
		return packedMembers{k.Key}.get(pageName(number)).Value
	}
	waits := k.records.DiskWaits()
	page := k.get(spreadMembers{k.Key}.keyOf(pageName(number)), records.Uncounted).Value
	if len(page) == 0 && number != stream.StatePage {
		panic(records.ErrMissingElements)
	}
	if k.records.DiskWaits() != waits {
		k.loadAhead(int64(number))
	}
	k.tx.StepOver(len(page))
	return page
}

func (k *streamPages) Write(number uint64, content []byte, oldSize int) {
	k.chargePiece(number, int64(min(oldSize, len(content))))
	k.writePage(pageName(number), content, oldSize)
}

func (k *Key) writePage(name, content []byte, oldSize int) {
	growth := Size{0, int64(len(content) - oldSize)}
	if oldSize == 0 {
		growth = growth.Plus(Size{1, int64(len(name))})
	}
	k.chargeChange(len(content))
	k.chargeBuffered(Size{growth.Elements, max(growth.Bytes, 0)})
	if !k.spread() {
		packedMembers{k}.put(TypeStream, name, content)
		return
	}
	k.resize(TypeStream, growth.Elements, int(growth.Bytes))
	k.records.Put(spreadMembers{k}.keyOf(name), records.Present(content))
}

func (k *streamPages) Free(number uint64, size int) {
	const manyPages = 512 // which take about a millisecond to leave the cache
	if k.freed++; k.freed == manyPages {
		k.records.MarkLarge()
	}
	k.freePage(pageName(number), size)
}

func (k *Key) freePage(name []byte, size int) {
	k.chargeChange(len(name))
	if !k.spread() {
		packedMembers{k}.remove(name)
		return
	}
	k.records.PutCold(spreadMembers{k}.keyOf(name), records.Absent)
	k.resize(TypeStream, -1, -len(name)-size)
}

func (k *streamPages) Visit(count int) { k.tx.Visit(count) }

// PeekStream lets look read a committed stream without a Tx. It reports false, and may have stopped look
// halfway, if the key is no stream or a page is not in memory.
func (p *Partition) PeekStream(name []byte, look func(*stream.Stream)) (seen bool) {
	l, known := p.peekKey(name)
	if !known || l.kind != TypeStream || l.expiredAt(p.State().OwnTime) {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil && cause != (pageIsCold{}) {
			panic(cause)
		}
	}()
	s := stream.Open(&peekedPages{partition: p, generation: l.generation, packed: l.packed})
	look(s)
	s.Close()
	return true
}

// pageIsCold is the panic that ends a peek.
type pageIsCold struct{}

// peekedPages implements the part of stream.Pages that reads.
type peekedPages struct {
	stream.Pages
	partition  *Partition
	generation records.Generation
	packed     []byte
}

func (k *peekedPages) Read(number uint64) []byte {
	p, wanted := k.partition, pageName(number)
	for name, page := range packedElements(TypeStream, k.packed) {
		if string(name) == string(wanted) {
			return page
		}
	}
	r, _ := p.Peek(p.store.keep(p.State().Area.MemberKey(p.store.keyBuffer[:0], k.generation, wanted)), records.Uncounted)
	if !r.Found {
		panic(pageIsCold{})
	}
	return r.Value
}

func (*peekedPages) Visit(int) {}
