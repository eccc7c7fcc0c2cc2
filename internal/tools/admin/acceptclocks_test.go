package admin

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestVotesThatAreLostAreAwaitedAgain(t *testing.T) {
	const lostAt = votePatience - time.Second/2
	for name, scene := range map[string]struct {
		heard   func(after time.Duration) int
		want    int
		longest time.Duration
	}{
		"they return": {want: 2, longest: lostAt + votePatience, heard: func(after time.Duration) int {
			if after >= lostAt && after < lostAt+2*time.Second {
				return 0
			}
			return 2
		}},
		"one is gone for good": {want: 1, longest: lostAt + votePatience, heard: func(after time.Duration) int {
			if after >= lostAt {
				return 1
			}
			return 2
		}},
		"one comes and goes": {want: 1, longest: acceptPatience + votePatience, heard: func(after time.Duration) int {
			return 1 + int(after/time.Second%2)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, began := outage(), time.Now()
			_, err := awaitVotes(t.Context(), func() (*Cluster, error) {
				c.View.Clocks.Machines, c.View.Clocks.Heard = 4, scene.heard(time.Since(began))
				return c, nil
			})
			if heard, took := c.View.Clocks.Heard, time.Since(began); err != nil || heard < scene.want || took > scene.longest+2*pollInterval {
				t.Errorf("%s: %d machines are heard after %v (error: %v)", name, heard, took, err)
			}
		})
	}
}
