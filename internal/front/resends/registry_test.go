package resends

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
)

func noticeOf(state State) Notice {
	return Notice{ID: 7, State: state, Fingerprint: Fingerprint{Lead: 1, Rest: xxhash.Sum64String("rest"), RestBytes: 4}, Bytes: 40}
}

func TestVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		state                State
		rest                 string
		age, waited, silence time.Duration
		want                 Verdict
	}{
		"resend":                      {state: Left, rest: "rest", want: Resent},
		"resend with an unread end":   {state: Left, rest: "rest and more", want: Resent},
		"other bytes":                 {state: Left, rest: "best", want: Run},
		"beginning":                   {state: Left, rest: "re", want: ReadOn},
		"beginning and no more":       {state: Left, rest: "re", silence: longestGap, want: Run},
		"long after the hang-up":      {state: Left, rest: "rest", age: 2 * memory, want: Run},
		"well before the hang-up":     {state: Left, rest: "rest", waited: backoff, want: Wait},
		"and no later one has come":   {state: Left, rest: "rest", age: backoff, waited: 2 * backoff, want: Resent},
		"client was there before":     {state: Waiting, rest: "rest", age: time.Second, waited: time.Second, want: Wait},
		"client is still there":       {state: Waiting, rest: "rest", waited: hangUpLag, want: Run},
		"client may have left":        {state: Unsure, rest: "rest", waited: time.Minute, want: Wait},
		"gateway has gone silent":     {state: Waiting, rest: "rest", age: longestSilence, waited: longestSilence, want: Resent},
		"first client has its answer": {state: Harmless, rest: "rest", want: Run},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r Registry
			r.take([]Notice{noticeOf(Waiting)}, 1, time.Now())
			r.take([]Notice{noticeOf(test.state)}, 2, time.Now())
			time.Sleep(test.age)
			arrival := Arrival{Lead: 1, Rest: func() []byte { return []byte(test.rest) }, Waited: test.waited, Silence: test.silence}
			if got, _ := r.Judge(arrival); got != test.want {
				t.Errorf("%s: the verdict is %d, want %d", name, got, test.want)
			}
			if got, _ := r.Judge(arrival); got == Resent {
				t.Errorf("%s: one hang-up accounts for two resends", name)
			}
			if time.Sleep(2 * memory); !r.IsEmpty() {
				t.Errorf("%s: a notice is kept for good", name)
			}
		})
	}
}

func TestLateWordOfTheSameProcessIsNoHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Registry
		r.Post(noticeOf(Waiting), time.Now(), nil)
		time.Sleep(longestSilence)
		if got, _ := r.Judge(Arrival{Lead: 1, Rest: func() []byte { return []byte("rest") }, Waited: longestSilence}); got != Wait {
			t.Errorf("the verdict is %d", got)
		}
		time.Sleep(2 * memory)
	})
}

func TestNoticesSurviveTheirEncoding(t *testing.T) {
	notices := []Notice{noticeOf(Left), noticeOf(Waiting)}
	from, wire := decodeHeading(encode(heading{3, 4}, notices))
	if got := decode(wire); !slices.Equal(got, notices) || len(wire) != 2*66 || from != (heading{3, 4}) {
		t.Errorf("%d bytes gave %v", len(wire), got)
	}
	if got := decode(wire[:len(wire)-1]); !slices.Equal(got, notices[:1]) {
		t.Errorf("a short message gave %v", got)
	}
}

func TestTwinFromAnotherSourceYieldsToTheLikelierResend(t *testing.T) {
	for stoodStill, want := range map[bool][]Verdict{false: {Run, Run}, true: {Wait, Resent}} {
		synctest.Test(t, func(t *testing.T) {
			var r Registry
			notice := noticeOf(Left)
			notice.StoodStill = stoodStill
			r.Post(notice, time.Now(), nil)
			for _, verdict := range want {
				if got, _ := r.Judge(Arrival{Lead: 1, Source: 2, Rest: func() []byte { return []byte("rest") }}); got != verdict {
					t.Errorf("the verdict is %d, want %d", got, verdict)
				}
				time.Sleep(farBackoff)
			}
			time.Sleep(2 * memory)
		})
	}
}

func judgeTwin(r *Registry, waited time.Duration) Verdict {
	verdict, _ := r.Judge(Arrival{Lead: 1, Rest: func() []byte { return []byte("rest") }, Waited: waited})
	return verdict
}

func TestHistories(t *testing.T) {
	hear := func(r *Registry, state State, number uint64) { r.take([]Notice{noticeOf(state)}, number, time.Now()) }
	for name, test := range map[string]struct {
		history func(*Registry)
		waited  time.Duration
		want    Verdict
	}{
		"a delayed word vouches for nobody": {func(r *Registry) { r.take([]Notice{noticeOf(Waiting)}, 1, time.Now().Add(-time.Second)) }, time.Second, Wait},
		"an older word comes last":          {func(r *Registry) { hear(r, Harmless, 2); hear(r, Waiting, 1) }, 0, Run},
		"a word comes after the resend":     {func(r *Registry) { hear(r, Left, 1); judgeTwin(r, 0); hear(r, Left, 2) }, 0, Run},
		"own deafness is nobody's silence": {func(r *Registry) {
			r.Exchange = NewExchange(nil)
			r.Exchange.complete.advance(time.Now())
			hear(r, Waiting, 1)
			time.Sleep(longestSilence)
		}, time.Second, Wait},
		"the resend is kept out for long": {func(r *Registry) {
			hear(r, Left, 1)
			for range 6 {
				r.Prolong()
				time.Sleep(memory / 2)
			}
		}, 0, Resent},
		"the pipeline has come whole": {func(r *Registry) {
			part := noticeOf(Left)
			part.ID, part.Whole = 8, part.ID
			hear(r, Left, 1)
			judgeTwin(r, 0)
			r.take([]Notice{part}, 1, time.Now())
		}, 0, Run},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r Registry
			test.history(&r)
			if got := judgeTwin(&r, test.waited); got != test.want {
				t.Errorf("%s: the verdict is %d, want %d", name, got, test.want)
			}
			time.Sleep(3 * memory)
		})
	}
}

func TestResendThatStallsHalfWayIsAwaited(t *testing.T) {
	long := bytes.Repeat([]byte("a"), 4*HeadBytes)
	var r Registry
	r.Post(Notice{ID: 7, State: Left, Fingerprint: Fingerprint{Lead: 1, Head: xxhash.Sum64(long[:HeadBytes]), RestBytes: uint32(len(long))}}, time.Now(), nil)
	for want, half := range map[Verdict][]byte{ReadOn: long[:2*HeadBytes], Run: make([]byte, 2*HeadBytes)} {
		if got, _ := r.Judge(Arrival{Lead: 1, Rest: func() []byte { return half }, Silence: time.Second}); got != want {
			t.Errorf("the verdict is %d, want %d", got, want)
		}
	}
}
