package clustermap

import (
	"strconv"
	"sync"
)

// tagNumbers has the lowest number that hashes to each slot. Finding all takes a few milliseconds.
var tagNumbers = sync.OnceValue(func() *[SlotCount]int32 {
	var numbers [SlotCount]int32
	var isFound [SlotCount]bool
	for number, left := 0, SlotCount; left > 0; number++ {
		if slot := SlotOf(strconv.Itoa(number)); !isFound[slot] {
			numbers[slot], isFound[slot], left = int32(number), true, left-1
		}
	}
	return &numbers
})

// Tag returns a hash tag, with its braces, that puts a key in the slot.
func (s Slot) Tag() string { return "{" + strconv.Itoa(int(tagNumbers()[s])) + "}" }
