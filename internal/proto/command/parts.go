package command

import (
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// SpansSlots reports whether the command's keys lie in more than one slot, or may.
func (c *Command) SpansSlots() bool {
	for i := 1; i < c.KeyCount(); i++ {
		if !SameSlot(c.Key, c.KeyAt(i)) {
			return true
		}
	}
	return c.HasKey && c.Spec.Is(RunsScript) && string(scriptNumKeys(c.Args)) == anySlot
}

// A Part is the keys of a command that lie in one slot, by their numbers.
type Part struct {
	Slot clustermap.Slot
	Keys []int
}

// PartsBySlot is for a command that treats each key alike. The parts are in the order in which their slots first appear.
func (c *Command) PartsBySlot() (parts []Part, err error) {
	if c.Spec.Keys.CountAt == 0 && (len(c.Args)-1)%c.Spec.Keys.Step != 0 {
		return nil, WrongArity(c.Spec.Name)
	}
	indexes := make(map[clustermap.Slot]int)
	for key := range c.KeyCount() {
		slot := clustermap.SlotOf(c.KeyAt(key))
		index, seen := indexes[slot]
		if !seen {
			index, indexes[slot], parts = len(parts), len(parts), append(parts, Part{Slot: slot})
		}
		parts[index].Keys = append(parts[index].Keys, key)
	}
	return parts, nil
}

// ArgsFor returns the arguments of such a command for only some of its keys.
func (c *Command) ArgsFor(keys ...int) [][]byte {
	first, step := int(c.keys.first), int(c.keys.step)
	options := c.Args[first+c.KeyCount()*step:]
	args := append(make([][]byte, 0, first+len(keys)*step+len(options)), c.Args[:first]...)
	if at := c.Spec.Keys.CountAt; at != 0 {
		args[at] = strconv.AppendInt(nil, int64(len(keys)), 10)
	}
	for _, key := range keys {
		args = append(args, c.Args[first+key*step:][:step]...)
	}
	if !c.Spec.Is(ReadsStreams) {
		return append(args, options...)
	}
	for _, key := range keys {
		args = append(args, c.StreamIDs()[key])
	}
	return args
}

// ArgsRenaming returns the command's arguments with each key replaced, in order.
func (c *Command) ArgsRenaming(rename func(key []byte) []byte) [][]byte {
	args := slices.Clone(c.Args)
	for key := range c.KeyCount() {
		at := c.keys.position(key)
		args[at] = rename(args[at])
	}
	return args
}
