package engine

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
)

// applyBarrier stops the partition if a key for which clients wait may have got something for them. The primary then
// serves those, and logs the skipped writes again (serve/barriers.go).
func (x *execution) applyBarrier() error {
	entries, keys, err := call.ParseBarrier(x.call.Payload)
	mayBeFilled := func(name []byte) bool {
		if x.tx.Blocks().LockOn(name) != nil {
			return true
		}
		version := x.tx.Key(name).WriteVersion()
		return version != 0 && version+entries >= x.tx.Version()
	}
	if err == nil && x.grant().StoppedAt == 0 && slices.ContainsFunc(keys, mayBeFilled) {
		x.stopBehindRefusal()
	}
	x.tx.PrepareEnd(0)
	return err
}
