package clustermap

// SlotCount is the number of hash slots, fixed by the Redis Cluster protocol.
const SlotCount = 16384

// Slot is a Redis Cluster hash slot.
type Slot uint16

// SlotOf hashes a key, or its {hash tag} if it has a non-empty one.
func SlotOf[T []byte | string](key T) Slot {
	key = hashTag(key)
	var crc uint16
	for ; len(key) >= 4; key = key[4:] { // the four look-ups don't wait for each other
		crc = crcTables[3][byte(crc>>8)^key[0]] ^ crcTables[2][byte(crc)^key[1]] ^ crcTables[1][key[2]] ^ crcTables[0][key[3]]
	}
	for i := range len(key) {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^key[i]]
	}
	return Slot(crc % SlotCount)
}

// HasHashTag reports whether only a part of a key decides its slot.
func HasHashTag(key string) bool { return len(hashTag(key)) < len(key) }

func hashTag[T []byte | string](key T) T {
	open := -1
	for i := range len(key) {
		switch {
		case open < 0 && key[i] == '{':
			open = i
		case open >= 0 && key[i] == '}':
			if i == open+1 {
				return key
			}
			return key[open+1 : i]
		}
	}
	return key
}

// crcTables have the CRC-16/XMODEM of each byte, followed by none to three zero bytes.
var crcTables = func() (tables [4][256]uint16) {
	for i := range 256 {
		crc := uint16(i) << 8
		for zeros := range tables {
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*0x1021
			}
			tables[zeros][i] = crc
		}
	}
	return tables
}()

// Partition returns the partition that holds s, in a cluster of count partitions.
func (s Slot) Partition(count int) PartitionID { return PartitionID(int(s) * count / SlotCount) }

// Slots returns the first and last slot of p, in a cluster of count partitions.
func (p PartitionID) Slots(count int) (first, last Slot) {
	start := func(p int) int { return (p*SlotCount + count - 1) / count }
	return Slot(start(int(p))), Slot(start(int(p)+1) - 1)
}
