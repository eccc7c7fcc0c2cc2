package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// changePatience outlasts a node's own, so that its account of a change reaches the client.
const changePatience = users.CommitPatience + users.SettlePatience + time.Second

// longestTurn is how long a change that has not been saved keeps the gateway's others waiting.
const longestTurn = time.Second

// forward has one node change the users. It names the edition that it means, so a copy that is delayed cannot undo
// a later change. Only a node's word that it did nothing lets it be sent again. If the client has named an edition, that is the one.
func (f *userFollower) forward(ctx context.Context, base *clustermap.Stamp, args []string) ([]byte, error) {
	sending, cancel := context.WithTimeout(ctx, users.SettlePatience)
	defer cancel()
	var refusal, unreached error
	for addresses := f.candidates(); len(addresses) > 0 && sending.Err() == nil; addresses = addresses[1:] {
		node, err := dialNode(ctx, f.gateway.model, addresses[0], users.CommitPatience/2)
		if unreached = err; err != nil {
			continue
		}
		var reply []byte
		if base != nil {
			reply, err = node.changeUsers(*base, args)
		} else {
			reply, err = f.changeAt(sending, node, args)
		}
		node.close()
		if message, _ := errors.AsType[command.Error](err); message.Refusal() != command.Unavailable {
			return reply, err
		}
		if refusal != nil { // one node may be cut off from the controllers, but two suggest that those are down
			break
		}
		refusal = err
	}
	if refusal == nil {
		refusal = command.Error(fmt.Sprint(driver.ErrUnavailable, " the gateway reaches no node, so the users were not changed: ", cmp.Or(unreached, sending.Err())))
	}
	return nil, refusal
}

// changeAt asks again for as long as other changes come first, until ctx ends.
func (f *userFollower) changeAt(ctx context.Context, node *nodeLink, args []string) ([]byte, error) {
	for {
		base, endTurn := f.takeTurn(ctx)
		if base == nil {
			return nil, users.ErrOutdated
		}
		reply, err := node.changeUsers(base.Edition.Stamp(), args)
		if endTurn(); !errors.Is(err, users.ErrOutdated) {
			return reply, err
		}
		select {
		case <-base.Replaced():
		case <-ctx.Done():
			return nil, users.ErrOutdated
		}
	}
}

// changeUsers sends one change, which only the given edition will take, and returns its neutral reply.
func (l *nodeLink) changeUsers(base clustermap.Stamp, args []string) ([]byte, error) {
	reply, err := l.ask(changePatience, slices.Concat([]string{"TALLOW", "IFUSERS"}, stampWords(&base), args)...)
	switch refusal, isReply := errors.AsType[driver.Error](err); {
	case err == nil && reply.Kind == resp.Int:
		return resp.AppendInt(nil, reply.Int), nil
	case err == nil:
		return resp.AppendOK(nil), nil
	case isReply:
		return nil, command.Error(refusal)
	}
	return nil, command.Error(string(driver.ErrUnknown) + " the users may or may not have changed: " + err.Error())
}

// takeTurn returns the users that a change is to name, or nil if ctx ends first. Of those that name the same, all but one
// must fail. So a turn lasts until the users are replaced, which is well before a silent node is given up.
func (f *userFollower) takeTurn(ctx context.Context) (base *users.Snapshot, end func()) {
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, nil
	}
	base = f.directory.Current()
	turn, end := context.WithTimeout(ctx, longestTurn)
	go func() {
		select {
		case <-base.Replaced():
		case <-turn.Done():
		}
		<-f.turn
	}()
	return base, end
}

// candidates returns the nodes' addresses, beginning with the likeliest to reach the controllers.
func (f *userFollower) candidates() []string {
	addresses := f.addresses()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.Index(addresses, f.lastInTouch); i > 0 {
		addresses[0], addresses[i] = addresses[i], addresses[0]
	}
	return addresses
}
