package command

import "lanternfall.example/tallow/internal/base/wire"

// A Glimpse is the start of a command in a payload.
type Glimpse struct {
	// Command lacks its keys unless it is whole.
	Command
	// Missing counts the arguments that were left out.
	Missing int
}

// Glimpses describes a payload, however long, in bounded memory: by so many commands at most, with so many arguments each.
// Scripts are as a client may send them. Length is that of a block, or else zero.
func Glimpses(payload []byte, most int) (glimpses []Glimpse, length int) {
	var in wire.Reader
	flags, _, _, ok := decodeHeader(payload, &in)
	if !ok {
		return nil, 0
	}
	if flags&flagStep != 0 {
		in.Bytes()
	}
	count := 1
	if flags&flagBlock != 0 {
		in.Bytes() // the watches
		length = int(in.Uint())
		count = min(length, most)
	}
	for i := range count {
		var g Glimpse
		if g.Missing = int(g.decodeStart(&in)); in.Err() != nil {
			return nil, 0
		}
		for g.Args = [][]byte{g.Spec.nameBytes}; g.Missing > 0 && len(g.Args) < most; g.Missing-- {
			g.Args = append(g.Args, in.Bytes())
		}
		for skipped := 0; skipped < g.Missing && i < count-1 && in.Err() == nil; skipped++ {
			in.Bytes()
		}
		if in.Err() != nil || !g.Spec.AcceptsCount(len(g.Args)+g.Missing) {
			return nil, 0
		}
		g.tidy()
		glimpses = append(glimpses, g)
	}
	return glimpses, length
}

func (g *Glimpse) tidy() {
	if g.Missing == 0 {
		g.findKeys()
	}
	if g.Spec.Is(NamesScript) {
		digest := g.ScriptDigest()
		g.Args[1] = digest[:]
	}
	if g.Spec.Is(RunsScript) {
		g.Args[2] = scriptNumKeys(g.Args)
	}
}
