package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/vitals"
)

// peer is an incarnation of a node with which this one shares a partition, or which it monitors.
// Liveness is judged once for each peer, not for each partition.
type peer struct {
	member  clustermap.Member
	machine string
	zone    string

	outbox []byte // the frame being built
	frames uint64 // how many have left
	// sendBy is when the outbox must leave: at once, unless it holds only what can wait for a round.
	sendBy, sentAt time.Duration
	// paddingDue is when it is next sent padding, if it is monitored.
	paddingDue time.Duration

	contacted bool
	heardAt   time.Duration // when any frame last came
	wellAt    time.Duration // when it last said that it could work with this node
	silent    bool
	suspected bool
	health    health // as its last frame said
	// falseAlarms counts the recent times that it was suspected and turned out to be alive. Each but the first lengthens its
	// timeout, so that an overloaded cluster does not fail over in circles.
	falseAlarms int
	alarmAt     time.Duration
	// longestGap is its longest recent silence that did not get it suspected. It is given twice as long from then on, so a
	// jittery machine need not first cause a failover.
	longestGap time.Duration
	// unwatched is how long this process has not run since the peer was last heard.
	unwatched time.Duration
	// spacing is how far apart its frames have just been, up to Heartbeat.
	spacing time.Duration

	unacked int         // bytes of entries sent to it and not acknowledged
	blocked []*follower // wait for room in that window

	link vitals.Link

	rank      int // as a partner; the lowest is best
	asking    asking
	answering answering
	confirming
	peerCapacity
	peerMarks
}

const (
	maxFalseAlarms = 12
	alarmMemory    = 10 * time.Second // one false alarm is forgiven after this long
	gapFading      = 200              // a gap is forgotten this many times slower than it lasted
	spacingFading  = 10               // and so is a spacing
	maxGapCredit   = 4                // gaps lengthen a timeout to this many times Silence at most
)

// Peers returns the members to which the caller should keep links.
func (h *Host) Peers() []clustermap.Member {
	members := make([]clustermap.Member, len(h.peers))
	for i, p := range h.peers {
		members[i] = p.member
	}
	return members
}

// LinkUp says that frames can reach member, and that earlier ones may have been lost.
func (h *Host) LinkUp(member clustermap.Member) {
	p := h.peer(member.Node)
	if p == nil || p.member != member {
		return
	}
	h.startFrame(p, 0)
	h.padIfReconnected(p)
	p.toldMark = 0
	for _, r := range h.replicas {
		if r != nil {
			r.reconnect(p)
		}
	}
}

// LinkDown says that the link to member broke, which spares the wait for silence.
func (h *Host) LinkDown(member clustermap.Member) {
	if p := h.peer(member.Node); p != nil && p.member == member && p.contacted {
		p.silent = true
		h.setSuspected(p, true)
	}
}

// Receiving says that part of a frame has come from member, which shows that it is alive, and no more than that.
func (h *Host) Receiving(member clustermap.Member) {
	if p := h.peer(member.Node); p != nil && p.member == member && !p.suspected {
		h.heard(p, p.health)
	}
}

func (h *Host) peer(node clustermap.NodeID) *peer {
	if int(node) >= len(h.peerByNode) {
		return nil
	}
	return h.peerByNode[node]
}

// needPeer returns the peer for a node of the map, making it if it is new.
func (h *Host) needPeer(node clustermap.NodeID) *peer {
	if p := h.peer(node); p != nil {
		return p
	}
	for len(h.peerByNode) <= int(node) {
		h.peerByNode = append(h.peerByNode, nil)
	}
	n := h.clusterMap.Node(node)
	p := &peer{member: n.Member(), machine: n.Machine, zone: n.Zone, heardAt: h.now, wellAt: h.now}
	h.peerByNode[node] = p
	return p
}

// replaceRestartedPeers forgets superseded incarnations (R1), and reports whether there were any.
func (h *Host) replaceRestartedPeers() (changed bool) {
	for _, p := range h.peers {
		if h.clusterMap.Node(p.member.Node).Member() != p.member {
			h.peerByNode[p.member.Node], changed = nil, true
		}
	}
	return changed
}

// updatePeers keeps a peer for each node that shares a partition or is monitored, and no other.
func (h *Host) updatePeers() {
	shares := make([]bool, len(h.clusterMap.Nodes)+1)
	for id, r := range h.replicas {
		if r == nil {
			continue
		}
		for _, config := range [2]*clustermap.Partition{r.config, h.clusterMap.Partitions[id]} {
			for _, replica := range config.Replicas {
				shares[replica.Node] = replica.Node != h.self.Node
			}
		}
	}
	for member := range h.monitored {
		shares[member.Node] = shares[member.Node] || h.clusterMap.Current(member)
	}
	h.peers = h.peers[:0]
	for node, shared := range shares {
		if shared {
			h.peers = append(h.peers, h.needPeer(clustermap.NodeID(node)))
		} else if node < len(h.peerByNode) {
			h.peerByNode[node] = nil
		}
	}
}

func (h *Host) heard(p *peer, state health) {
	if !p.contacted {
		p.contacted, p.heardAt, p.wellAt, p.spacing = true, h.now, h.now, h.tuning.Heartbeat
		h.startFrame(p, 0)
	}
	// A silence that no amount of patience would have covered was a real outage, and says nothing about jitter.
	gap := h.now - p.heardAt
	if !p.suspected && 2*gap <= maxGapCredit*h.tuning.Silence {
		p.longestGap = max(p.longestGap, gap)
	}
	p.spacing = min(max(gap, p.spacing-gap/spacingFading), h.tuning.Heartbeat)
	p.heardAt, p.unwatched, p.silent, p.health = h.now, 0, false, state
	// When this disk is stalled too, no other primary would do better.
	if state&deaf != 0 || state&stalled != 0 && !h.stalled {
		return
	}
	if p.suspected && h.now-p.wellAt <= maxFalseAlarms*h.tuning.Silence {
		p.falseAlarms, p.alarmAt = min(p.falseAlarms+1, maxFalseAlarms), h.now
	}
	p.wellAt = h.now
	h.setSuspected(p, false)
}

func (h *Host) setSuspected(p *peer, suspected bool) {
	if p.suspected != suspected {
		p.suspected, h.reportNow = suspected, true
	}
}

func (h *Host) tickPeers(sinceLastTick time.Duration) {
	// A late tick means that this process was not running. The peers are not to
	// blame for that time: their frames may be waiting to be read.
	absent := max(0, sinceLastTick-2*h.tuning.Tick)
	usual := h.usualPatience()
	for _, p := range h.peers {
		p.heardAt, p.wellAt = min(p.heardAt+absent, h.now), min(p.wellAt+absent, h.now)
		if p.falseAlarms > 0 && h.now-p.alarmAt > alarmMemory {
			p.falseAlarms, p.alarmAt = p.falseAlarms-1, h.now
		}
		p.longestGap = max(0, p.longestGap-sinceLastTick/gapFading)
		p.unwatched += absent
		patience := p.spacing + h.lessUnwatched(p, max(h.patience(p), usual))
		p.silent = p.silent || h.now-p.heardAt > patience
		h.setSuspected(p, p.suspected || h.now-p.wellAt > patience)
		h.tellMark(p)
		if h.now-p.sentAt > h.tuning.Heartbeat-h.tuning.Tick/2 {
			h.startFrame(p, 0)
		}
		h.padIfMonitored(p)
	}
}

// patience returns how long p's next frame may be overdue before p is suspected. That is due at once on
// a busy link, and after Heartbeat on an idle one, so both bear the same pause.
func (h *Host) patience(p *peer) time.Duration {
	if !p.contacted {
		return h.tuning.FirstContact
	}
	silence := h.tuning.Silence
	if p.link.Condition() == vitals.Congested {
		// TCP's retransmissions leave long gaps. If another primary would do better, this one hands over.
		return maxFalseAlarms * silence
	}
	// Whatever holds a heartbeat up does so for longer on crowded machines.
	crowded := time.Duration(float64(silence) * min(h.vitals.Crowding(), maxFalseAlarms-1))
	alarmed := silence * time.Duration(max(p.falseAlarms-1, 0))
	return max(silence-h.tuning.Heartbeat/2+max(crowded, alarmed), 2*p.longestGap-p.spacing)
}

// lessUnwatched shortens a timeout by the time for which this process did not run. On a crowded machine patience is
// already longer, and tickPeers also leaves that time out of the peer's silence, so it would count twice. The part of
// the timeout that the peer has earned by its own gaps and false alarms stays.
func (h *Host) lessUnwatched(p *peer, patience time.Duration) time.Duration {
	if !p.contacted || p.link.Condition() == vitals.Congested {
		return patience
	}
	watched := h.tuning.Silence * time.Duration(maxGapCredit+p.falseAlarms)
	return max(patience-p.unwatched, min(patience, watched))
}

// usualPatience is what over half of the peers have earned, and every peer gets at least that. When
// most have been slow lately the cluster is overloaded, and a failover would only add to the load.
func (h *Host) usualPatience() time.Duration {
	earned := make([]time.Duration, 0, 32)
	for _, p := range h.peers {
		if p.contacted {
			earned = append(earned, h.patience(p))
		}
	}
	if len(earned) == 0 {
		return 0
	}
	slices.Sort(earned)
	return earned[(len(earned)-1)/2]
}

func (h *Host) suspects() (members []clustermap.Member) {
	for _, p := range h.peers {
		if p.suspected {
			members = append(members, p.member)
		}
	}
	return members
}
