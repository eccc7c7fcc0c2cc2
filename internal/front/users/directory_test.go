package users

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// edition has one user, with the given name.
func edition(era clustermap.EraID, version clustermap.Version, name string) Edition {
	e := Edition{Era: era, Users: clustermap.Users{Changed: version}}
	e.Add(clustermap.UserRecord{Name: name})
	return e
}

func TestOnlyNewsReplacesTheSnapshot(t *testing.T) {
	d := NewDirectory("")
	for _, step := range []struct {
		edition              Edition
		isPresentEra, isNews bool
	}{
		{edition(1, 5, "a"), false, true}, {edition(1, 5, "a"), true, false}, {edition(1, 4, "b"), true, false}, {edition(1, 6, "c"), false, true},
		{edition(0, 5, "a"), false, false}, {edition(0, 7, "d"), false, true},
		{edition(2, 3, "e"), false, false}, {edition(2, 3, "e"), true, true}, {edition(1, 7, "d"), false, false},
	} {
		before := d.Current()
		if _, err := d.Adopt(step.edition, step.isPresentEra); err != nil || (d.Current() != before) != step.isNews {
			t.Errorf("%+v: %v", step, err)
		}
	}
}

func TestChangeSettlesWhenEachGatewayHasItOrHasNoLease(t *testing.T) {
	const gateway, delay = 1, Lease / 2
	askWith := func(era clustermap.EraID, version clustermap.Version) func(*Directory) {
		return func(d *Directory) { d.followers.note(gateway, clustermap.Stamp{Era: era, Version: version}) }
	}
	for name, test := range map[string]struct {
		before, meanwhile func(*Directory)
		wait              time.Duration
	}{
		"prompt":           {askWith(1, 4), askWith(1, 5), delay},
		"silent":           {askWith(1, 4), func(*Directory) {}, Lease},
		"stubborn":         {askWith(1, 4), askWith(1, 4), Lease},
		"of another era":   {askWith(2, 9), askWith(2, 9), Lease},
		"of a predecessor": {(*Directory).NotePredecessor, askWith(1, 5), Lease},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, began := NewDirectory(""), time.Now()
			test.before(d)
			_, _ = d.Adopt(edition(1, 5, "a"), true)
			time.AfterFunc(delay, func() { test.meanwhile(d) })
			if err := d.Settle(t.Context()); err != nil || time.Since(began) < test.wait || time.Since(began) > test.wait+settlePause {
				t.Errorf("a gateway that is %s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestLeaseRunsFromTheQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, askedAt := NewDirectory("password"), time.Now()
		d.Forward = func(context.Context, *clustermap.Stamp, []string) ([]byte, error) { return nil, nil }
		_, _ = d.Adopt(Edition{Era: 1}, true)
		want := func(inDoubt bool, when string) {
			if d.CheckLease(); (d.Current().Doubt != nil) != inDoubt {
				t.Errorf("%s: %v", when, d.Current().Doubt)
			}
		}
		d.Renew(askedAt)
		time.Sleep(Lease)
		want(false, "within the lease")
		time.Sleep(time.Nanosecond)
		want(true, "after it")
		d.Renew(askedAt)
		want(true, "after a late answer")
		d.Renew(time.Now())
		want(false, "after a prompt one")
	})
}
