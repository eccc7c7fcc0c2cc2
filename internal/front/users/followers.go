package users

import (
	"context"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A gateway keeps "TALLOW FOLLOW era version" open at every node. An answer gives it a Lease from the time at which
// it asked. Its next question tells the node that it has taken the answer.

const (
	// LongestPoll is how long a node keeps that question open. A lease must outlast two of them.
	LongestPoll = Lease / 6

	settlePause = time.Millisecond
)

// followers has the last question of each gateway that may hold a lease, by the ID of its session.
// That outlasts the session, since a gateway that is paused does not notice its end.
type followers struct {
	mu    sync.Mutex
	asked map[uint64]*clustermap.Stamp
	// unknownUntil is when the leases of the node's earlier processes have all lapsed.
	unknownUntil time.Time
}

func (f *followers) note(session uint64, have clustermap.Stamp) *clustermap.Stamp {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked == nil {
		f.asked = map[uint64]*clustermap.Stamp{}
	}
	f.asked[session] = &have
	time.AfterFunc(Lease, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.asked[session] == &have {
			delete(f.asked, session)
		}
	})
	return &have
}

func (f *followers) anyLacks(e Edition) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, have := range f.asked {
		if e.IsNewsTo(*have) {
			return true
		}
	}
	return time.Now().Before(f.unknownUntil)
}

// NotePredecessor says that an earlier process of this node may have given leases until now.
func (d *Directory) NotePredecessor() { d.followers.unknownUntil = time.Now().Add(Lease) }

// Settle waits until the current users hold here, and at every gateway that has a lease from here. It fails if ctx ends first.
func (d *Directory) Settle(ctx context.Context) error {
	// A later lease comes with these users, so nobody can hold a change up for longer by asking again.
	edition, lapsed := d.Current().Edition, time.Now().Add(Lease)
	if d.Enforce != nil {
		d.Enforce(ctx)
	}
	for d.followers.anyLacks(edition) && time.Now().Before(lapsed) && ctx.Err() == nil {
		time.Sleep(settlePause)
	}
	if d.Recall != nil {
		recalling, cancel := context.WithTimeout(ctx, Lease) // one in a partition that is down neither returns nor takes anything
		defer cancel()
		d.Recall(recalling)
	}
	return ctx.Err()
}

// awaitNews returns the current snapshot, and whether to send it. Have is nil in a connection's first question.
func (d *Directory) awaitNews(ctx context.Context, session uint64, have *clustermap.Stamp) (s *Snapshot, isNews bool) {
	if have == nil {
		d.followers.note(session, clustermap.Stamp{})
		return d.Current(), true
	}
	noted := d.followers.note(session, *have)
	if s = d.Current(); !s.Edition.IsNewsTo(*have) {
		select {
		case <-s.Replaced():
		case <-ctx.Done():
		case <-time.After(LongestPoll):
		}
	}
	d.followers.mu.Lock()
	defer d.followers.mu.Unlock()
	s = d.Current()
	if isNews = s.Edition.IsNewsTo(*have); isNews {
		*noted = clustermap.Stamp{} // if this node is the one in the older era, the gateway may step back to it
	}
	return s, isNews
}

func (d *Directory) inTouch() bool { return d.Store == nil || d.Store.InTouch() }

// Follow answers TALLOW FOLLOW, and may block. The reply has the edition unless the gateway has it, and whether
// this node hears the controllers. Whoever may not list the users gets only its own rules.
func (d *Directory) Follow(ctx context.Context, session uint64, login acl.Login, have *clustermap.Stamp) ([]byte, error) {
	s, isNews := d.awaitNews(ctx, session, have)
	user := s.Table.Find(login)
	if user == nil {
		return nil, acl.ErrGone
	}
	if d.Store != nil && d.lease.left() < Lease-subleaseTime {
		return nil, errCutOff
	}
	var news []byte
	if isNews {
		table, edition := s.Table, Edition{Era: s.Edition.Era, Partial: user.Check(acl.Named("acl", "list")) != nil}
		if edition.Partial {
			table = acl.Table{user.Name: user.AsKnownTo(login)}
		}
		edition.Users = table.Encode()
		edition.Changed = s.Edition.Changed
		news = edition.Encode()
	}
	return resp.AppendBoolean(resp.AppendBulk(resp.AppendArray(nil, 2), news), d.inTouch()), nil
}
