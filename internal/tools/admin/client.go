// Package admin implements the operator's commands. Each one reads the cluster
// from the controllers' leader, works out an order, and watches it take effect.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

const (
	askTimeout   = 2 * time.Second
	pollInterval = 25 * time.Millisecond
	// electionPatience is how long a command that doesn't otherwise wait looks for a leader.
	electionPatience = 3 * time.Second
	// slowElectionPatience replaces it, but for a glance, while most controllers are there and nothing is known to stop them.
	slowElectionPatience = 30 * time.Second
)

// Client talks to a cluster's controllers. It is not safe for concurrent use.
type Client struct {
	addresses   []string
	credentials peer.Credentials
	leader      *controller.AdminLink
	known       *clustermap.Map
	// needed is the last of known's versions that the command began with or ordered, or that a node has reported.
	// Later ones were the controllers' alone, and a rebuild may pass over them.
	needed clustermap.Version
}

// NewClient returns a client that connects when it is first used.
func NewClient(controllers []string, credentials peer.Credentials) *Client {
	return &Client{addresses: controllers, credentials: credentials, known: &clustermap.Map{}}
}

// Close ends the client's connection.
func (c *Client) Close() {
	if c.leader != nil {
		c.leader.Close()
		c.leader = nil
	}
}

// NoLeaderError means that no controller that could be reached leads.
type NoLeaderError struct {
	Seats []controller.SeatStatus
	// Cause is why one of the controllers could not be asked, if so.
	Cause error
	// Obstacle is why they do not found their group although all are there, if so.
	Obstacle string

	answered []string
}

// hear takes the answer of a controller that does not lead. The one that hears most others
// speaks for all, since one on another cluster's folder hears none, and would blame the good ones.
func (e *NoLeaderError) hear(address string, reply *controller.AdminReply) {
	present := func(seats []controller.SeatStatus) int { return len(seats) - len(absentOf(seats)) }
	if present(reply.Seats) >= present(e.Seats) {
		e.Seats = reply.Seats
	}
	e.Obstacle, e.answered = cmp.Or(e.Obstacle, reply.Obstacle), append(e.answered, address)
}

func (e *NoLeaderError) Error() string {
	absent := e.absent()
	switch {
	case len(absent) == len(e.Seats):
		return fmt.Sprintf("no controller answers at %s: %v", strings.Join(absent, ", "), e.Cause)
	case e.Obstacle != "":
		return "the controllers have no leader: " + e.Obstacle
	case controller.Hopeless(e.Cause):
		return fmt.Sprintf("no leader of the controllers answers, and one of them cannot be asked: %v", e.Cause)
	case len(absent) == 0:
		return "the controllers have no leader yet"
	}
	text := "the controllers have no leader, and wait for " + strings.Join(absent, ", ")
	if slices.ContainsFunc(absent, func(address string) bool { return slices.Contains(e.answered, address) }) {
		text += " (running, but cut off from the others or on another cluster's folder; its log says which)"
	}
	return text
}

func (e *NoLeaderError) patience() time.Duration {
	if e.Obstacle == "" && (2*len(e.answered) > len(e.Seats) || errors.Is(e.Cause, context.DeadlineExceeded)) {
		return slowElectionPatience
	}
	return electionPatience
}

func (e *NoLeaderError) Unwrap() error { return e.Cause }

func (e *NoLeaderError) absent() []string { return absentOf(e.Seats) }

func absentOf(seats []controller.SeatStatus) (addresses []string) {
	for _, seat := range seats {
		if seat.Role == controller.Absent {
			addresses = append(addresses, seat.Address)
		}
	}
	return addresses
}

// Fetch returns the cluster as it is now. It waits out an election, but no longer.
func (c *Client) Fetch(ctx context.Context) (*Cluster, error) {
	return c.askBriefly(ctx, controller.AdminRequest{Detail: true})
}

// Submit has the leader carry out an order. If the leader changes meanwhile, the order may be given twice.
func (c *Client) Submit(ctx context.Context, order *failover.Order) (*Cluster, error) {
	return c.askBriefly(ctx, controller.AdminRequest{Detail: true, Order: order})
}

// Visit implements [controller.Peer].
func (c *Client) Visit(ctx context.Context, order *failover.Order) (*clustermap.Map, error) {
	cluster, err := c.ask(ctx, controller.AdminRequest{Order: order})
	if err != nil {
		return nil, err
	}
	return cluster.Map, cluster.CheckCreated()
}

// Glance is Fetch for the commands that are run when the controllers may have no leader, and say so.
func (c *Client) Glance(ctx context.Context) (*Cluster, error) {
	return c.askUntil(ctx, controller.AdminRequest{Detail: true}, func(*NoLeaderError) time.Duration { return electionPatience })
}

func (c *Client) askBriefly(ctx context.Context, request controller.AdminRequest) (*Cluster, error) {
	return c.askUntil(ctx, request, (*NoLeaderError).patience)
}

func (c *Client) askUntil(ctx context.Context, request controller.AdminRequest, patience func(*NoLeaderError) time.Duration) (*Cluster, error) {
	for began := time.Now(); ; {
		cluster, err := c.ask(ctx, request)
		noLeader, leaderless := errors.AsType[*NoLeaderError](err)
		if !leaderless || time.Since(began) > patience(noLeader) || pause(ctx) != nil {
			return cluster, err
		}
	}
}

// Await polls, through any change of leader, until check returns no reason to
// wait, or an error. It tells progress the reason every few seconds. Only the
// clusters that check is given about once a second have goals and usage.
func (c *Client) Await(ctx context.Context, progress Progress, check func(*Cluster) (reason string, err error)) (*Cluster, error) {
	var detailed time.Time
	for told := time.Now(); ; {
		detail := time.Since(detailed) >= time.Second
		if detail {
			detailed = time.Now()
		}
		var reason string
		cluster, err := c.ask(ctx, controller.AdminRequest{Detail: detail})
		if leaderless(err) {
			reason = err.Error()
		} else if err != nil {
			return nil, err
		} else if reason, err = check(cluster); reason == "" || err != nil {
			return cluster, err
		}
		if detail && time.Since(told) >= 2*time.Second {
			progress(reason)
			told = time.Now()
		}
		if err := pause(ctx); err != nil {
			return nil, fmt.Errorf("%s: %w", reason, err)
		}
	}
}

// Progress receives a line for the operator now and then.
type Progress func(line string)

func leaderless(err error) bool {
	var noLeader *NoLeaderError
	return errors.As(err, &noLeader)
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pollInterval):
		return nil
	}
}

// ask makes one attempt: on the last leader if there is one, and then on all controllers.
func (c *Client) ask(ctx context.Context, request controller.AdminRequest) (*Cluster, error) {
	request.Have = c.known.Version
	if c.leader != nil {
		attempt, cancel := context.WithTimeout(ctx, askTimeout)
		reply, err := c.leader.Ask(attempt, &request)
		cancel()
		if err == nil && reply.View != nil {
			return c.accept(reply, request.Order != nil)
		}
		c.Close()
	}
	request.Have = 0 // only a whole map shows whether another leader has gone on from the known one
	reply, err := c.askAll(ctx, &request)
	if noLeader := (*NoLeaderError)(nil); errors.As(err, &noLeader) && c.learn(noLeader.Seats) {
		reply, err = c.askAll(ctx, &request)
	}
	if err != nil {
		return nil, err
	}
	return c.accept(reply, request.Order != nil)
}

// learn adds a leader that the client was not given, and reports whether there was one.
func (c *Client) learn(seats []controller.SeatStatus) (learnt bool) {
	for _, seat := range seats {
		if seat.Role == controller.Leader && !slices.Contains(c.addresses, seat.Address) {
			c.addresses, learnt = append(slices.Clone(c.addresses), seat.Address), true
		}
	}
	return learnt
}

// askAll asks every controller at once, so that a silent one costs no time, and keeps the link to the leader.
func (c *Client) askAll(ctx context.Context, request *controller.AdminRequest) (*controller.AdminReply, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var (
		askers     sync.WaitGroup
		mutex      sync.Mutex
		fromLeader *controller.AdminReply
		failure    NoLeaderError
	)
	for _, address := range c.addresses {
		failure.Seats = append(failure.Seats, controller.SeatStatus{Address: address, Role: controller.Absent})
	}
	for _, address := range c.addresses {
		askers.Go(func() {
			link, reply, err := c.askOne(ctx, address, request)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil && !controller.Hopeless(failure.Cause):
				failure.Cause = err
			case err != nil:
			case reply.View != nil && (fromLeader == nil || len(reply.Seats) > len(fromLeader.Seats)):
				c.Close()
				c.leader, fromLeader = link, reply
				if len(reply.Seats) >= len(c.addresses) { // else it may be a stray, with a wrong list
					cancel()
				}
			default:
				failure.hear(address, reply)
				link.Close()
			}
		})
	}
	askers.Wait()
	switch {
	case fromLeader != nil:
		return fromLeader, nil
	case controller.Hopeless(failure.Cause) && len(failure.absent()) == len(failure.Seats):
		return nil, failure.Cause
	}
	return nil, &failure
}

func (c *Client) askOne(ctx context.Context, address string, request *controller.AdminRequest) (*controller.AdminLink, *controller.AdminReply, error) {
	link, err := controller.DialAdmin(ctx, address, c.credentials)
	if err != nil {
		return nil, nil, err
	}
	reply, err := link.Ask(ctx, request)
	if err != nil {
		link.Close()
	}
	return link, reply, err
}

func (c *Client) accept(reply *controller.AdminReply, isOrder bool) (*Cluster, error) {
	view, base := reply.View, c.known
	if !c.known.Created() && c.known.Cluster != 0 && view.Map.Cluster != c.known.Cluster { // the controllers have taken over the nodes' cluster
		c.known = &clustermap.Map{}
		return nil, &NoLeaderError{Seats: reply.Seats}
	}
	if c.hasParted(view.Map) {
		if view.Halted != "" || !slices.ContainsFunc(view.Health, func(node failover.NodeHealth) bool { return node.Heard }) {
			c.Close()
			return nil, &NoLeaderError{Seats: reply.Seats} // it may yet rebuild the known map from the nodes
		}
		if !c.hasAllNeeded(view.Map) {
			c.Close()
			return nil, ErrOtherHistory
		}
		base = &clustermap.Map{}
	}
	if view.Map.To == 0 || view.Map.To < c.known.Version { // not yet, or no longer, a leader to go by
		c.Close()
		return nil, &NoLeaderError{Seats: reply.Seats}
	}
	isFirst := !c.known.Created()
	if view.Map.To > c.known.Version {
		next, err := base.Apply(view.Map)
		if err != nil {
			return nil, err
		}
		c.known = next
	}
	switch {
	case isOrder:
		c.needed = c.known.Version
	case isFirst:
		c.needed = c.known.LastChangeWithNodes()
	}
	for _, node := range view.Health {
		c.needed = max(c.needed, min(node.Have, c.known.Version))
	}
	cluster := &Cluster{Map: c.known, View: view, Seats: reply.Seats}
	if reply.Refused != "" {
		return cluster, errors.New(reply.Refused)
	}
	return cluster, nil
}

// ErrOtherHistory ends a client's use. What its command has learnt and done belongs to a history that has been given up.
var ErrOtherHistory = errors.New("the cluster has gone back to old folders since this command began")

// hasParted reports whether a leader's map neither follows the known one, nor is known to have led to it.
func (c *Client) hasParted(d *clustermap.Delta) bool {
	if !c.known.Created() || d.Cluster != c.known.Cluster || len(d.Eras) == 0 {
		return false
	}
	theirs := clustermap.History{Cluster: d.Cluster, Version: d.To, Eras: d.Eras}
	return !theirs.Contains(c.known.Stamp()) && !c.known.History().Remembers(theirs.StampAt(d.To))
}

// hasAllNeeded reports whether a whole map of another history lacks only changes on which nothing has relied.
func (c *Client) hasAllNeeded(d *clustermap.Delta) bool {
	theirs := clustermap.History{Cluster: d.Cluster, Version: d.To, Eras: d.Eras}
	return d.From == 0 && d.To > c.known.Version && d.Restore == c.known.Restore && theirs.Contains(c.known.History().StampAt(c.needed))
}
