package conn

import "testing"

func TestInputBehindALullIsARetryOnlyIfItsClientPausedBetweenRequests(t *testing.T) {
	const refused, next, requestBytes = 1, 9, 10
	for unread, want := range map[int]uint64{2 * requestBytes: next, 2*requestBytes - 1: refused} {
		o := order{since: refused, stale: staleInput{bytes: unread, nextSince: next}}
		for range 3 {
			o.noteConsumed(requestBytes)
		}
		if o.since != want {
			t.Errorf("after %d unread bytes, commands follow number %d, want %d", unread, o.since, want)
		}
	}
}
