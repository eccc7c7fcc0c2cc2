package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// leader is what a controller holds only while it leads.
//
// It has one command in flight at a time, and what arrives meanwhile goes into
// the next. So load makes commands larger instead of more numerous, and each is
// planned on the very state that it will be applied to.
type leader struct {
	core      *Core
	term      uint64
	begun     bool // it has given its first command
	director  *failover.Director
	rebuilder *failover.Rebuilder
	keeper    *clock.Keeper
	publisher publisher
	inFlight  *failover.Command
	orders    []pendingOrder // the first is in flight if inFlight has an Order

	// unsentAfter is the version with which it began to lead, for as long as it has answered no node.
	unsentAfter clustermap.Version
	// behind has how far the keeper was behind each node at its last report.
	behind map[clustermap.NodeID]time.Duration

	nextRebuild time.Time // when a rebuild is next tried
	forcedUntil time.Time // until when an operator lets it go ahead without every node
	logged      string    // the last reason for waiting that was logged
}

type pendingOrder struct {
	from    LinkID
	request *AdminRequest
}

func (c *Core) startLeading(term uint64) {
	c.config.Logger.Info("leading the controllers", "term", term, "map_version", c.state.Map.Version)
	c.group.reconfiguring = false
	c.leader = &leader{core: c, term: term, publisher: publisher{core: c}, behind: make(map[clustermap.NodeID]time.Duration)}
	c.leader.unsentAfter = c.state.Map.Version
	c.leader.startWatching()
}

// startWatching forgets all that has been heard from the nodes.
func (l *leader) startWatching() {
	c := l.core
	for _, link := range c.links {
		*link = nodeLink{id: link.id, via: link.via, heardAt: c.now}
	}
	l.director, l.rebuilder = failover.NewDirector(c.state, c.now), failover.NewRebuilder(c.state, l.founding())
	l.director.Policy, l.director.Background = c.config.Policy, c.config.Background
	l.keeper = clock.NewKeeper(c.now, c.state.Map)
	l.forcedUntil = time.Time{}
	l.nextRebuild = c.now.Add(time.Second - time.Duration(c.now.Nanosecond())) // each has a date of its own
}

func (l *leader) founding() failover.Founding {
	return failover.Founding{Era: clustermap.EraID(l.core.group.id), Controllers: l.core.config.Addresses}
}

func (c *Core) stopLeading() {
	if c.leader == nil {
		return
	}
	c.config.Logger.Info("no longer leading the controllers")
	orders := c.leader.orders
	c.leader = nil
	for _, order := range orders {
		c.answerAdmin(order.from, order.request, nil)
	}
}

func (l *leader) fromNode(link *nodeLink, m *NodeMessage) {
	link.heardAt = l.core.now
	switch now := l.core.now; {
	case l.core.state.Map.Cluster == 0: // the node will ask again
	case m.Offer != nil:
		l.rebuilder.Hear(now, m.Offer)
	case m.Registration != nil:
		l.rebuilder.Expect(m.Registration.Name, m.Registration.Stamp())
		claimed := l.rebuilder.Claim(now, m.Registration.Stamp())
		if !claimed && !l.rebuilder.Lost(now) && !l.overtaken(m) && l.mayAnswer() {
			l.register(link, *m.Registration)
		}
	case m.Report != nil:
		l.rebuilder.Expect(m.Name, m.Has)
		l.hearReport(link, m)
	}
}

func (l *leader) hearReport(link *nodeLink, m *NodeMessage) {
	now, own := l.core.now, l.core.state.Map
	switch {
	case own.History().Contains(m.Has):
		if l.compareTime(m.Report); !l.mayAnswer() {
			return // it will report again
		}
		l.director.Hear(now, m.Report)
		l.keeper.Hear(now, own, m.Report)
		l.publisher.heard(link, m.Report)
		l.publisher.tellTime(link, m.Report.Clock)
	case m.Blank:
		l.publisher.refuse(link, errors.New("other controllers welcomed it"))
	case m.Has.Cluster == own.Cluster:
		l.director.Overtaken(m.Has)
	case !l.rebuilder.Claim(now, m.Has):
		l.publisher.refuse(link, fmt.Errorf("it belongs to cluster %016x, and they run cluster %016x", uint64(m.Has.Cluster), uint64(own.Cluster)))
	}
}

// overtaken reports whether another start under the same name has registered since
// m was prompted. Its sender is then most likely dead, and its request would stop
// the live process and make a sound disk look rolled back. If alive, it asks again.
func (l *leader) overtaken(m *NodeMessage) bool {
	name := m.Registration.Name
	rival := func(r control.Registration) bool { return r.Name == name && r.Boot != m.Registration.Boot }
	node := l.core.state.Map.NodeNamed(name)
	return node != nil && node.Incarnation > m.Follows || l.inFlight != nil && slices.ContainsFunc(l.inFlight.Registrations, rival)
}

func (l *leader) register(link *nodeLink, registration control.Registration) {
	link.boot, link.registering = registration.Boot, true
	if err := l.director.Register(l.core.now, registration); err != nil {
		l.publisher.refuse(link, err)
	}
}

func (l *leader) propose() {
	if l.inFlight != nil {
		return
	}
	if command := l.next(); command != nil && l.core.group.raft.Propose(encode(command)) == nil {
		l.inFlight = command
	}
}

func (l *leader) next() *failover.Command {
	c, founding := l.core, l.founding()
	switch m := c.state.Map; {
	case m.Cluster == 0:
		l.begun = true
		return &failover.Command{Found: clustermap.ClusterID(c.config.Random.Uint64() | 1), Founding: &founding, Level: clustermap.OldestLevel}
	case l.rebuilder.Lost(c.now):
		return l.nextWhileLost()
	case !l.begun:
		l.begun = true
		return &failover.Command{Founding: &founding}
	case m.Level < clustermap.OldestLevel:
		return l.stepUp()
	case !m.Created():
		c.sleep.wokeAt = time.Time{}
	case !c.sleep.wokeAt.IsZero():
		command := &failover.Command{WokeAt: c.now.Unix()}
		if m.Level >= clustermap.Level6 {
			command.Taken = l.unsentAfter
		}
		return command
	}
	l.director.ControllersLevel = c.commonLevel()
	command := l.director.Next(c.now)
	if change := l.keeper.Count(c.now, c.state.Map); change != nil {
		command = cmp.Or(command, &failover.Command{})
		command.Clock = change
	}
	if len(l.orders) > 0 {
		command = cmp.Or(command, &failover.Command{})
		command.Order, command.OrderedAt = l.orders[0].request.Order, c.now.Unix()
		command.Level = max(command.Level, l.director.LevelFor(command.Order))
	}
	return command
}

// stepUp raises a cluster that an older release has left, before anything else is decided. That can't be undone, so it
// waits for a node to register or an operator to give an order. Until then the controllers can go back to that release.
func (l *leader) stepUp() *failover.Command {
	if len(l.orders) == 0 && !slices.ContainsFunc(l.core.links, func(link *nodeLink) bool { return link.registering }) {
		return nil
	}
	return &failover.Command{Level: clustermap.OldestLevel}
}

// nextWhileLost refuses orders, and returns a rebuild once there can be one.
func (l *leader) nextWhileLost() *failover.Command {
	c := l.core
	for _, order := range l.orders {
		c.answerAdmin(order.from, order.request, l.rebuilder.Trouble(c.now))
	}
	l.orders = nil
	if c.now.Before(l.nextRebuild) {
		return nil
	}
	l.nextRebuild = c.now.Add(promptInterval)
	state, err := l.rebuilder.Rebuild(c.now, c.now.Before(l.forcedUntil))
	if err != nil {
		if err.Error() != l.logged {
			l.logged = err.Error()
			c.config.Logger.Error(l.rebuilder.Trouble(c.now).Error())
		}
		return nil
	}
	return &failover.Command{Rebuilt: state}
}

// applied follows up the command that was in flight.
func (l *leader) applied(before *clustermap.Map, outcome failover.Outcome) {
	c, command := l.core, l.inFlight
	l.inFlight = nil
	if command.Rebuilt != nil {
		c.config.Logger.Warn("rebuilt the map from the nodes", "map_version", c.state.Map.Version)
		l.startWatching()
		return
	}
	if command.WokeAt != 0 {
		c.config.Logger.Warn("this controller was suspended or rolled back, so each partition is held until its nodes have confirmed the map")
		c.sleep, l.unsentAfter = sleep{ranAt: c.sleep.ranAt}, 0
		l.director.AskAgain(c.now)
		l.keeper = clock.NewKeeper(c.now, c.state.Map)
	}
	l.director.Observe(c.now)
	l.keeper.Observe(c.state.Map)
	if c.state.Map != before {
		delta := c.state.Map.Since(before.Version)
		logEndings(c.config.Logger, outcome.Endings)
		logChanges(c.config.Logger, before, delta)
		l.publisher.changed(delta)
	}
	l.publisher.admit(outcome.Admissions)
	if command.Order != nil {
		order := l.orders[0]
		l.orders = l.orders[1:]
		c.answerAdmin(order.from, order.request, outcome.OrderErr)
	}
}

// view shares only what never changes, so that another goroutine can encode it.
func (l *leader) view(request *AdminRequest) *View {
	state := l.core.state
	view := &View{Map: state.Map.Since(request.Have), Health: l.director.Health(l.core.now), Failovers: maps.Clone(state.Failovers)}
	view.Clocks, view.Attendance = l.keeper.Status(l.core.now, state.Map), l.director.Attendance(l.core.now)
	view.Doubts, view.Newcomers, view.Lowering = l.director.Doubts(), state.NewNodes(), state.Lowering
	view.Time, view.PeerTrouble, view.ReadyTo = l.keeper.Anchor().TimeAt(l.core.now), l.director.PeerTrouble(), l.director.ReadyTo()
	if request.Detail {
		view.Laggards = state.Laggards()
		view.Goals, view.Outlook = slices.Clone(state.Goals), l.director.Outlook()
	} else {
		for i := range view.Health {
			view.Health[i].Usage = nil
		}
	}
	if l.rebuilder.Lost(l.core.now) {
		view.Halted = l.rebuilder.Trouble(l.core.now).Error()
	}
	return view
}

func refusalOf(err error) *Refusal {
	return &Refusal{
		Reason:    err.Error(),
		Temporary: errors.Is(err, failover.ErrNameInUse) || errors.Is(err, failover.ErrLostHistory) || errors.Is(err, failover.ErrUndecided),
		GivenUp:   errors.Is(err, failover.ErrGivenUp),
		Removed:   errors.Is(err, failover.ErrRemoved),
	}
}
