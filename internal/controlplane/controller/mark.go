package controller

import "lanternfall.example/tallow/internal/sys/marks"

// markIndexBits leaves room for 17 years of two thousand entries a second, and for 16 million terms.
const markIndexBits = 40

// Mark says how far a disk has got. It falls only when entries that were never committed are cut off.
func (s *Stored) Mark() uint64 { return s.Term<<markIndexBits | s.last().Index }

// markedDisk keeps a disk's mark outside its folder.
type markedDisk struct {
	Disk
	stored Stored
	mark   *marks.Mark
}

// Save implements Disk.
func (d *markedDisk) Save(w Write) error {
	if err := d.Disk.Save(w); err != nil {
		return err
	}
	d.stored.Apply(w)
	d.mark.Store(d.stored.Mark())
	return nil
}
