package users

import (
	"context"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A gateway keeps "TALLOW USERS version" open at one node. Its next question tells the node that it has taken the answer.

const (
	// LongestPoll is how long a node keeps that question open.
	LongestPoll = time.Second
	// FollowerPatience is the silence after which either end gives the other up.
	FollowerPatience = 2 * LongestPoll

	settlePause = time.Millisecond
)

// followers has what each gateway last asked, by the ID of its session.
type followers struct {
	mu    sync.Mutex
	asked map[uint64]question
}

type question struct {
	have clustermap.Version
	at   time.Time
}

func (f *followers) note(session uint64, have clustermap.Version) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked == nil {
		f.asked = map[uint64]question{}
	}
	asked := question{have, time.Now()}
	f.asked[session] = asked
	time.AfterFunc(FollowerPatience, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.asked[session] == asked {
			delete(f.asked, session)
		}
	})
}

func (f *followers) anyLacks(version clustermap.Version) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, asked := range f.asked {
		if asked.have < version {
			return true
		}
	}
	return false
}

// Forget is told of a session that has ended.
func (d *Directory) Forget(session uint64) {
	d.followers.mu.Lock()
	defer d.followers.mu.Unlock()
	delete(d.followers.asked, session)
}

// Settle adopts the users, and waits until they hold here and at the gateways that follow, or ctx ends.
func (d *Directory) Settle(ctx context.Context, users clustermap.Users) error {
	if err := d.Adopt(users); err != nil {
		return err
	}
	if d.Enforce != nil {
		d.Enforce(ctx)
	}
	for d.followers.anyLacks(users.Changed) && ctx.Err() == nil {
		time.Sleep(settlePause)
	}
	return nil
}

// Follow returns what answers TALLOW USERS, which may block. Have is nil in a gateway's first question. The reply has the
// version, the table unless the gateway has it, and whether this node would hear of a change.
func (d *Directory) Follow(session uint64, have *clustermap.Version) func(context.Context) ([]byte, error) {
	var version clustermap.Version
	if have != nil {
		version = *have
	}
	d.followers.note(session, version)
	isNews := func(s *Snapshot) bool { return have == nil || s.Version > version }
	return func(ctx context.Context) ([]byte, error) {
		if s := d.Current(); !isNews(s) {
			select {
			case <-s.Replaced():
			case <-ctx.Done():
			case <-time.After(LongestPoll):
			}
		}
		s, table := d.Current(), []byte(nil)
		if isNews(s) {
			table = s.Table.Encode()
		}
		reply := resp.AppendBulk(resp.AppendInt(resp.AppendArray(nil, 3), int64(s.Version)), table)
		return resp.AppendBoolean(reply, d.Store == nil || d.Store.InTouch()), nil
	}
}
