package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

// seat is what outlasts a controller's processes.
type seat struct {
	index             controller.Seat
	member            *member // the latest process, perhaps dead
	stored, oldStored controller.Stored
	oldLevel          clustermap.Level // that of oldStored, or a lower one
	// mark and recoveries are kept outside the folder.
	mark       uint64
	recoveries clustermap.Recoveries
}

func (s *seat) copyDisk() {
	s.oldStored, s.oldLevel = s.stored, 0
	if m := s.member.clusterMap; m != nil {
		s.oldLevel = m.Level
	}
}

func (s *seat) endpoint() endpoint { return endpoint(s.index) }

// member is one controller process.
type member struct {
	*world
	process
	seat       *seat
	core       *controller.Core
	role       controller.Role
	clusterMap *clustermap.Map
	hungUp     map[controller.LinkID]bool
	// group is the one that it last named to another controller.
	group controller.RaftID
	// doomed makes the power fail during the next write to the disk.
	doomed     bool
	clockError time.Duration
}

func (c *member) wallClock() time.Time { return c.world.wallClock().Add(c.clockError) }

var errPowerCut = errors.New("the power failed")

// startController does nothing if the seat's controller is running.
func (w *world) startController(s *seat) {
	if s.member != nil && !s.member.dead {
		return
	}
	w.tracef("start controller %d", s.index)
	c := &member{world: w, seat: s, role: controller.Outsider, hungUp: map[controller.LinkID]bool{}}
	c.process = process{endpoint: s.endpoint(), turn: c.takeTurn}
	var err error
	c.core, err = controller.NewCore(controller.CoreConfig{
		Addresses: make([]string, w.plan.controllers), Seat: s.index, Stored: s.stored, Reached: s.mark, Site: host.Site{Lock: host.File{Born: 1}}, Disk: c, Network: c,
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Logger: c.logger(),
		Recoveries: s.recoveries, NoteRecoveries: func(r clustermap.Recoveries) { s.recoveries = r },
		CompactAfter: w.plan.compactAfter, Policy: w.plan.policy,
	}, w.wallClock())
	if err != nil {
		w.fail(brokenContract, "controller %d cannot start: %v", s.index, err)
	}
	s.member = c
	for _, n := range w.processes {
		c.connect(n)
	}
	// Advance follows every event, so a slow tick only makes timers late.
	w.repeat(&c.process, 5*controller.TickInterval, func() {})
}

func (c *member) logger() *slog.Logger {
	if c.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	withoutTime := func(_ []string, attr slog.Attr) slog.Attr {
		if attr.Key == slog.TimeKey {
			return slog.String("at", fmt.Sprintf("%.6f", c.now.Seconds()))
		}
		return attr
	}
	return slog.New(slog.NewTextHandler(c.trace, &slog.HandlerOptions{ReplaceAttr: withoutTime})).With("controller", c.seat.index)
}

func (c *member) connect(n *node) {
	if !n.dead {
		c.post(&c.process, 0, func() {
			delete(c.hungUp, n.link)
			c.core.NodeConnected(c.wallClock(), n.link)
		})
	}
}

func (c *member) takeTurn(event func()) {
	event()
	if err := c.core.Advance(c.wallClock()); errors.Is(err, errPowerCut) {
		c.after(c.upTo(200*time.Millisecond), func() { c.startController(c.seat) })
		return
	} else if err != nil {
		c.fail(brokenContract, "controller %d stops: %v", c.seat.index, err)
	}
	if role := c.core.Role(); role != c.role {
		c.changeRole(role)
	}
	if m := c.core.Map(); m != c.clusterMap {
		if m != nil && c.historyLost && c.role == controller.Leader {
			c.maps.followLeader(m)
		}
		// An old disk may end in a version that was never committed. That is a fork only if a node takes it up.
		if m != nil && (c.clusterMap != nil || !c.historyLost) {
			c.maps.observe(c.clusterMap, m)
		}
		c.clusterMap = m
	}
}

func (c *member) changeRole(role controller.Role) {
	c.tracef("controller %d is now %s", c.seat.index, role)
	switch {
	case c.role == controller.Learner && role == controller.Voter:
		c.saw(controllerReadmitted)
	case c.role == controller.Outsider && role != controller.Learner && c.maps.latest.Version > 0:
		c.saw(groupRefounded)
	case role == controller.Outsider:
		c.saw(groupLeft)
	}
	if c.role = role; c.striking {
		c.provoke(c.someVictim())
	}
}

func (c *member) crash() {
	if c.dead {
		return
	}
	c.tracef("crash controller %d", c.seat.index)
	c.dead = true
	for _, s := range c.seats {
		if other := s.member; c.chance(0.7) {
			c.send(&c.process, &other.process, func() { other.core.MemberHungUp(other.wallClock(), c.seat.index) })
		}
	}
}

// Save implements controller.Disk.
func (c *member) Save(write controller.Write) error {
	if !c.doomed || c.chance(0.5) {
		c.seat.stored.Apply(write)
	}
	if c.doomed {
		c.saw(controllerWriteTorn)
		c.crash()
		return errPowerCut
	}
	c.seat.mark = c.seat.stored.Mark()
	return nil
}

// ToMember implements controller.Network.
func (c *member) ToMember(to controller.Seat, message *controller.Message) {
	if message.Presence != nil && message.From&0xff == controller.RaftID(c.seat.index+1) { // and not one that it passes on
		c.group = message.Group
	}
	if other := c.seats[to].member; !c.dead {
		c.send(&c.process, &other.process, func() { other.core.FromMember(other.wallClock(), message) })
	}
}

// ToNodes implements controller.Network.
func (c *member) ToNodes(links []controller.LinkID, notice *controller.Notice) {
	if notice.Map != nil && c.group != 0 && notice.Has.Era != clustermap.EraID(c.group) {
		c.fail(mapForked, "controller %d sends map %d, which an earlier era may never have committed", c.seat.index, notice.Has.Version)
	}
	for _, link := range links {
		if c.hungUp[link] {
			c.fail(brokenContract, "controller %d sends on a link that has closed", c.seat.index)
		}
		if n := c.processes[link-1]; !c.dead {
			c.send(&c.process, &n.process, func() { n.hearNotice(c, notice) })
		}
	}
}

// ToAdmin implements controller.Network.
func (c *member) ToAdmin(link controller.LinkID, reply *controller.AdminReply) {
	if view := reply.View; view != nil {
		if view.Halted != "" && !c.historyLost {
			c.fail(mapFell, "%s", view.Halted)
		}
		c.after(0, func() { c.adminCalls[link](view) })
	}
}
