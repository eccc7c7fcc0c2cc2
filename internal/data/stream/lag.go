package stream

// A group's lag comes from counters, since counting entries would read them all. A deletion ahead of the group leaves it unknown.

// rankOf returns how many entries had been added up to an ID, or Unknown.
func (s *Stream) rankOf(id ID) int64 {
	trimmed := s.Added - int64(s.Len())
	switch {
	case s.Added == 0, s.Len() == 0 && !s.Last.Before(id):
		return s.Added
	case id != ID{} && id.Before(s.MaxDeleted):
		return Unknown
	case id == s.Last:
		return s.Added
	case s.Last.Before(id), s.hasGapFrom(s.first):
		return Unknown
	case id.Before(s.first):
		return trimmed
	case id == s.first:
		return trimmed + 1
	}
	return Unknown
}

func (s *Stream) hasGapFrom(id ID) bool {
	return s.Len() > 0 && s.MaxDeleted != ID{} && !s.MaxDeleted.Before(id)
}

func (g *Group) countsExactly() bool { return g.Read != Unknown && !g.stream.hasGapFrom(g.Last) }

// Advance notes that the group has been given the entry after Last.
func (g *Group) Advance(id ID) {
	if g.countsExactly() && !g.Last.Before(g.stream.first) {
		g.Read++
	} else if g.stream.Added != 0 {
		g.Read = g.stream.rankOf(id)
	}
	g.Last = id
}

// Lag counts the entries that the group has yet to be given, or has missed by a trim.
func (g *Group) Lag() (lag int64, known bool) {
	s := g.stream
	switch {
	case s.Added == 0:
		return 0, true
	case !g.countsExactly():
		read := s.rankOf(g.Last)
		return s.Added - read, read != Unknown
	}
	return s.Added - g.Read, true
}

// Unread is Lag without the entries that a trim has removed.
func (g *Group) Unread() (entries int64, known bool) {
	entries, known = g.Lag()
	return min(entries, int64(g.stream.Len())), known
}
