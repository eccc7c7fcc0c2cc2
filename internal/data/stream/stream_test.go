package stream

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// strictPages checks the sizes that it is told, and spoils what Read has returned as soon as that is no longer valid.
type strictPages struct {
	t             *testing.T
	content       map[uint64][]byte
	lent          [][]byte
	reads, writes int
}

func newPages(t *testing.T) *strictPages {
	p := &strictPages{t: t, content: map[uint64][]byte{}}
	Create(p).Close()
	return p
}

func (p *strictPages) Read(number uint64) []byte {
	p.reads++
	p.lent = append(p.lent, bytes.Clone(p.content[number]))
	return p.lent[len(p.lent)-1]
}

func (p *strictPages) Write(number uint64, content []byte, oldSize int) {
	content = bytes.Clone(content)
	p.Free(number, oldSize)
	p.content[number] = content
}

func (p *strictPages) Free(number uint64, size int) {
	if len(p.content[number]) != size {
		p.t.Fatalf("page %d has %d bytes, not %d", number, len(p.content[number]), size)
	}
	for _, page := range p.lent {
		clear(page)
	}
	p.lent = nil
	p.writes++
	delete(p.content, number)
}

func (*strictPages) Visit(int) {}

func (p *strictPages) do(command func(*Stream)) {
	s := Open(p)
	command(s)
	s.Close()
}

// A model is what a stream with one group should hold. Its IDs are numbers.
type model struct {
	*rand.Rand
	entries, owners map[uint64]string
	last            uint64
}

var groupName = []byte("g")

func (m *model) consumer(g *Group) (*Consumer, bool) {
	n := m.IntN(60)
	return g.Consumer([]byte(fmt.Sprint(n, strings.Repeat("x", n%20/19*(MaxNameBytes-2)))))
}

func (m *model) change(s *Stream) {
	g := s.Group(groupName)
	if g == nil {
		g = s.NewGroup(groupName)
		g.Save()
	}
	switch choice, start, count := m.IntN(40), 1+m.Uint64N(m.last+1), m.Uint64N(300); {
	case choice < 14:
		for range count {
			m.last++
			m.entries[m.last] = fmt.Sprint(m.last, strings.Repeat("b", []int{0, 100, 500, 500, 600, m.IntN(20) / 19 * partBytes}[m.IntN(6)]))
			s.Extend([]byte(m.entries[m.last]))
			s.Add(ID{Time: m.last})
		}
	case choice < 20:
		for id := start; id < start+count; id += 1 + m.Uint64N(2) {
			s.Delete(ID{Time: id})
			delete(m.entries, id)
		}
	case choice < 22:
		trimmed := slices.Sorted(maps.Keys(m.entries))[:m.IntN(len(m.entries)+1)]
		s.Trim(len(trimmed))
		for _, id := range trimmed {
			delete(m.entries, id)
		}
	case choice < 31:
		c, _ := m.consumer(g)
		for id := start + count; id > start; id-- {
			c.Take(ID{Time: id}, 1, 1)
			m.owners[id] = string(c.Name)
		}
		c.Save()
	case choice < 36:
		for id := start; id < start+count; id++ {
			g.Acknowledge(ID{Time: id})
			delete(m.owners, id)
		}
	case choice < 39 || count > 100:
		if c, exists := m.consumer(g); exists {
			c.Remove()
			maps.DeleteFunc(m.owners, func(_ uint64, owner string) bool { return owner == string(c.Name) })
		}
	default:
		g.Destroy()
		clear(m.owners)
		return
	}
	g.Save()
}

func (m *model) check(t *testing.T, s *Stream) {
	ids := slices.Sorted(maps.Keys(m.entries))
	if s.Len() != len(ids) || len(ids) > 0 && (s.First().Time != ids[0] || s.Top().Time != ids[len(ids)-1]) {
		t.Fatalf("%d entries from %v to %v, want %v", s.Len(), s.First(), s.Top(), ids)
	}
	r := Range{ID{Time: m.Uint64N(m.last + 1)}, ID{Time: m.Uint64N(m.last + 9)}, m.IntN(2) == 0}
	if ids = slices.DeleteFunc(ids, func(id uint64) bool { return id < r.Low.Time || id > r.High.Time }); r.Backward {
		slices.Reverse(ids)
	}
	var found []uint64
	s.Entries(r, func(e Entry) bool {
		found = append(found, e.ID.Time)
		if body := s.AppendBody(nil, e); string(body) != m.entries[e.ID.Time] {
			t.Fatalf("%v holds %.40q", e.ID, body)
		}
		return true
	})
	if !slices.Equal(found, ids) {
		t.Fatalf("%v has %v, want %v", r, found, ids)
	}

	owners := map[uint64]string{}
	for g := range s.Groups {
		for c := range g.Consumers {
			c.Pending(All, func(d Delivery) bool {
				if owners[d.ID.Time] = string(d.Owner); !bytes.Equal(d.Owner, c.Name) || g.PendingCount() != len(m.owners) {
					t.Fatalf("the group and %.9s disagree on %v", c.Name, d.ID)
				}
				return true
			})
		}
	}
	if !maps.Equal(owners, m.owners) {
		t.Fatalf("%d deliveries, want %d others", len(owners), len(m.owners))
	}
}

func TestRandomChangesMatchAModelAndLeakNoPage(t *testing.T) {
	pages, m := newPages(t), &model{Rand: rand.New(rand.NewPCG(1, 2)), entries: map[uint64]string{}, owners: map[uint64]string{}}
	for range 600 {
		pages.do(m.change)
		pages.do(func(s *Stream) { m.check(t, s) })
		if counted := PagesIn(pages.content[StatePage]); counted != len(pages.content) {
			t.Fatalf("%d pages are counted as %d", len(pages.content), counted)
		}
	}
	pages.do(func(s *Stream) {
		s.Trim(s.Len())
		s.Group(groupName).Destroy()
	})
	if len(pages.content) != FixedPages {
		t.Errorf("an empty stream has %d pages", len(pages.content))
	}
}

func TestACommandOnALongStreamTouchesFewPages(t *testing.T) {
	const length = 100_000
	pages := newPages(t)
	pages.do(func(s *Stream) {
		g := s.NewGroup(groupName)
		c, _ := g.Consumer(groupName)
		for i := range uint64(length) {
			s.Extend([]byte("some fields"))
			s.Add(ID{1, i})
			c.Take(ID{1, i}, 1, 1)
		}
		c.Save()
		g.Save()
	})
	for name, command := range map[string]func(*Stream){
		"add":         func(s *Stream) { s.Add(ID{2, 0}) },
		"trim":        func(s *Stream) { s.Trim(10) },
		"delete":      func(s *Stream) { s.Delete(ID{1, length / 2}) },
		"read":        func(s *Stream) { s.Count(Range{High: ID{1, length / 3}, Backward: true}, 10) },
		"acknowledge": func(s *Stream) { s.Group(groupName).Acknowledge(ID{1, length / 2}) },
	} {
		pages.reads, pages.writes = 0, 0
		if pages.do(command); pages.reads > 20 || pages.writes > 5 {
			t.Errorf("%s read %d pages and wrote %d", name, pages.reads, pages.writes)
		}
	}
}

func TestAppendWritesThePagesThatAddWould(t *testing.T) {
	quick, slow, random, last := newPages(t), newPages(t), rand.New(rand.NewPCG(1, 2)), uint64(0)
	for range 100 {
		bodies := make([][]byte, random.IntN(600))
		for i := range bodies {
			bodies[i] = bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(11)))
		}
		write := func(add func(*Stream, ID, []byte)) func(*Stream) {
			return func(s *Stream) {
				for i, body := range bodies {
					add(s, ID{1, last + uint64(i) + 1}, body)
				}
				s.Trim(s.Len() / 10)
			}
		}
		quick.do(write((*Stream).Append))
		slow.do(write(func(s *Stream, id ID, body []byte) { s.Extend(body); s.Add(id) }))
		if last += uint64(len(bodies)); !maps.EqualFunc(quick.content, slow.content, bytes.Equal) {
			t.Fatalf("the pages differ after %d entries", last)
		}
	}
	if quick.reads*4 > slow.reads {
		t.Errorf("Append has read %d pages, and Add %d", quick.reads, slow.reads)
	}
}
