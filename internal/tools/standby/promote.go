package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/admin"
)

const (
	// A switch begins only within switchLag of the source, since writes are stopped while the standby catches up.
	switchLag = 3 * time.Second
	// switchPatience is how long each wait of a switch may last. lossPatience replaces it if the operator accepts a loss.
	switchPatience, lossPatience = 20 * time.Second, 4 * time.Second
)

// Promote makes a standby take writes, and waits until it does. It first has the source hand over,
// and does without that only if acceptLoss says so.
func Promote(ctx context.Context, o Options, acceptLoss bool) (*admin.Cluster, error) {
	client := admin.NewClient(o.Controllers, o.Credentials)
	defer client.Close()
	own, err := fetch(ctx, client)
	if err != nil {
		return nil, err
	}
	switch standby := own.Standby; {
	case standby.Role.ServesClients() && standby.Promotion.Instant != 0:
		o.Progress("this cluster was promoted at " + control.FormatInstant(standby.Promotion.At) + " already; to switch back, give the other's --controllers")
		return awaitServing(ctx, client, o.Progress)
	case standby.Role != clustermap.Follows:
		return nil, errors.New("the cluster is no standby; give the standby's --controllers")
	case standby.Instant == nil:
		return nil, failover.ErrNoInstant
	}
	s := switchover{client: client, source: admin.NewClient(own.Standby.Seeds, o.Credentials), own: own, patience: switchPatience, progress: o.Progress}
	defer s.source.Close()
	if acceptLoss {
		s.patience, s.acceptsLoss = lossPatience, true
	}
	yield, err := s.takeOver(ctx)
	switch {
	case errors.Is(err, failover.ErrSucceeded):
		return nil, err
	case err != nil && (!acceptLoss || ctx.Err() != nil):
		return nil, s.callOff(ctx, err)
	case err != nil:
		o.Progress("going on without the source: " + err.Error())
	}
	if _, err := submit(context.WithoutCancel(ctx), client, failover.StandbyOrder{Promote: &failover.Promote{Began: own.Standby.Began, Yield: yield}}); err != nil {
		return nil, fmt.Errorf("%w; run this again, since the source may have stopped", err)
	}
	return awaitServing(ctx, client, o.Progress)
}

// A switchover takes the source's place with its consent.
type switchover struct {
	client, source *admin.Client
	// own is the last look at the standby.
	own      *admin.Cluster
	patience time.Duration
	progress admin.Progress
	// acceptsLoss says that the standby will be promoted even if the switch fails.
	acceptsLoss bool
	// mayHaveStopped says that the source has been told to yield.
	mayHaveStopped bool
}

// takeOver returns, once the source follows the standby, the Yield of its last cut.
func (s *switchover) takeOver(ctx context.Context) (clustermap.Version, error) {
	source, err := s.look(ctx)
	own := s.own.Standby
	switch {
	case err != nil:
		return 0, fmt.Errorf("the source can't hand over: %w", err)
	case source.Standby.Role == clustermap.Follows && source.Standby.Peer == s.own.Cluster && source.Standby.Term > own.Term && source.Standby.Instant != nil:
		return source.Standby.Instant.Yield, nil
	}
	if err := failover.CheckSource(s.own.Map, failover.SourceMapOf(source.Map)); err != nil {
		return 0, err
	}
	if source.Standby.Role != clustermap.Yielding {
		if source, err = s.awaitShortLag(ctx); err != nil {
			return 0, err
		}
	}
	if err := checkSwitch(s.own, source); err != nil && !s.acceptsLoss {
		return 0, err
	}
	s.mayHaveStopped = true
	yield := &failover.Succession{Source: own.Peer, Successor: s.own.Cluster, Seeds: s.own.Controllers, Basis: source.Standby.Changed}
	if source, err = s.order(ctx, failover.StandbyOrder{Yield: yield}); err != nil {
		return 0, err
	}
	s.progress("the source has stopped its writes")
	if err := s.handOver(ctx, source.Standby.Changed); err != nil {
		return 0, err
	}
	s.progress("the source has become the standby")
	return source.Standby.Changed, nil
}

// checkSwitch says why a switch would do harm. It would still do less than a promotion without the source.
func checkSwitch(own, source *admin.Cluster) error {
	if source.Level < own.Level {
		return errors.New("the source has a lower feature level, so it could not follow afterwards; finish its upgrade first")
	}
	if trouble := own.SkewTrouble(); trouble != "" { // clients date their request IDs by their own clocks
		return errors.New(trouble)
	}
	return nil
}

// handOver has a source that yields follow the standby, from its last cut on. A failover there makes that a later one.
func (s *switchover) handOver(ctx context.Context, yield clustermap.Version) error {
	var refusedAt int64
	for deadline := time.Now().Add(s.patience); ; refusedAt = s.own.Standby.Instant.Time {
		if err := s.await(ctx, "for the source's last writes", func(instant *clustermap.Cut) bool {
			settings := s.own.Standby.Source // a node of release 0.5 sends none with its cut
			return instant.Yield == yield && instant.Time > refusedAt && settings != nil && settings.Version >= yield
		}); err != nil {
			return err
		}
		last := s.own.Standby.Instant
		source, err := s.order(ctx, failover.StandbyOrder{Follow: &failover.Follow{Source: failover.SourceMapOf(s.own.Map), Seeds: s.own.Controllers, Last: last}})
		if err == nil || source == nil || source.Standby.Changed != yield || time.Now().After(deadline) {
			return err
		}
	}
}

// look returns the source. It waits out an election there, and controllers that are slow to answer.
func (s *switchover) look(ctx context.Context) (*admin.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return fetch(ctx, s.source)
}

// order returns the source with a refusal too.
func (s *switchover) order(ctx context.Context, order failover.StandbyOrder) (*admin.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	source, err := submit(ctx, s.source, order)
	if err != nil {
		return source, fmt.Errorf("the source can't hand over: %w", err)
	}
	return source, nil
}

// await waits until the standby's instant will do, and nothing would hold up its promotion.
func (s *switchover) await(ctx context.Context, what string, willDo func(*clustermap.Cut) bool) error {
	deadline := time.Now().Add(s.patience)
	_, err := s.client.Await(ctx, s.progress, func(now *admin.Cluster) (string, error) {
		if now.Standby.Began != s.own.Standby.Began || now.Standby.Instant == nil {
			return "", failover.ErrRoleChanged
		}
		if s.own = now; now.PromotionObstacle() == "" && willDo(now.Standby.Instant) {
			return "", nil
		}
		obstacle := cmp.Or(now.PromotionObstacle(), now.StandbyObstacle())
		if time.Now().After(deadline) {
			return "", fmt.Errorf("the standby has waited %v %s: %s", s.patience, what, obstacle)
		}
		return "waiting " + what + ": " + obstacle, nil
	})
	return err
}

// awaitShortLag returns the source once all of it serves, and the standby has applied all but the last moments, by the source's clock.
func (s *switchover) awaitShortLag(ctx context.Context) (source *admin.Cluster, err error) {
	var lookErr error
	err = s.await(ctx, "to be close behind a source that serves", func(instant *clustermap.Cut) bool {
		reached := s.own.View.ReadyTo
		if s.acceptsLoss { // a long pause is better than a loss
			reached = instant.Time
		}
		source, lookErr = s.look(ctx)
		return lookErr != nil || s.own.View.Time != 0 && source.Standby.Role != clustermap.Promoting && source.Unserved() == "" && source.View.Time-reached <= switchLag.Milliseconds()
	})
	return source, errors.Join(err, lookErr)
}

// callOff lets the source serve again, if it has not handed over, and adds the ways out to the reason.
func (s *switchover) callOff(ctx context.Context, reason error) error {
	lossy := fmt.Sprintf("if the source is lost, --accept-data-loss goes on from %s", control.FormatInstant(s.own.Standby.Instant.Time))
	if !s.mayHaveStopped {
		return fmt.Errorf("%w; nothing has changed; %s", reason, lossy)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.patience)
	defer cancel()
	source, err := s.look(ctx)
	if err == nil && source.Standby.Role == clustermap.Yielding && source.Standby.Peer == s.own.Cluster {
		source, err = submit(ctx, s.source, failover.StandbyOrder{Forget: &failover.Forget{Began: source.Standby.Began}})
	}
	if err == nil && source.Standby.Role.ServesClients() {
		return fmt.Errorf("%w; the switch is called off, and the source takes writes again", reason)
	}
	return fmt.Errorf("%w; the source at %s may have stopped its writes, so run this again; %s", reason, strings.Join(s.own.Standby.Seeds, ","), lossy)
}
