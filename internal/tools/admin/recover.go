package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// offerPatience is long enough for every running node to turn to new controllers, and make its offer.
const offerPatience = 5 * time.Second

// notePatience allows for a sync of each controller's disk.
const notePatience = 2 * askTimeout

const partitionsNext = "Partitions that then still wait for a missing node would be forced only if that loses no acknowledged write. The others take a second run."

// ErrUnconfirmed ends a recovery that only described itself.
var ErrUnconfirmed = errors.New("nothing was changed; bring the missing machines back if you can, or else run again with --accept-data-loss")

// Recover gets the controllers, and then every stuck partition, going again from
// what is present. It first says what that could lose, and goes on only if confirmed.
func (c *Client) Recover(ctx context.Context, options RecoverOptions, say Progress) error {
	confirmed := options.Confirmed
	_, err := c.Glance(ctx) // which waits for controllers that are only just starting
	// A run that ends before its plan, for whatever reason, has shown no loss.
	notes := c.replaceNotes(ctx, &controller.Showing{Unfinished: true})
	noLeader, refounded := errors.AsType[*NoLeaderError](err)
	if refounded {
		err = c.refound(ctx, noLeader, confirmed, say)
	}
	if err != nil {
		return err
	}
	rebuilt, err := c.rebuild(ctx, confirmed, say)
	if err != nil {
		return err
	}
	plan, err := c.awaitPlan(ctx, say)
	if err != nil {
		return err
	}
	plan.show(say)
	c.replaceNotes(ctx, plan.showing())
	if err := options.checkNames(plan.cluster); err != nil {
		return err
	}
	switch {
	case refounded || rebuilt || len(notes) == 0: // a run without confirmation would have stopped before the plan
		plan.holdBack("its loss could not be shown before the controllers ran", func(*loss) bool { return true })
	case confirmed:
		plan.holdBack("the last run showed a smaller loss for it, or none", func(l *loss) bool {
			return slices.ContainsFunc(notes, func(last controller.Showing) bool { return plan.cluster.exceeds(l, last) })
		})
	}
	switch {
	case len(plan.losses) == 0 && plan.unfinished() == nil:
		say("no partition needs force")
		return nil
	case len(plan.losses) == 0:
		return plan.unfinished()
	}
	plan.requireStops(options)
	switch needsTime, err := plan.cluster.timeForRecovery(say); {
	case err != nil:
		return errors.Join(plan.unfinished(), err)
	case !confirmed:
		return errors.Join(plan.unfinished(), ErrUnconfirmed)
	case len(plan.losses) == 0:
		return plan.unfinished()
	case needsTime:
		if err := c.AcceptClocks(ctx, nil, say); err != nil {
			return err
		}
	}
	recovered, err := c.force(ctx, plan, say)
	if recovered > 0 {
		say(partitionCount(recovered) + " recovered")
	}
	if err := errors.Join(err, plan.unfinished()); err != nil {
		return err
	}
	return c.conclude(ctx, say)
}

// conclude looks again, since other partitions may have got stuck while these were copied.
func (c *Client) conclude(ctx context.Context, say Progress) error {
	plan, err := c.awaitPlan(ctx, say)
	if err != nil {
		return err
	}
	for _, l := range plan.losses {
		plan.left.add(l.partition.ID, "got stuck during the recovery; see what `tallow recover` now says", nil)
	}
	if err := plan.unfinished(); err != nil {
		return err
	}
	c.replaceNotes(ctx, &controller.Showing{}) // a note that stays costs a later recovery one more run
	return nil
}

// replaceNotes tells every controller that answers what the operator has been shown, since any may be the one that is
// there for the next run. It returns what they were told before.
func (c *Client) replaceNotes(ctx context.Context, showing *controller.Showing) (notes []controller.Showing) {
	request := controller.AdminRequest{Have: c.known.Version, Shown: showing}
	brief, cancel := context.WithTimeout(ctx, notePatience)
	defer cancel()
	var askers sync.WaitGroup
	var mutex sync.Mutex
	for _, address := range c.addresses {
		askers.Go(func() {
			if link, reply, err := c.askOne(brief, address, &request); err == nil {
				link.Close()
				mutex.Lock()
				defer mutex.Unlock()
				notes = append(notes, reply.Shown)
			}
		})
	}
	askers.Wait()
	return notes
}

func (c *Client) refound(ctx context.Context, noLeader *NoLeaderError, confirmed bool, say Progress) error {
	absent := noLeader.absent()
	if noLeader.Obstacle == "" && (len(absent) == 0 || len(noLeader.Seats)-len(absent) <= len(noLeader.Seats)/2) {
		return fmt.Errorf("%w; recovery needs a majority of them running", noLeader)
	}
	say(fmt.Sprintf("%v.\nThe others can go on without them. That loses the map's latest changes if any of the others has an old or empty disk.\n"+
		partitionsNext, noLeader))
	if !confirmed {
		return ErrUnconfirmed
	}
	for {
		_, err := c.ask(ctx, controller.AdminRequest{Refound: true})
		if err == nil {
			say("the controllers have a leader again")
		}
		if !leaderless(err) || pause(ctx) != nil {
			return err
		}
	}
}

// rebuild has controllers that lack the nodes' map go on with the nodes that are present.
func (c *Client) rebuild(ctx context.Context, confirmed bool, say Progress) (rebuilt bool, err error) {
	var since time.Time
	cluster, err := c.Await(ctx, say, func(cluster *Cluster) (string, error) {
		if since.IsZero() {
			since = time.Now()
		}
		if cluster.Created() && cluster.View.Halted == "" || time.Since(since) > offerPatience {
			return "", nil
		}
		return "waiting for the nodes to offer their copies of the map", nil
	})
	if err != nil || cluster.View.Halted == "" {
		return false, err
	}
	say(cluster.View.Halted + ".\nThey can rebuild the map from the nodes that are present. Make sure that no other controllers of this cluster are running.\n" +
		"If all of those had fallen behind, and two machines or their disks are missing, writes may be lost that nothing here can show.\n" +
		partitionsNext)
	if !confirmed {
		return false, ErrUnconfirmed
	}
	for deadline := time.Now().Add(offerPatience); cluster.View.Halted != ""; {
		if time.Now().After(deadline) || pause(ctx) != nil {
			return false, errors.New(cluster.View.Halted)
		}
		if cluster, err = c.askBriefly(ctx, controller.AdminRequest{Rebuild: true}); err != nil {
			return false, err
		}
	}
	say("the controllers have rebuilt the map")
	return true, nil
}

// A recoveryPlan is what would be done about the partitions that don't serve.
type recoveryPlan struct {
	cluster *Cluster
	losses  []*loss
	// left are the partitions that are not to be forced, and doubt says why more time may change that.
	left  problems
	doubt string
}

// awaitPlan gives nodes that are only just missing the time to be heard, or to be replaced by the rules.
func (c *Client) awaitPlan(ctx context.Context, say Progress) (plan *recoveryPlan, err error) {
	began := time.Now()
	sayIfLong := func(line string) {
		if time.Since(began) > goneAfter+askTimeout {
			say(line)
		}
	}
	_, err = c.Await(ctx, sayIfLong, func(cluster *Cluster) (string, error) {
		// A node that has only just died still counts as heard.
		if time.Since(began) < time.Second || cluster.View.Goals == nil && len(cluster.Partitions) > 0 {
			return "waiting for the controllers", nil
		}
		if plan = c.planRecovery(ctx, cluster); time.Since(began) > doubtPatience {
			return "", nil
		}
		return plan.doubt, nil
	})
	return plan, cmp.Or(err, ctx.Err())
}

func (c *Client) planRecovery(ctx context.Context, cluster *Cluster) *recoveryPlan {
	plan := &recoveryPlan{cluster: cluster}
	putOff := func(p *clustermap.Partition, doubt string) {
		plan.doubt = doubt
		plan.left.add(p.ID, doubt, nil)
	}
	for _, p := range cluster.Partitions {
		if cluster.Serving(p) || p.Phase == clustermap.Following { // a standby's replicas are filled from its source
			continue
		}
		if doubt := cluster.doubt(p); doubt != "" {
			putOff(p, doubt)
		} else if cluster.stuck(p) {
			plan.losses = append(plan.losses, cluster.assess(p))
		}
	}
	running := c.stillRunning(ctx, cluster, plan.losses)
	plan.losses = slices.DeleteFunc(plan.losses, func(l *loss) bool {
		missing := l.doneWithout()
		if i := slices.IndexFunc(missing, func(node clustermap.NodeID) bool { return running[node] }); i >= 0 && !l.harmless() {
			node := cluster.Node(missing[i])
			putOff(l.partition, fmt.Sprintf("%s is still running at %s, though the controllers don't hear it (its log says why); let it join, or stop it", node.Name, node.PeerAddr))
			return true
		}
		reason, awaited := cluster.obstacleToForce(l)
		if reason != "" {
			plan.left.add(l.partition.ID, reason, awaited)
		}
		return reason != ""
	})
	return plan
}

func (p *recoveryPlan) show(say Progress) {
	var groups problems
	for _, l := range p.losses {
		groups.add(l.partition.ID, p.cluster.describe(l), nil)
	}
	for _, group := range groups.sorted() {
		say(group.String())
	}
}

func (p *recoveryPlan) showing() *controller.Showing {
	showing := &controller.Showing{Unfinished: len(p.losses) > 0 || p.unfinished() != nil, Losses: map[clustermap.PartitionID]controller.ShownLoss{}}
	for _, l := range p.losses {
		showing.Losses[l.partition.ID] = controller.ShownLoss{Sources: l.sources, Lacking: l.possibleHolders(), InSync: l.partition.InSync}
	}
	return showing
}

// holdBack leaves out the partitions that could lose a write in a way that the operator has not seen before.
func (p *recoveryPlan) holdBack(reason string, unseen func(*loss) bool) {
	p.losses = slices.DeleteFunc(p.losses, func(l *loss) bool {
		held := !l.harmless() && unseen(l)
		if held {
			p.left.add(l.partition.ID, "not forced, since "+reason+"; run this again to accept the loss above", nil)
		}
		return held
	})
}

// unfinished returns an error if some partitions are left as they were.
func (p *recoveryPlan) unfinished() error {
	var errs []error
	for _, group := range p.left.sorted() {
		errs = append(errs, errors.New(group.String()))
	}
	return errors.Join(errs...)
}
