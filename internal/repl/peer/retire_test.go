package peer

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestLinkEndsOnlyWithTheCredentialThatAdmittedIt(t *testing.T) {
	config := mutualTLS(t)
	for name, test := range map[string]struct {
		before, after Credentials
		ends          bool
	}{
		"added secret":      {Credentials{Secret: "old"}, Credentials{Secret: "new", SecondSecret: "old"}, false},
		"dropped secret":    {Credentials{Secret: "old"}, Credentials{Secret: "new"}, true},
		"kept authority":    {Credentials{TLS: config}, Credentials{TLS: config.Clone()}, false},
		"dropped authority": {Credentials{TLS: config}, Credentials{TLS: mutualTLS(t)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var current atomic.Pointer[Credentials]
			current.Store(&test.before)
			changing := Credentials{Renew: func() Credentials { return *current.Load() }}
			address, _ := serve(t, changing)
			staleCaller := must(Dial(t.Context(), address, test.before, Hello{}))
			defer staleCaller.Close()
			address, admitted := serve(t, test.before)
			defer must(Dial(t.Context(), address, changing, Hello{})).Close()
			current.Store(&test.after)

			deadline := time.Now().Add(mostReviewPause + leastReviewPause)
			if test.ends {
				deadline = time.Now().Add(testcluster.Patience)
			}
			for end, conn := range map[string]*Conn{"caller": staleCaller, "listener": <-admitted} {
				_ = conn.SetDeadline(deadline)
				if _, err := conn.ReadFrame(); errors.Is(err, os.ErrDeadlineExceeded) == test.ends {
					t.Errorf("a %s with the old credentials: %v", end, err)
				}
			}
		})
	}
}
