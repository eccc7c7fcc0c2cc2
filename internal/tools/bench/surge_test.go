package bench

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// One game server never hears a reply. Whatever became of its attempts, the ledger must come out exact.
func TestImpatientServersLeaveAnExactLedger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{DefaultTimeouts: true})
	options := client.Options{Seeds: cluster.Seeds(), Timeout: time.Minute}
	for target, gateway := range map[Target]string{Tallow: "", TallowPlain: "", TallowGateway: cluster.AddGateway().Addr} {
		t.Run(string(target), func(t *testing.T) {
			session := must(Open(t.Context(), target, options, io.Discard))
			defer session.Close()
			plan := testPlan()
			plan.Habits = Habits{Gateways: gateway, GiveUpAfter: 5 * time.Second}
			plan.Shape.Surge, plan.Shape.SurgeFor = 2, plan.Duration
			plan.onLoops = target != Tallow
			if err := load(t, session).connectServers(t.Context(), plan); err != nil {
				t.Fatal(err)
			}
			first := session.servers[0].connection
			first.sender = &resender{sender: unheard{first.sender}}
			result := runAndVerify(t, session, plan)
			requireRight(t, result)
			if result.Settled == 0 || result.Resends == 0 || result.Verdict.Doubtful > 0 {
				t.Errorf("%d resends, %d writes settled and %d left in doubt", result.Resends, result.Settled, result.Verdict.Doubtful)
			}
		})
	}
}

// unheard loses every reply.
type unheard struct{ sender }

func (u unheard) send(m *message, done client.Callback) {
	u.sender.send(m, func(client.Reply, error) { done(nil, client.ErrUnknown) })
}

// scripted answers each attempt with the next of its errors.
type scripted struct {
	sender
	errs []error
}

func (s *scripted) send(_ *message, done client.Callback) {
	err := s.errs[0]
	s.errs = s.errs[1:]
	done(nil, err)
}

func TestARefusalDoesNotEndAnEarlierDoubt(t *testing.T) {
	busy := client.ErrUnavailable
	for want, errs := range map[error][]error{
		client.ErrUnknown: {client.ErrUnknown, busy, busy, busy},
		busy:              {busy, busy, busy, busy},
		nil:               {client.ErrUnknown, busy, nil},
	} {
		attempts, got := &scripted{errs: errs}, context.Canceled
		(&resender{sender: attempts}).send(&message{id: []byte("1-id")}, func(_ client.Reply, err error) { got = err })
		if !errors.Is(got, want) || len(attempts.errs) > 0 {
			t.Errorf("%v ends in %v with %d attempts left; want %v", errs, got, len(attempts.errs), want)
		}
	}
}
