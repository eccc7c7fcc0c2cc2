package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tools/admin"
)

// cluster is the map that a command's workers share.
type cluster struct {
	Options
	complaints rate.Sometimes

	mutex       sync.Mutex
	controllers *admin.Client
	fetched     time.Time
	// parted is set, for good, once the controllers have shown another history.
	parted error
	// known is changed under both mutexes, so that reading it never waits for a controller.
	knownMutex sync.Mutex
	known      *clustermap.Map
}

// openCluster refuses a cluster in whose place another takes the writes. Its data would pass for that of this moment.
func (o Options) openCluster(ctx context.Context) (*cluster, error) {
	c, err := o.openInAnyRole(ctx)
	if err == nil && clustermap.IsForAnotherCluster(c.Map().Standby.Role.Refusal()) {
		c.close()
		return nil, failover.CheckServes(c.Map())
	}
	return c, err
}

func (o Options) openInAnyRole(ctx context.Context) (*cluster, error) {
	c := &cluster{Options: o, controllers: admin.NewClient(o.Controllers, o.Credentials), complaints: rate.Sometimes{Interval: progressInterval}}
	err := c.askControllers(ctx, func(ctx context.Context) (*admin.Cluster, error) {
		found, err := c.controllers.Fetch(ctx)
		if err != nil {
			return nil, err
		}
		return found, found.CheckCreated()
	})
	if err == nil {
		err = c.Map().CheckServable()
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) close() { c.controllers.Close() }

// Caller implements [tap.Cluster].
func (c *cluster) Caller() (string, peer.Credentials) { return "backup or restore", c.Credentials }

// Map implements [tap.Cluster].
func (c *cluster) Map() *clustermap.Map {
	c.knownMutex.Lock()
	defer c.knownMutex.Unlock()
	return c.known
}

// refresh fetches the map, unless another worker has done so since the given time.
func (c *cluster) refresh(ctx context.Context, since time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.parted != nil || c.fetched.After(since) {
		return c.parted
	}
	return c.adopt(c.controllers.Fetch(ctx))
}

// KeepUp is refresh for work that goes on without controllers, by the old map as the best guess.
func (c *cluster) KeepUp(ctx context.Context, since time.Time) error {
	if err := c.refresh(ctx, since); errors.Is(err, admin.ErrOtherHistory) {
		return err
	}
	return nil
}

// stepRestore has the controllers replace from, unless another run has done so, and returns what
// they then hold. The order may be repeated.
func (c *cluster) stepRestore(ctx context.Context, from, to clustermap.Restore, homes []failover.Retarget) (clustermap.Restore, error) {
	to.Step = from.Step + 1
	order := &failover.Order{Restore: &failover.RestoreStep{From: from.Attempt, To: to}}
	if to.Filling { // until then the cluster may be in use
		order.Restore.Homes = homes
	}
	err := c.askControllers(ctx, func(ctx context.Context) (*admin.Cluster, error) { return c.controllers.Submit(ctx, order) })
	if err != nil && err.Error() == failover.ErrSuperseded.Error() { // a refusal comes as text
		err = failover.ErrSuperseded
	}
	return to, err
}

// askControllers repeats a question for as long as the controllers lack a leader, within the patience.
func (c *cluster) askControllers(ctx context.Context, ask func(context.Context) (*admin.Cluster, error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := time.Now().Add(c.Patience)
	for {
		err := c.adopt(ask(ctx))
		if !c.mayPass(err) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		c.complain(err)
	}
}

// mayPass reports whether err is a want of a leader. If no controller has ever
// answered, their addresses are more likely wrong.
func (c *cluster) mayPass(err error) bool {
	var noLeader *admin.NoLeaderError
	if !errors.As(err, &noLeader) {
		return false
	}
	answers := func(seat controller.SeatStatus) bool { return seat.Role != controller.Absent }
	return c.known != nil || slices.ContainsFunc(noLeader.Seats, answers)
}

func (c *cluster) complain(err error) {
	c.complaints.Do(func() { c.Progress(err.Error() + "; still trying") })
}

func (c *cluster) adopt(view *admin.Cluster, err error) error {
	if c.fetched = time.Now(); errors.Is(err, admin.ErrOtherHistory) {
		c.parted = err
	}
	// A refusal comes with the map too. Controllers that have lost their folders have no partitions until they have rebuilt it.
	if view != nil && (c.known == nil || view.Cluster == c.known.Cluster && view.Created()) {
		c.knownMutex.Lock()
		defer c.knownMutex.Unlock()
		c.known = view.Map
	}
	return err
}
