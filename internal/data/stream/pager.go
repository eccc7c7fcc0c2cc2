package stream

// Pages stores the numbered pages of one stream.
type Pages interface {
	// Read returns a page, of which only the StatePage may be absent. It is valid until the next Write or Free.
	Read(number uint64) []byte
	// Write replaces a page of some size, which is 0 if it is new. No page is empty.
	Write(number uint64, content []byte, oldSize int)
	Free(number uint64, size int)
	// Visit counts work, and may pause or refuse the call.
	Visit(count int)
}

// Every stream has the first pages. The others are numbered as they are made, and no number is used again.
const (
	// StatePage leads to the others.
	StatePage = iota
	entriesRoot
	groupsRoot
	// FixedPages counts those.
	FixedPages
)

// mostEdits is how many changed pages are gathered before they are written.
const mostEdits = 16

// A pager lets a command change a page many times, and write it once.
type pager struct {
	pages           Pages
	nextPage, freed uint64
	edits           []*edit // those beyond its length are kept for reuse
	held            []byte  // a stack of pages
	// lastPut is the leaf of the last item that was put, while that is among the edits and has not been split.
	lastPut *edit
}

type edit struct {
	page
	number  uint64
	oldSize int
}

func (p *pager) find(number uint64) int {
	for i, e := range p.edits {
		if e.number == number {
			return i
		}
	}
	return -1
}

func (p *pager) read(number uint64) page {
	if at := p.find(number); at >= 0 {
		return p.edits[at].page
	}
	return p.pages.Read(number)
}

// hold returns a copy of a page that outlasts changes to others, until letGo.
func (p *pager) hold(number uint64) page {
	start := len(p.held)
	p.held = append(p.held, p.read(number)...)
	return p.held[start:]
}

func (p *pager) letGo(latest page) { p.held = p.held[:len(p.held)-len(latest)] }

// edit returns a page for changing, until the next flush.
func (p *pager) edit(number uint64) *edit {
	if at := p.find(number); at >= 0 {
		return p.edits[at]
	}
	stored := p.pages.Read(number)
	return p.startEdit(number, stored, len(stored))
}

func (p *pager) startEdit(number uint64, content page, oldSize int) *edit {
	count := len(p.edits)
	if count < cap(p.edits) && p.edits[:count+1][count] != nil {
		p.edits = p.edits[:count+1]
	} else {
		p.edits = append(p.edits, new(edit))
	}
	e := p.edits[count]
	*e = edit{append(e.page[:0], content...), number, oldSize}
	return e
}

func (p *pager) newNumber() uint64 {
	p.nextPage++
	return p.nextPage - 1
}

func (p *pager) newLeaf() *edit { return p.startEdit(p.newNumber(), emptyLeaf, 0) }

func (p *pager) free(number uint64) {
	p.freed++
	at := p.find(number)
	if at < 0 {
		p.pages.Free(number, len(p.pages.Read(number)))
		return
	}
	e, last := p.edits[at], len(p.edits)-1
	p.edits[at], p.edits[last] = p.edits[last], e
	p.edits = p.edits[:last]
	if e.oldSize > 0 {
		p.pages.Free(number, e.oldSize)
	}
}

func (p *pager) flush() {
	for _, e := range p.edits {
		p.pages.Write(e.number, e.page, e.oldSize)
	}
	p.edits, p.lastPut = p.edits[:0], nil
}

func (p *pager) flushIfFull() {
	if len(p.edits) >= mostEdits {
		p.flush()
	}
}
