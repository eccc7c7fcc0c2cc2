package users

import (
	"errors"
	"sync/atomic"
	"time"
)

// Lease is how long a process goes by its users after it last knew them to be current.
//
// Nobody has a list of the gateways, so this is what lets a change be confirmed without one that is paused or cut off.
// A node's lease does the same for one node that seems stopped, and may only be behind a firewall.
const Lease = 3 * time.Second

// A node gives gateways leases only during the first subleaseTime of its own.
const subleaseTime = Lease / 2

// LeaseWithGateways is how long one renewal of a node's lease can keep it, or its gateways, going by its users.
const LeaseWithGateways = subleaseTime + Lease

// A DoubtError is the reply of a process whose lease has lapsed. The command has not run.
type DoubtError string

func (e DoubtError) Error() string { return "CLUSTERDOWN " + string(e) }

const errCutOff DoubtError = "this server has not heard from the cluster, so it cannot tell what its users may do"

type lease struct {
	began time.Time
	// Each of these is a time.Duration since began. An earlier process may have vouched until then.
	until, vouchedAt atomic.Int64
	reason           DoubtError
	// explainedAt is when Explain last replaced the snapshot.
	explainedAt time.Time
}

func (l *lease) left() time.Duration { return time.Duration(l.until.Load()) - time.Since(l.began) }

func (l *lease) hasLapsed() bool { return l.left() < 0 }

// Vouch returns the edition by which a node's peer may renew its lease.
func (d *Directory) Vouch() Edition {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lease.vouchedAt.Store(int64(time.Since(d.lease.began)))
	return d.Current().Edition
}

// VouchedFor returns for how much longer some process may rely on the calls of Vouch so far.
func (d *Directory) VouchedFor() time.Duration {
	return max(0, time.Duration(d.lease.vouchedAt.Load())+LeaseWithGateways-time.Since(d.lease.began))
}

// Renew says that the directory has every change that had been confirmed at the given time.
func (d *Directory) Renew(asOf time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &d.lease
	l.until.Store(max(l.until.Load(), int64(asOf.Sub(l.began)+Lease)))
	if l.reason = errCutOff; d.Current().Doubt != nil && !l.hasLapsed() {
		d.setDoubt(nil)
	}
}

// Explain says why the lease is not being renewed. Each node gives a reason of its own, and
// every connection is reviewed under each snapshot, so the doubt takes up a new one only now and then.
func (d *Directory) Explain(reason DoubtError) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l, doubt := &d.lease, d.Current().Doubt
	if l.reason = reason; doubt != nil && !errors.Is(doubt, reason) && time.Since(l.explainedAt) >= LongestPoll {
		l.explainedAt = time.Now()
		d.setDoubt(reason)
	}
}

// CheckLease puts the users in doubt if the lease has lapsed. It must be called between reading
// a command and checking it: in a process that resumes from a pause, a timer might come too late.
func (d *Directory) CheckLease() {
	isDue := func() bool {
		s := d.Current()
		return s.needsLease && s.Doubt == nil && d.lease.hasLapsed()
	}
	if !isDue() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if isDue() {
		d.setDoubt(d.lease.reason)
	}
}

func (d *Directory) setDoubt(doubt error) {
	next := *d.Current()
	next.Doubt = doubt
	d.publish(next)
}
