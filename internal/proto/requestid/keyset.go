package requestid

import (
	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/wire"
)

// keySetTag is no ID's length, so the digest of a set of keys is never that of one key.
const keySetTag = 0xff

// WithinKeySet names the ID in the scope of a set of keys, which are given sorted and distinct.
func (id ID) WithinKeySet(keys [][]byte) [16]byte {
	var buffer [8 * MaxLength]byte
	scoped := id.AppendCanonical(append(buffer[:0], keySetTag))
	for _, key := range keys {
		scoped = wire.AppendBytes(scoped, key)
	}
	return xxh3.Hash128(scoped).Bytes()
}
