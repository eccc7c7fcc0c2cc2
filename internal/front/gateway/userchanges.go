package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// changePatience outlasts a node's own, so that its account of a change reaches the client.
const changePatience = users.CommitPatience + users.SettlePatience + time.Second

// forward has one node change the users. It names the edition that it means, so a copy that is delayed cannot undo
// a later change. Only the node's word that it did nothing lets it be sent again.
func (f *userFollower) forward(ctx context.Context, args []string) ([]byte, error) {
	node, err := f.dialAny(ctx)
	if err != nil {
		return nil, command.Error(string(driver.ErrUnavailable) + " the gateway reaches no node, so the users were not changed: " + err.Error())
	}
	defer node.close()
	for expired := time.After(users.CommitPatience); ; {
		base := f.directory.Current()
		reply, err := node.ask(changePatience, slices.Concat([]string{"TALLOW", "IFUSERS"}, stampWords(new(base.Edition.Stamp())), args)...)
		if errors.Is(err, errOlderNode) {
			reply, err = node.ask(changePatience, args...)
		}
		switch refusal, isReply := errors.AsType[driver.Error](err); {
		case err == nil && reply.Kind == resp.Int:
			return resp.AppendInt(nil, reply.Int), nil
		case err == nil:
			return resp.AppendOK(nil), nil
		case !isReply:
			return nil, command.Error(string(driver.ErrUnknown) + " the users may or may not have changed: " + err.Error())
		case command.Error(refusal) != users.ErrOutdated:
			return nil, command.Error(refusal)
		}
		select {
		case <-base.Replaced():
		case <-expired:
			return nil, users.ErrOutdated
		}
	}
}

// dialAny tries the node that was heard last, and then the others.
func (f *userFollower) dialAny(ctx context.Context) (node *nodeLink, err error) {
	addresses := f.addresses()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	f.mu.Lock()
	if i := slices.Index(addresses, f.lastHeard); i > 0 {
		addresses[0], addresses[i] = addresses[i], addresses[0]
	}
	f.mu.Unlock()
	for began := time.Now(); len(addresses) > 0 && time.Since(began) < changePatience; addresses = addresses[1:] {
		if node, err = f.dial(ctx, addresses[0], users.CommitPatience/2); err == nil {
			break
		}
	}
	return node, err
}
