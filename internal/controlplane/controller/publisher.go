package controller

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// A change goes at once to the nodes that must act on it. The others get all
	// that has changed bystanderDelay later, unless there are only fewNodes: sending
	// to a thousand of them would take longer than the step of failover it holds up.
	bystanderDelay = 40 * time.Millisecond
	fewNodes       = 32

	sweepInterval = 20 * time.Millisecond
	// A node is sent a sign of life this often, and more often until it is welcomed, since each prompts it to ask.
	lifeSignInterval = 250 * time.Millisecond
	promptInterval   = 100 * time.Millisecond
	// resendAfter is how long a node may go on reporting an old map before the update counts as lost.
	resendAfter = 2 * time.Second
)

// nodeLink is the leader's knowledge of one link from a node.
type nodeLink struct {
	id          LinkID
	via         RaftID // the controller that relays it; zero if it is direct
	heardAt     time.Time
	boot        uint64
	registering bool

	member     clustermap.Member // zero until it reports or is welcomed
	have, sent clustermap.Version
	owedSince  time.Time // since when have has been stuck below sent
	urgent     bool
	lastNotice time.Time
	toldTime   time.Time
}

// publisher keeps the nodes' maps up to date.
type publisher struct {
	core       *Core
	nextSweep  time.Time
	everyoneAt time.Time // when bystanders are due an update; zero if none is
}

func (p *publisher) wake() { p.nextSweep = time.Time{} }

func (p *publisher) heard(link *nodeLink, report *control.Report) {
	now := p.core.now
	if report.Have > link.have || report.Have >= link.sent {
		link.owedSince = now
	}
	link.have = report.Have
	if link.member != report.From || now.Sub(link.owedSince) > resendAfter {
		link.member, link.sent, link.owedSince, link.urgent = report.From, report.Have, now, true
		p.wake()
	}
}

// tellTime answers a node's reading of the clocks. The time goes only in such an answer, so that the node can tell
// how late it came. It serves as a sign of life too.
func (p *publisher) tellTime(link *nodeLink, reading control.ClockReading) {
	c := p.core
	if reading.Kept != 0 && c.now.Sub(link.toldTime) < promptInterval {
		return
	}
	link.toldTime = c.now
	p.send([]*nodeLink{link}, &Notice{Update: control.Update{
		Time: c.leader.keeper.Answer(c.now, c.state.Map, reading), Monitor: c.leader.director.MonitoredBy(link.member),
	}})
}

// changed marks the nodes that a new version of the map concerns.
func (p *publisher) changed(delta *clustermap.Delta) {
	concerned := make(map[clustermap.NodeID]bool)
	for _, node := range delta.Nodes {
		concerned[node.ID] = true
	}
	for _, partition := range delta.Partitions {
		for _, replica := range partition.Replicas {
			concerned[replica.Node] = true
		}
	}
	for _, link := range p.core.links {
		link.urgent = link.urgent || concerned[link.member.Node] || len(p.core.links) <= fewNodes
	}
	if p.everyoneAt.IsZero() {
		p.everyoneAt = p.core.now.Add(bystanderDelay)
	}
	p.wake()
}

// publish sends what is due. Links that are at the same version share a notice.
func (p *publisher) publish() {
	now, m := p.core.now, p.core.state.Map
	if now.Before(p.nextSweep) || m.Cluster == 0 {
		return
	}
	p.nextSweep = now.Add(sweepInterval)
	p.core.closeQuietRelays()
	everyone := !now.Before(p.everyoneAt)
	if everyone {
		p.everyoneAt = time.Time{}
	}
	// The founder's log may end in a change that its era never committed. Only a map of the new era has a name of its own.
	named := m.Stamp().Era == p.core.leader.founding().Era || broken.Rule("controllers send a map of the last era")
	var idle []*nodeLink
	behind := make(map[clustermap.Version][]*nodeLink)
	for _, link := range p.core.links {
		switch quiet := now.Sub(link.lastNotice); {
		case named && link.member.Node != 0 && link.sent < m.Version && (everyone || link.urgent):
			behind[link.sent] = append(behind[link.sent], link)
			link.sent = m.Version
		case quiet >= lifeSignInterval, link.member.Node == 0 && quiet >= promptInterval:
			idle = append(idle, link)
		}
		link.urgent = false
	}
	for _, from := range slices.Sorted(maps.Keys(behind)) {
		p.send(behind[from], &Notice{Update: control.Update{Map: m.Since(from)}})
	}
	if len(idle) > 0 {
		p.send(idle, &Notice{})
	}
}

// admit answers the registrations of a command.
func (p *publisher) admit(admissions []failover.Admission) {
	if len(admissions) == 0 {
		return
	}
	m := p.core.state.Map
	var welcomed []*nodeLink
	members := make(map[uint64]clustermap.Member)
	for _, link := range p.core.links {
		i := slices.IndexFunc(admissions, func(a failover.Admission) bool { return link.registering && a.Boot == link.boot })
		if i < 0 {
			continue
		}
		link.registering = false
		if err := admissions[i].Err; err != nil {
			p.core.config.Logger.Warn("refused a node", "reason", err)
			p.refuse(link, err)
			continue
		}
		// A repeated request may find the link in use, and its node past the welcome.
		if link.member.Node == 0 || link.have == 0 {
			members[link.boot], welcomed = admissions[i].Member, append(welcomed, link)
		}
		if link.member.Node == 0 {
			link.member, link.sent, link.owedSince = admissions[i].Member, m.Version, p.core.now
		}
	}
	if len(welcomed) > 0 {
		p.send(welcomed, &Notice{Update: control.Update{Map: m.Since(0)}, Welcomed: members})
	}
}

func (p *publisher) refuse(link *nodeLink, err error) {
	p.send([]*nodeLink{link}, &Notice{Refusal: refusalOf(err)})
}

func (p *publisher) send(links []*nodeLink, notice *Notice) {
	for _, link := range links {
		link.lastNotice = p.core.now
	}
	notice.Has, notice.LastIncarnation = p.core.state.Map.Stamp(), p.core.state.LastIncarnation
	if rebuilder := p.core.leader.rebuilder; rebuilder.Lost(p.core.now) {
		notice.Lost = &Lost{Best: rebuilder.Best()}
	}
	notice.AbsentControllers, notice.ControllersCanLose = p.core.absentControllers(), LossesBorne(p.core.seatStatuses())
	p.core.toNodes(links, notice)
}

func (c *Core) absentControllers() (absent int) {
	for seat := range c.seats {
		if role := c.roleOf(Seat(seat)); role != Voter && role != Leader {
			absent++
		}
	}
	return absent
}
