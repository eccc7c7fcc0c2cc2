package command

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Wording identifies a block by its commands as the client sent them, whether or not they were queued.
// So it has nothing that the server adds, such as a script's text or its user's permissions.
type Wording struct {
	hash     uint64
	commands int
	// hasGap says that a command was too large to read.
	hasGap bool
}

// Add takes the next command. Spec is nil if that is unknown, and args if they are too large to read.
func (w *Wording) Add(spec *Spec, args [][]byte) {
	w.commands++
	w.hasGap = w.hasGap || args == nil
	if spec != nil && spec.Is(CarriesID) && len(args) > 2 { // a block that was refused may get another ID
		spec, args = Lookup(args[2]), args[2:]
	}
	if spec == onceKeySpec {
		args = args[:min(len(args), nameAndKey)]
	}
	if spec != nil && spec.Is(RunsScript) && len(args) > 1 { // a client may go from EVALSHA to EVAL
		digest := (&Command{Spec: spec, Args: args}).ScriptDigest()
		w.hash, args = xxh3.HashSeed(digest[:], w.hash), args[2:]
	}
	for _, arg := range args {
		w.hash = xxh3.HashSeed(arg, w.hash)
	}
}

// Hash stands for the whole wording.
func (w *Wording) Hash() uint64 { return w.hash }

// WordingFilterBytes is the size of a WordingFilter. With 1,000 wordings, it mistakes one other in 80,000 for them.
const WordingFilterBytes = 1 << 13

// A WordingFilter is a Bloom filter. The zero value is empty.
type WordingFilter struct{ bits [WordingFilterBytes]byte }

// Add adds a wording. One with a gap stands for all of its length.
func (f *WordingFilter) Add(w Wording) {
	hash := w.hash
	if w.hasGap {
		hash = w.hashOfLength()
	}
	for _, bit := range filterBits(hash) {
		f.bits[bit/8] |= 1 << (bit % 8)
	}
}

// MayHave is true of every wording that has been added, and of a few others.
func (f *WordingFilter) MayHave(w Wording) bool { return f.has(w.hash) || f.has(w.hashOfLength()) }

func (f *WordingFilter) has(hash uint64) bool {
	return !slices.ContainsFunc(filterBits(hash), func(bit uint16) bool { return f.bits[bit/8]&(1<<(bit%8)) == 0 })
}

func filterBits(hash uint64) []uint16 {
	return []uint16{uint16(hash), uint16(hash >> 16), uint16(hash >> 32), uint16(hash >> 48)}
}

func (w *Wording) hashOfLength() uint64 { return xxh3.HashSeed(nil, uint64(w.commands)) }

// A Guard is the watches of a block that may be sent again without them.
type Guard struct {
	Wording Wording

	key, watches []byte
	spans        bool
}

// HasWatches may be called on nil.
func (b *Block) HasWatches() bool { return b != nil && len(b.watches) > 0 }

// Guard returns nil if the block, which may be nil, has no watches.
func (b *Block) Guard() *Guard {
	if !b.HasWatches() {
		return nil
	}
	return &Guard{b.Wording, b.key, b.watches, b.spans}
}

// Key returns the first that is watched.
func (g *Guard) Key() []byte { return g.key }

// Bytes is about the memory that the guard takes.
func (g *Guard) Bytes() int { return len(g.key) + len(g.watches) }

// Inherit gives a block without watches those of an earlier one that may have had its wording. It returns the other guards.
func (b *Block) Inherit(guards []*Guard) (others []*Guard) {
	i := slices.IndexFunc(guards, func(g *Guard) bool {
		return g.Wording == b.Wording || g.Wording.hasGap && g.Wording.commands == b.Wording.commands
	})
	if i < 0 {
		return guards
	}
	if g := guards[i]; len(b.watches) == 0 {
		spans := g.spans || b.spans || b.hasKey && !SameSlot(b.key, g.key)
		if spans && !b.MaySpanSlots { // so it is another block, or one that can never run with these watches
			return guards
		}
		b.key, b.hasKey, b.watches, b.spans = g.key, true, g.watches, spans
	}
	return slices.Delete(guards, i, i+1)
}
