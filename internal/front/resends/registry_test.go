package resends

import (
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
			r.take([]Notice{noticeOf(Waiting), noticeOf(test.state)})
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
		r.Post(noticeOf(Waiting), nil)
		time.Sleep(longestSilence)
		if got, _ := r.Judge(Arrival{Lead: 1, Rest: func() []byte { return []byte("rest") }, Waited: longestSilence}); got != Wait {
			t.Errorf("the verdict is %d", got)
		}
		time.Sleep(2 * memory)
	})
}

func TestNoticesSurviveTheirEncoding(t *testing.T) {
	notices := []Notice{noticeOf(Left), noticeOf(Waiting)}
	wire := encode(notices)
	if got := decode(wire); !slices.Equal(got, notices) || len(wire) != 2*49 {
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
			r.Post(notice, nil)
			for _, verdict := range want {
				if got, _ := r.Judge(Arrival{Lead: 1, Source: 2, Rest: func() []byte { return []byte("rest") }}); got != verdict {
					t.Errorf("the verdict is %d, want %d", got, verdict)
				}
				time.Sleep(backoff)
			}
			time.Sleep(2 * memory)
		})
	}
}
