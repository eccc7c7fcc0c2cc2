package controller

import (
	"slices"

	"lanternfall.example/tallow/internal/sys/host"
	"lanternfall.example/tallow/internal/sys/marks"
)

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

// noteMove exposes a copy that stays where the folder was last seated. A folder among other addresses is part of another cluster.
func noteMove(config Config, mark *marks.Mark, path host.Path, last Seating, addresses []string) error {
	if !slices.ContainsFunc(addresses, func(address string) bool { return slices.Contains(last.Controllers, address) }) {
		return config.Marks.ForgetMoves(path, 0)
	}
	mark.Succeed(last.Site.Path, 0, config.Logger)
	return nil
}

// noteRecoveries comes before the map is sent to any node.
func (c *Core) noteRecoveries() {
	if c.notedFor == c.state.Map {
		return
	}
	c.notedFor = c.state.Map
	if next := c.config.Recoveries.Update(c.state.Map, c.state.Census != nil); next != c.config.Recoveries {
		c.config.Recoveries = next
		c.config.NoteRecoveries(next)
	}
}

// recallRecoveries gives a founder's state what the marks of all the seats show.
func (c *Core) recallRecoveries(folders []*Folder) {
	c.state.Recalled = nil
	for _, f := range folders {
		if f != nil && f.Recoveries.Count > 0 {
			c.state.Recalled = append(c.state.Recalled, f.Recoveries)
			c.state.Recall(f.Recoveries)
		}
	}
}
