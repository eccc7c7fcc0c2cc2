package library

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// In a Valkey cluster each node has its own libraries, so a cluster client sends a change to every node, and each answers OK.
// Here the first node changes them for all. So it first tells the others to expect that echo. Each then answers OK once, if it
// finds the libraries as the change would leave them. A gateway stands for one server, and neither tells nor expects.

const (
	// echoMark starts such news, as drawMark does a draw's.
	echoMark = 1
	// echoPatience is ample for a client to go round all nodes.
	echoPatience = time.Minute
)

// echoes has the changes that a node expects, each with when it heard of it.
type echoes struct {
	mu      sync.Mutex
	heardAt map[string]time.Time
	// turn is held during each such change at this node. A second client could otherwise pass for an echo of the first.
	turn chan struct{}
}

func (e *echoes) awaitTurn(ctx context.Context) (end func(), err error) {
	e.mu.Lock()
	if e.turn == nil {
		e.turn = make(chan struct{}, 1)
	}
	e.mu.Unlock()
	select {
	case e.turn <- struct{}{}:
		return func() { <-e.turn }, nil
	case <-ctx.Done():
		return nil, ErrShelfUnavailable
	}
}

func (e *echoes) expect(change string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.heardAt == nil {
		e.heardAt = map[string]time.Time{}
	}
	maps.DeleteFunc(e.heardAt, func(_ string, at time.Time) bool { return time.Since(at) >= echoPatience })
	e.heardAt[change] = time.Now()
}

// take reports whether a change was expected, which it then no longer is.
func (e *echoes) take(change string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	at, found := e.heardAt[change]
	delete(e.heardAt, change)
	return found && time.Since(at) < echoPatience
}

// editOnce is editCatalog for an edit that fails if it is repeated. isMade reports whether some libraries are as it leaves them.
func (l *Library) editOnce(ctx context.Context, name string, isMade func(script.Catalog) bool, edit func(script.Catalog) (script.Catalog, error)) error {
	if l.atGateway() {
		return l.editCatalog(ctx, edit)
	}
	endTurn, err := l.echoes.awaitTurn(ctx)
	if err != nil {
		return err
	}
	defer endTurn()
	digest := command.DigestOf([]byte(name))
	change := string(digest[:])
	defer l.echoes.take(change)
	announce := sync.OnceFunc(func() { l.Announce(ctx, append([]byte{echoMark}, change...)) })
	return l.editCatalog(ctx, func(old script.Catalog) (script.Catalog, error) {
		edited, err := edit(old)
		if err == nil {
			announce()
		} else if isMade(old) && l.echoes.take(change) {
			return old, nil
		}
		return edited, err
	})
}

func (l *Library) addLibraries(ctx context.Context, added script.Catalog, replace bool) error {
	edit := func(old script.Catalog) (script.Catalog, error) { return old.With(added, replace) }
	if replace {
		return l.editCatalog(ctx, edit)
	}
	name := "add"
	for _, library := range added {
		name += " " + library.Name
	}
	return l.editOnce(ctx, name, func(old script.Catalog) bool {
		return !slices.ContainsFunc(added, func(library *script.Library) bool {
			return !slices.ContainsFunc(old, func(other *script.Library) bool { return other.Code == library.Code })
		})
	}, edit)
}
