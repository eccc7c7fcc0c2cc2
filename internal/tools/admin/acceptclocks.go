package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/controlplane/controller"
)

const (
	// votePatience is long enough for a new leader to hear every running node's clock.
	votePatience = 3 * time.Second
	// acceptPatience allows for a change of leader, and for slow disks.
	acceptPatience = time.Minute
)

var errClocksDiffer = errors.New("the controllers hear no clocks that agree; set the clocks right, start the nodes, and finish any upgrade of the controllers")

// AcceptClocks has the cluster take the time of the machines that are heard, and returns when their nodes have it.
// See [clock.Acceptance] for stoppedFor.
func (c *Client) AcceptClocks(ctx context.Context, stoppedFor *time.Duration, say Progress) error {
	cluster, err := c.hearClocks(ctx)
	if err != nil {
		return err
	}
	seen, seenAt := cluster.View.Clocks, time.Now()
	switch {
	case seen.Shown == 0:
		return errClocksDiffer
	case seen.Unknown:
	case stoppedFor != nil:
		return errors.New("--stopped-for is only for a cluster that waits for its time, and this one has it; nothing was changed")
	case !seen.Followed && seen.Heard <= seen.Machines/2:
		return errors.New("the running nodes have the time, and only most machines' clocks can move it; start the nodes that are down")
	}
	for !cluster.followsClocks() {
		if time.Since(seenAt) > acceptPatience || pause(ctx) != nil {
			return errors.New("the cluster has not taken the clocks' time; see `tallow status`")
		}
		acceptance := &clock.Acceptance{Time: seen.Shown + time.Since(seenAt).Milliseconds(), StoppedFor: stoppedFor}
		if cluster, err = c.askBriefly(ctx, controller.AdminRequest{AcceptClocks: acceptance}); err != nil {
			return err
		}
	}
	say("the cluster goes by the machines' clocks, which showed " + describeTime(seen.Shown))
	return nil
}

// acceptOutage accepts the clocks only if the length of the stop is all that puts them in doubt.
func (c *Client) acceptOutage(ctx context.Context, say Progress) (*Cluster, error) {
	cluster, err := c.hearClocks(ctx)
	if err != nil || cluster.View.Clocks.Doubt != clock.LongOutage {
		return cluster, err
	}
	if err := c.AcceptClocks(ctx, nil, say); err != nil {
		return nil, err
	}
	return c.askBriefly(ctx, controller.AdminRequest{})
}

func (c *Client) hearClocks(ctx context.Context) (*Cluster, error) {
	return awaitVotes(ctx, func() (*Cluster, error) { return c.askBriefly(ctx, controller.AdminRequest{}) })
}

// awaitVotes gives the machines a moment to be heard, so that the first of them does not speak for all.
// That begins again if votes are lost, as they are in a stall or a change of leader.
func awaitVotes(ctx context.Context, ask func() (*Cluster, error)) (*Cluster, error) {
	began := time.Now()
	for since, heard := began, 0; ; {
		cluster, err := ask()
		switch {
		case err != nil:
			return nil, err
		case cluster.View.Halted != "":
			return nil, errors.New(cluster.View.Halted)
		case !cluster.Created():
			return nil, ErrNotCreated
		case cluster.View.Clocks.Heard < heard && time.Since(began) < acceptPatience:
			since = time.Now()
		case cluster.View.Clocks.Heard == cluster.View.Clocks.Machines || time.Since(since) > votePatience:
			return cluster, nil
		}
		heard = cluster.View.Clocks.Heard
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
}

func (c *Cluster) followsClocks() bool {
	clocks := c.View.Clocks
	settled := c.Clock.SetBack == 0 || clocks.Heard <= clocks.Machines/2
	return clocks.Followed && clocks.Untold == 0 && settled
}

// timeForRecovery says what time a recovery would go on at, if the cluster has none. Only the time
// bounds the versions that lost writes gave out. Without it they would leap past those of any later restore.
func (c *Cluster) timeForRecovery(say Progress) (needed bool, err error) {
	switch clocks := c.View.Clocks; {
	case !clocks.Unknown:
		return false, nil
	case clocks.Shown == 0:
		return false, fmt.Errorf("nothing was forced, since that needs the time, and %w", errClocksDiffer)
	case clocks.Doubt != 0:
		return false, fmt.Errorf("nothing was forced, since that needs the time, and %s; then run this again", c.describeDoubt())
	default:
		say(fmt.Sprintf("too few machines are left to confirm the time, so it would be taken from their clocks, which show %s; set them right first if that is wrong",
			describeTime(clocks.Shown)))
		return true, nil
	}
}
