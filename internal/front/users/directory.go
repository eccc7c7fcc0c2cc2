// Package users keeps a process's copy of the cluster's users, and answers ACL. Nodes and gateways share it.
//
// The controllers keep the users in the map, from which each node has them. A gateway follows one node.
package users

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A Snapshot is the users at one moment. It is never changed.
type Snapshot struct {
	Table   acl.Table
	Version clustermap.Version
	// Incomplete, if set, is why the process may lack users that the cluster has.
	Incomplete error

	replaced chan struct{}
}

// Replaced returns a channel that is closed once there is a later snapshot.
func (s *Snapshot) Replaced() <-chan struct{} { return s.replaced }

// A Store is a node's way to the controllers.
type Store interface {
	// Change commits an edit, which it may run more than once, and has every node that it can reach Settle.
	Change(ctx context.Context, edit func(acl.Table) error) error
	// InTouch reports whether the node would hear of a change.
	InTouch() bool
}

// A Directory is one process's way to the users. It is safe for concurrent use, once its fields are set.
type Directory struct {
	// Store is set at a node. A gateway has Forward, which runs a command at a node and returns its neutral reply.
	Store   Store
	Forward func(ctx context.Context, args []string) ([]byte, error)
	// Enforce, if set, returns once no connection has a wait or a subscription that the current users forbid.
	Enforce func(context.Context)
	Log     acl.Log

	password string
	current  atomic.Pointer[Snapshot]
	// mu is held while current is replaced.
	mu        sync.Mutex
	adopted   []byte
	followers followers
}

// NewDirectory returns one that has only the default user. Password, if set, guards that user whenever it has none of its own.
func NewDirectory(password string) *Directory {
	d := &Directory{password: password}
	d.current.Store(&Snapshot{replaced: make(chan struct{})})
	_ = d.Adopt(clustermap.Users{}) // an empty table is sound
	return d
}

// Current takes no lock, since it is called for every command.
func (d *Directory) Current() *Snapshot { return d.current.Load() }

// Adopt takes the cluster's users, unless it has later ones.
func (d *Directory) Adopt(users clustermap.Users) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	current := d.Current()
	isKnown := users.Changed == current.Version && current.Incomplete == nil && current.Table != nil && bytes.Equal(users.Table, d.adopted)
	if isKnown || users.Changed < current.Version {
		return nil
	}
	table, err := current.Table.Decode(users.Table)
	if err != nil {
		return err
	}
	table[acl.Default] = table[acl.Default].GuardedBy(d.password)
	d.adopted = bytes.Clone(users.Table)
	d.publish(&Snapshot{Table: table, Version: users.Changed})
	return nil
}

// KeepOnly leaves one user, until the next Adopt. Whoever logs in as another is told the reason.
func (d *Directory) KeepOnly(user *acl.User, reason error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.publish(&Snapshot{Table: acl.Table{user.Name: user}, Version: d.Current().Version, Incomplete: reason})
}

func (d *Directory) publish(next *Snapshot) {
	next.replaced = make(chan struct{})
	close(d.current.Swap(next).replaced)
}
