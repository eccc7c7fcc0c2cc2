package replica

import "lanternfall.example/tallow/internal/proto/clustermap"

// History tells which epoch wrote each entry of a log, which is all it takes to
// find where two logs part.
type History struct {
	// Base is the position just before the first entry.
	Base clustermap.Position
	// Ends holds the last entry of each epoch that has any after Base, oldest first.
	Ends []clustermap.Position
}

// End returns the position of the last entry, or Base if there is none.
func (h *History) End() clustermap.Position {
	if len(h.Ends) == 0 {
		return h.Base
	}
	return h.Ends[len(h.Ends)-1]
}

// At returns the position of entry seq, if that lies from Base to End.
func (h *History) At(seq clustermap.Seq) (clustermap.Position, bool) {
	if seq < h.Base.Seq || seq > h.End().Seq {
		return clustermap.Position{}, false
	}
	if seq == h.Base.Seq {
		return h.Base, true
	}
	i := len(h.Ends) - 1
	for i > 0 && h.Ends[i-1].Seq >= seq {
		i--
	}
	return clustermap.Position{Epoch: h.Ends[i].Epoch, Seq: seq}, true
}

// Holds reports whether the log passes through p.
func (h *History) Holds(p clustermap.Position) bool {
	at, ok := h.At(p.Seq)
	return ok && at == p
}

// LastUpTo returns the last entry that is not of a later epoch than the given one, or else that of Base.
func (h *History) LastUpTo(epoch clustermap.Epoch) clustermap.Seq {
	last := h.Base.Seq
	for _, end := range h.Ends {
		if end.Epoch <= epoch {
			last = end.Seq
		}
	}
	return last
}

// Extend makes p the last entry. Those between the old End and p share p's epoch.
func (h *History) Extend(p clustermap.Position) {
	if n := len(h.Ends); n > 0 && h.Ends[n-1].Epoch == p.Epoch {
		h.Ends[n-1] = p
		return
	}
	h.Ends = append(h.Ends, p)
}

// Cut forgets the entries after seq, which must lie from Base to End.
func (h *History) Cut(seq clustermap.Seq) {
	last, _ := h.At(seq)
	for len(h.Ends) > 0 && h.End().Seq > seq {
		h.Ends = h.Ends[:len(h.Ends)-1]
	}
	if h.End().Seq < seq {
		h.Extend(last)
	}
}

// Advance forgets the entries up to seq, which must lie from Base to End.
func (h *History) Advance(seq clustermap.Seq) {
	h.Base, _ = h.At(seq)
	for len(h.Ends) > 0 && h.Ends[0].Seq <= seq {
		h.Ends = h.Ends[1:]
	}
}

// Common returns the last position that both logs are known to pass through.
func (h *History) Common(other *History) (clustermap.Position, bool) {
	// Logs part where one of them ends or changes epoch.
	var best clustermap.Position
	found := false
	for _, side := range [2]*History{h, other} {
		for _, p := range append([]clustermap.Position{side.Base}, side.Ends...) {
			if h.Holds(p) && other.Holds(p) && (!found || best.Seq < p.Seq) {
				best, found = p, true
			}
		}
	}
	return best, found
}
