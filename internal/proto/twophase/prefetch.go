package twophase

import "lanternfall.example/tallow/internal/base/prefetch"

// PrefetchOldestLocks has the processor fetch the lock that is likeliest to be finished next, in each of some records.
func PrefetchOldestLocks(all []*Records) {
	const usualPayload, usualKeys = 512, 4
	for _, r := range all {
		prefetch.Value(r)
	}
	for _, r := range all {
		prefetch.Slice(firstOf(r.locks, 1))
		prefetch.Slice(firstOf(r.keys, usualKeys))
	}
	for _, r := range all {
		if len(r.locks) > 0 {
			prefetch.Value(r.locks[0])
		}
	}
	for _, r := range all {
		if len(r.locks) > 0 {
			prefetch.Slice(firstOf(r.locks[0].Payload, usualPayload))
		}
	}
}

func firstOf[T any](list []T, most int) []T { return list[:min(len(list), most)] }
