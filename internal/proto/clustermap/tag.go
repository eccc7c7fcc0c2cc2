package clustermap

import "strconv"

// Tag returns a hash tag, with its braces, that puts a key in the slot.
func (s Slot) Tag() string {
	number := 0
	for SlotOf(strconv.Itoa(number)) != s {
		number++
	}
	return "{" + strconv.Itoa(number) + "}"
}
