package stream

import "bytes"

// PageBytes is the size from which a page is split, if it has leastSplitItems.
const PageBytes, leastSplitItems = 2048, 4

// A tree is a B+ tree of names and short values. Its root keeps its number, and is 0 until the first item comes.
// Pages are not merged: one is freed when it is empty, which suits items that leave in about the order in which they came.
type tree struct {
	*pager
	root  uint64
	count int
}

// get returns a value, which is valid until the stream next changes.
func (t *tree) get(name []byte) (value []byte, found bool) {
	t.pages.Visit(1)
	if t.count == 0 {
		return nil, false
	}
	for p := t.read(t.root); ; {
		switch at, found := p.search(name); {
		case found:
			return p.value(at), true
		case p.isLeaf():
			return nil, false
		default:
			p = t.read(p.child(at))
		}
	}
}

func (t *tree) put(name, value []byte) {
	t.pages.Visit(1)
	if t.root == 0 {
		t.root = t.newLeaf().number
	}
	if right := t.putUnder(t.root, name, value); right != nil {
		root, left := t.edit(t.root), t.newLeaf()
		root.moveTail(0, &left.page)
		root.page[0]++
		root.adopt(0, left)
		root.adopt(1, right)
	}
	t.flushIfFull()
}

func (e *edit) adopt(at int, child *edit) {
	var number [8]byte
	e.insert(at, child.name(0), appendNumbers(number[:0], child.number))
}

// putUnder returns the new right neighbour of the page, if it has split that.
func (t *tree) putUnder(number uint64, name, value []byte) (right *edit) {
	p := t.read(number)
	at, found := p.search(name)
	if !p.isLeaf() {
		if right = t.putUnder(p.child(at), name, value); right == nil {
			return nil
		}
		branch := t.edit(number)
		branch.adopt(at+1, right)
		return t.splitIfFull(branch, at+1)
	}
	leaf := t.edit(number)
	if found {
		leaf.remove(at, at+1)
	} else {
		t.count++
	}
	leaf.insert(at, name, value)
	if right, t.lastPut = t.splitIfFull(leaf, at), leaf; right != nil {
		t.lastPut = nil
	}
	return right
}

// splitIfFull leaves a page full if its newest item is its last, since the next ones are likely to follow that.
func (t *tree) splitIfFull(e *edit, newest int) (right *edit) {
	if len(e.page) <= PageBytes || e.count() < leastSplitItems {
		return nil
	}
	from := e.count() / 2
	if newest == e.count()-1 {
		from = newest
	}
	right = t.newLeaf()
	e.moveTail(from, &right.page)
	return right
}

// remove takes out a name that the tree has.
func (t *tree) remove(name []byte) {
	t.pages.Visit(1)
	t.count--
	t.settleRoot(t.removeUnder(t.root, name))
}

// removeUnder leaves a page that it would empty as it is, for the caller to free.
func (t *tree) removeUnder(number uint64, name []byte) (emptied bool) {
	p := t.read(number)
	at, _ := p.search(name)
	isOnly := p.count() == 1
	if !p.isLeaf() {
		child := p.child(at)
		if !t.removeUnder(child, name) {
			return false
		}
		t.free(child)
	}
	if !isOnly {
		t.edit(number).remove(at, at+1)
	}
	return isOnly
}

// settleRoot follows a removal.
func (t *tree) settleRoot(emptied bool) {
	if emptied {
		root := t.edit(t.root)
		root.page = append(root.page[:0], emptyLeaf...)
	}
	for p := t.read(t.root); !p.isLeaf() && p.count() == 1; p = t.read(t.root) {
		root, child := t.edit(t.root), p.child(0)
		root.page = append(root.page[:0], t.read(child)...)
		t.free(child)
	}
	t.flushIfFull()
}

// removeFirst takes out so many items, which the tree must have. release, unless nil, gets the value of each.
func (t *tree) removeFirst(count int, release func(value []byte)) {
	if count > 0 {
		t.count -= count
		t.settleRoot(t.removeFirstUnder(t.root, &count, release))
	}
}

func (t *tree) removeFirstUnder(number uint64, left *int, release func(value []byte)) (emptied bool) {
	p, removed := t.hold(number), 0
	defer t.letGo(p)
	t.pages.Visit(1 + len(p)>>10)
	if p.isLeaf() {
		removed = min(*left, p.count())
		*left -= removed
		for i := 0; i < removed && release != nil; i++ {
			release(p.value(i))
		}
	} else {
		for ; removed < p.count() && *left > 0 && t.removeFirstUnder(p.child(removed), left, release); removed++ {
			t.free(p.child(removed))
		}
	}
	if 0 < removed && removed < p.count() {
		t.edit(number).remove(0, removed)
	}
	return removed == p.count()
}

// destroy frees every page.
func (t *tree) destroy(release func(value []byte)) {
	t.removeFirst(t.count, release)
	if t.root != 0 {
		t.free(t.root)
	}
}

// A walk visits items from one name through another, until visit returns false. The stream must not change meanwhile.
type walk struct {
	// A nil through is no bound.
	from, through []byte
	backward      bool
	visit         func(name, value []byte) bool
}

func (t *tree) walk(w *walk) {
	if t.count > 0 {
		t.walkUnder(t.root, w)
	}
}

func (t *tree) walkUnder(number uint64, w *walk) (more bool) {
	p := t.read(number)
	at, found := p.search(w.from)
	step := 1
	if w.backward {
		if step = -1; p.isLeaf() && !found {
			at--
		}
	}
	for ; 0 <= at && at < p.count(); at += step {
		if !t.walkItem(p, at, w) {
			return false
		}
	}
	return true
}

func (t *tree) walkItem(p page, i int, w *walk) (more bool) {
	if !p.isLeaf() {
		return t.walkUnder(p.child(i), w)
	}
	t.pages.Visit(1)
	name, value := p.item(i)
	if w.through == nil {
		return w.visit(name, value)
	}
	order := bytes.Compare(name, w.through)
	if w.backward {
		order = -order
	}
	return order <= 0 && w.visit(name, value) && order < 0
}
