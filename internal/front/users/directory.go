// Package users keeps a process's copy of the cluster's users, and answers ACL. Nodes and gateways share it.
//
// The controllers keep the users in the map, from which each node has them. A gateway follows the nodes.
// A change is confirmed once no process can grant what it has taken away. Each node must say so itself,
// and speaks for the gateways to which it has given a lease.
package users

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A node gives the controllers CommitPatience to save a change, and then the other nodes SettlePatience to confirm it.
const CommitPatience, SettlePatience = 4 * time.Second, 10 * time.Second

// ErrOutdated refuses a change that was meant for other users than the cluster now has.
const ErrOutdated command.Error = "TRYAGAIN the users have changed meanwhile, so this change was not made"

const errPartial command.Error = "CLUSTERDOWN the gateway cannot read the cluster's users: NOPERM its own user may not run ACL LIST"

// A Snapshot is the users at one moment. It is never changed.
type Snapshot struct {
	Table   acl.Table
	Edition Edition
	// Incomplete, if set, is why the process may lack users that the cluster has.
	Incomplete error
	// Doubt, if set, is why the process may lack a change that has been confirmed. It then grants nothing.
	Doubt error
	// Presumed says that the process has yet to read any users.
	Presumed bool
	// Open says that the process's only user needs no password, and may do anything. At a node, none may have been set.
	Open bool

	needsLease bool
	replaced   chan struct{}
}

// Replaced returns a channel that is closed once there is a later snapshot.
func (s *Snapshot) Replaced() <-chan struct{} { return s.replaced }

// A Store is a node's way to the controllers.
type Store interface {
	// Change commits an edit, and returns nil once that holds everywhere. Given a base, it edits only the edition
	// so named, or else fails with ErrOutdated. Otherwise it may run edit more than once, to commit the last result.
	Change(ctx context.Context, base *clustermap.Stamp, edit func(acl.Table) error) error
	// InTouch reports whether the node hears the controllers.
	InTouch() bool
}

// A Directory is one process's way to the users. It is safe for concurrent use, once its fields are set.
type Directory struct {
	// Store is set at a node. A gateway has Forward, which runs a command at a node and returns its neutral reply.
	// Its base means the same as that of [Store.Change].
	Store   Store
	Forward func(ctx context.Context, base *clustermap.Stamp, args []string) ([]byte, error)
	// Enforce, if set, returns once no connection has a wait or a subscription that the current users forbid.
	Enforce func(context.Context)
	// Recall, if set, ends the waits that gateways have placed at a node, which then place them again.
	Recall func(context.Context)
	Log    acl.Log

	password string
	current  atomic.Pointer[Snapshot]
	// mu is held while current or the lease is replaced.
	mu        sync.Mutex
	lease     lease
	followers followers
	tickets   sync.Map // by digest
}

// NewDirectory returns one that has only the default user. Password, if set, guards that user whenever it has none of its own.
func NewDirectory(password string) *Directory {
	d := &Directory{password: password, lease: lease{began: time.Now(), reason: errCutOff}}
	d.current.Store(&Snapshot{Presumed: true, replaced: make(chan struct{})})
	_, _ = d.Adopt(Edition{}, true) // an empty table is sound
	return d
}

// Current takes no lock, since it is called for every command.
func (d *Directory) Current() *Snapshot { return d.current.Load() }

// Adopt takes an edition unless it has a later one, and reports whether it then has all of that edition's changes.
// Eras have no order, so it takes other users from another era only if that is known to be the controllers' present one.
func (d *Directory) Adopt(e Edition, isPresentEra bool) (has bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	current := d.Current()
	own := current.Edition
	e.Era = cmp.Or(e.Era, own.Era)
	switch sameEra := e.Era == own.Era || own.Era == 0; {
	case current.Presumed:
	case sameEra && e.Changed < own.Changed, e.Stamp() == own.Stamp() && e.hasSameUsers(own):
		return true, nil
	case !sameEra && !isPresentEra:
		return e.hasSameUsers(own), nil
	}
	next := Snapshot{Edition: e, Doubt: current.Doubt}
	if e.Partial {
		next.Incomplete = errPartial
		next.Table, err = current.Table.DecodePart(e.Users)
	} else {
		next.Table, err = current.Table.Decode(e.Users)
	}
	if err != nil {
		return false, err
	}
	if user := next.Table[acl.Default]; user != nil {
		next.Table[acl.Default] = user.GuardedBy(d.password)
	}
	next.needsLease = d.Store != nil || d.Forward != nil
	next.Open = (d.Forward != nil || d.Store != nil && len(e.Table) == 0) && next.Table.GuardsNothing()
	d.publish(next)
	return true, nil
}

// Presume leaves only the user as whom a gateway logs in, until the first Adopt. Unless that is
// open to all anyway, it is in doubt: clients can set up their connections, and do no more.
func (d *Directory) Presume(name string) error {
	user, err := acl.Superuser(name)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	next := Snapshot{Table: acl.Table{name: user.GuardedBy(d.password)}, Incomplete: d.lease.reason, Presumed: true}
	if !next.Table.GuardsNothing() {
		next.Doubt = d.lease.reason
	}
	d.publish(next)
	return nil
}

func (d *Directory) publish(next Snapshot) {
	next.replaced = make(chan struct{})
	close(d.current.Swap(&next).replaced)
}
