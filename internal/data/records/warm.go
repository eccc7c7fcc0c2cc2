package records

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A store that opens loads the big trees that it had in memory when it stopped. So the boards of past seasons,
// once evicted, stay on the disk until they are asked for.

// warmedSetBytes is the memory from which a tree is noted for that.
const warmedSetBytes = 256 * kibibyte

// A warmList is saved with a partition's state. It is only a hint, and differs between replicas.
type warmList struct {
	trees []Generation
	// unknown says that the copy is new or of format 1, so any of its sets may be in use.
	unknown bool
}

func (w *warmList) remove(g Generation) {
	w.trees = slices.DeleteFunc(w.trees, func(other Generation) bool { return other == g })
}

func (w *warmList) appendTo(dst []byte) []byte {
	dst = wire.AppendUint(dst, uint64(len(w.trees)))
	for _, g := range w.trees {
		dst = wire.AppendUint(dst, uint64(g))
	}
	return dst
}

func (w *warmList) parse(r *wire.Reader) {
	w.unknown = r.Len() == 0
	if w.unknown {
		return
	}
	for left := r.Uint(); left > 0 && r.Err() == nil; left-- {
		w.trees = append(w.trees, Generation(r.Uint()))
	}
}

// WorthWarming reports whether a tree of some size is likely to be used, and would evict no other.
func (p *Partition) WorthWarming(g Generation, bytes int64) bool {
	return (p.warm.unknown || slices.Contains(p.warm.trees, g)) && p.store.hasMemoryForSortedSet(bytes)
}

// noteWarmth saves the list after a tree has come or gone outside a Tx.
func (r *residentSet) noteWarmth() {
	if r.bytes >= warmedSetBytes {
		r.partition.noteChange()
	}
}
