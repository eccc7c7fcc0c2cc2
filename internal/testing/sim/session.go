package sim

import (
	"strings"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// session is a node's side of its links to the controllers. It does around its Attachment what controller.Session does.
type session struct {
	link       controller.LinkID
	attachment controller.Attachment[*member]
	lastReport *controller.NodeMessage
}

func (n *node) openSession(registration control.Registration) {
	n.processes = append(n.processes, n)
	n.session = session{link: controller.LinkID(len(n.processes))}
	n.attachment = controller.Attachment[*member]{Registration: registration, Holdings: n.holdings, TouchedAt: n.wallClock()}
	for _, s := range n.seats {
		s.member.connect(n)
	}
	n.post(&n.process, controller.KnockInterval, n.knock)
}

func (n *node) knock() {
	if n.host != nil {
		return
	}
	if !n.attachment.InTouch(n.wallClock()) {
		n.tell(nil, &controller.NodeMessage{})
	}
	n.post(&n.process, controller.KnockInterval, n.knock)
}

// closeSession lets each controller see the link close: at once, or when it has been silent for long enough.
func (n *node) closeSession() {
	for _, s := range n.seats {
		c := s.member
		n.post(&c.process, pick(n.random, n.plan.latency, 3*time.Second), func() {
			c.hungUp[n.link] = true
			c.core.NodeHungUp(n.link)
		})
	}
}

// tell sends to one controller, or to all if the node is out of touch.
func (n *node) tell(one *member, message *controller.NodeMessage) {
	if message == nil {
		return
	}
	for _, s := range n.seats {
		if c := s.member; c == one || !n.attachment.InTouch(n.wallClock()) {
			n.send(&n.process, &c.process, func() { c.core.FromNode(c.wallClock(), n.link, message) })
		}
	}
}

func (n *node) hearNotice(from *member, notice *controller.Notice) {
	switch {
	case notice.Refusal != nil:
		n.hearRefusal(from, notice.Refusal)
	case n.host == nil:
		n.register(from, notice)
	default:
		n.hearUpdate(from, notice)
	}
}

func (n *node) hearUpdate(from *member, notice *controller.Notice) {
	before := n.attachment.Leader
	update, reply := n.attachment.Follow(n.wallClock(), from, notice)
	if update == nil {
		return
	}
	if from != before && !notice.NoWayBack {
		n.tell(from, n.lastReport)
	}
	n.tell(from, reply)
	if update.Map != nil {
		n.adopt(n.follow(n.clusterMap, update.Map))
	}
	n.host.NoteTime(update.Time)
	n.host.Monitor(update.Monitor)
}

func (n *node) register(from *member, notice *controller.Notice) {
	welcome, reply := n.attachment.Register(n.wallClock(), from, notice)
	if welcome == nil {
		n.tell(from, reply)
		return
	}
	first := n.follow(&clustermap.Map{Cluster: n.disk.saved.Cluster}, welcome.Map)
	if seen := n.attachment.Registration.Seen; first.Version < seen {
		n.fail(mapFell, "%v is welcomed with map %d after seeing %d", welcome.Member, first.Version, seen)
	}
	n.serve(welcome.Member, first)
}

func (n *node) holdings() control.Holdings {
	if n.host != nil {
		return control.Holdings{Map: n.clusterMap, Running: n.self, PeerMarks: n.host.PeerMarks()}
	}
	holdings := control.Holdings{Map: n.disk.saved}
	for _, p := range n.partitionIDs() {
		if _, logged := n.log.Recovered(p); logged || n.store.Applied(p).Seq > 0 {
			holdings.Stored = append(holdings.Stored, p)
		}
	}
	return holdings
}

// saveMap lets the folder's copy lag, where that is allowed.
func (n *node) saveMap(next *clustermap.Map) {
	save := func() {
		if next.Created() && next.Version > n.disk.saved.Version {
			n.disk.saved, n.disk.savedBy = next, n.record
		}
	}
	if control.MustSaveFirst(n.disk.saved, next, n.self) {
		save()
	} else {
		n.post(&n.process, n.upTo(2*time.Second), save)
	}
}

// hearRefusal has a starting node exit, and be started again, unless asking again may help.
func (n *node) hearRefusal(from *member, refusal *controller.Refusal) {
	n.tracef("%s is refused: %s", n.instance.name(), refusal.Reason)
	switch {
	case refusal.Temporary:
		n.saw(nameContested)
	case n.host == nil:
		if strings.Contains(refusal.Reason, "was removed") { // it asks for an empty folder
			n.saw(nodeRemoved)
			n.instance.folder, n.forgetful = n.newDisk(), append(n.forgetful, n.instance)
		}
		n.exit()
	case n.attachment.Disowned(from, refusal):
		n.exit()
	}
}

func (n *node) follow(m *clustermap.Map, delta *clustermap.Delta) *clustermap.Map {
	next, err := m.Apply(delta)
	if err != nil {
		n.fail(mapForked, "%s cannot apply map %d: %v", n.instance.name(), delta.To, err)
	}
	return next
}
