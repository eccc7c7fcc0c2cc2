package pubsub

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// readBulletins has a new gateway read for a while. It returns those that it had when it first counted as complete, and its lag at the end.
func (w *world) readBulletins() (payloads []string, lag time.Duration) {
	var complete time.Time
	r := w.relay("reader")
	go r.ReadBulletins(w.Context(), func(reading Reading) {
		for _, b := range reading.Bulletins {
			if complete.IsZero() {
				payloads = append(payloads, string(b.Payload))
			}
		}
		if reading.CompleteUntil.After(complete) {
			complete = reading.CompleteUntil
		}
	})
	time.Sleep(3 * patience)
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Compact(slices.Clone(payloads)), time.Since(complete)
}

func (w *world) postBulletin(payload string) {
	outcome := make(chan error, 1)
	w.relay("writer").PostBulletin([]byte(payload), func(err error) { outcome <- err })
	if err := <-outcome; err != nil {
		w.Fatal(err)
	}
}

func TestLateReaderHasEveryBulletinWhileItReachesAnyNode(t *testing.T) {
	for name, test := range map[string]struct{ before, after, want string }{
		"no fault":               {want: "kept"},
		"a hub has missed it":    {before: "writer>a", want: "kept"},
		"two hubs are out":       {after: "a b", want: "kept"},
		"cut off from all hubs":  {after: "reader>a reader>b reader>c", want: "kept"},
		"and two of them silent": {after: "a b reader>c", want: "kept"},
		"all hubs are out":       {after: "a b c"},
	} {
		for _, how := range []fault{dead, silent} {
			inWorld(t, name, func(w *world) {
				w.postBulletin("too old")
				time.Sleep(BulletinLife)
				w.fail(how, strings.Fields(test.before)...)
				w.postBulletin("kept")
				time.Sleep(time.Second)
				w.fail(how, strings.Fields(test.after)...)
				w.mu.Lock()
				w.otherRoutes = []string{"d", "e"}
				w.mu.Unlock()
				if got, lag := w.readBulletins(); strings.Join(got, " ") != test.want || lag >= time.Second {
					w.Errorf("the reader began with %q, and lags by %v", got, lag)
				}
			})
		}
	}
}

func TestReaderThatReachesNoNodeKnowsThatItLags(t *testing.T) {
	inWorld(t, "silent", func(w *world) {
		time.AfterFunc(patience, func() { w.fail(silent, "a", "b", "c") })
		if _, lag := w.readBulletins(); lag < 2*patience || lag > 3*patience {
			w.Errorf("the reader lags by %v", lag)
		}
	})
}
