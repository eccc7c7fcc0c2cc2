package records

import "testing"

func TestEmptyBucketHasItsLengthAndCanBeMerged(t *testing.T) {
	entry := bucketEntry{cursor: 7, name: []byte("ann"), score: Present(make([]byte, ScoreBytes))}
	for length := largeValues.MinimumSize; length < 2*largeValues.MinimumSize; length++ {
		empty := emptyBucket(length)
		joined, err := joinBuckets(nil, empty, entry.appendTo(nil))
		if err != nil || len(empty) != length {
			t.Fatalf("%d bytes for %d, and the merge gave %v", len(empty), length, err)
		}
		members := 0
		_, err = visitBucket(make([]byte, bucketKeyBytes), joined, new([]byte), func(_, _ []byte) bool { members++; return true })
		if err != nil || members != 1 {
			t.Fatalf("%d bytes: %d members, and error %v", length, members, err)
		}
	}
}
