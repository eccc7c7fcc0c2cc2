package clientsim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file is the model of the nodes. It follows the description of TALLOW in package server.

const (
	nodeCount, partitionCount = 3, 2

	errDown    = "-CLUSTERDOWN no primary"
	errUnknown = "-UNKNOWN it may commit"
	errFull    = "-OOM no room"
)

// A partition has one log, which outlives its primaries.
type partition struct {
	id, primary int
	// Until outUntil it has no working primary, and holds the requests that arrive.
	outUntil time.Time
	held     []*request
	// log has the entries that are yet to be applied. lastCommit is when the last of them will be.
	log        []*request
	lastCommit time.Time
	// history has the keys of the writes that have taken effect.
	history []string
	// replies has what is stored under each request ID, and limited the IDs whose entries a limit has stopped.
	replies map[string]storedReply
	limited map[string]bool
}

type storedReply struct{ command, reply string }

// A request is one attempt at a command or block, as a node has it.
type request struct {
	link *link
	tag  int
	// after is the start of its run, or noRun.
	after             int
	again, answered   bool
	inBlock, onlyLook bool
	id, name, key     string
}

const noRun = -1

func (r *request) writes() bool { return r.id != "" || changesData(r.name) }

func changesData(name string) bool { return name == "INCR" || name == "RPUSH" || name == "LPOP" }

// A session is what a node knows of a connection.
type session struct {
	tagged, readOnly bool
	tag              int
	// next has what the wrappers and the block so far have said of the next request.
	next     request
	requests map[int]*request
	// refused has the tag of the latest refusal in each partition.
	refused map[int]int
	// pieces has the long replies that are yet to be fetched.
	pieces map[int]string
}

func newSession() session {
	return session{next: request{after: noRun}, requests: map[int]*request{}, refused: map[int]int{}, pieces: map[int]string{}}
}

func (l *link) reply(tag int, wire string) {
	if tag >= 0 {
		wire = fmt.Sprintf(":%d\r\n%s", tag, wire)
	}
	l.send(wire + "\r\n")
}

func bulk(text string) string {
	return strings.TrimSuffix(string(resp.AppendArgument(nil, text)), "\r\n")
}

func (l *link) serve(args []string) {
	if args[0] == "TALLOW" && args[1] == "AFTER" {
		l.next.after, _ = strconv.Atoi(args[2])
		return
	}
	tag := -1
	if l.tagged {
		tag, l.tag = l.tag, l.tag+1
	}
	switch args[0] {
	case "TALLOW":
		l.serveExtension(tag, args[1], args[len(args)-1], args)
	case "PING", "READONLY", "MULTI":
		l.readOnly, l.next.inBlock = l.readOnly || args[0] == "READONLY", args[0] == "MULTI"
		l.reply(tag, "+OK")
	case "IFUNCHANGED": // the driver sends only one that never holds
		l.next.onlyLook = true
		l.reply(tag, "+QUEUED")
	case "EXEC":
		l.start(tag, partitionOf(l.next.key))
	default:
		if args[0] == "ONCE" {
			l.next.id, args = args[1], args[2:]
		}
		if l.next.name, l.next.key = args[0], args[1]; l.next.inBlock {
			l.reply(tag, "+QUEUED")
		} else {
			l.start(tag, partitionOf(l.next.key))
		}
	}
}

func (l *link) serveExtension(tag int, subcommand, last string, args []string) {
	w, reply := l.world, "+OK"
	number, _ := strconv.Atoi(last)
	switch subcommand {
	case "TAGGED":
		l.tagged = true
	case "AGAIN":
		l.next.again = true
	case "TIME":
		reply = fmt.Sprint(":", time.Now().UnixMilli())
	case "ROUTES":
		reply = w.routes(number)
	case "WATCH":
		w.watches = append(w.watches, func() { l.reply(tag, w.routes(number)) })
		return
	case "PARTITION":
		id, _ := strconv.Atoi(args[2])
		l.next.name = "DBSIZE"
		l.start(tag, id)
		return
	case "MORE":
		if reply = "$-1"; l.pieces[number] != "" {
			reply, l.pieces[number] = bulk(l.pieces[number]), ""
		}
	case "CANCEL", "EXPIRE":
		if r := l.requests[number]; r != nil {
			w.partitions[partitionOf(r.key)].cut(r, subcommand == "EXPIRE")
		}
	}
	l.reply(tag, reply)
}

func partitionOf(key string) int { return int(clustermap.SlotOf(key).Partition(partitionCount)) }

func (w *world) routes(have int) string {
	m := clustermap.Map{Cluster: 1, Version: w.version}
	for node := range nodeCount {
		m.Nodes = append(m.Nodes, &clustermap.Node{ID: clustermap.NodeID(node + 1), Changed: 1, ClientAddr: address(node)})
	}
	for _, p := range w.partitions {
		routed := &clustermap.Partition{ID: clustermap.PartitionID(p.id), Changed: w.version}
		for i := range nodeCount {
			routed.InSync = append(routed.InSync, clustermap.Member{Node: clustermap.NodeID((p.primary+i)%nodeCount + 1)})
		}
		m.Partitions = append(m.Partitions, routed)
	}
	return bulk(string(m.AppendRoutes(nil, clustermap.Version(have), 1)))
}

func (l *link) start(tag, partition int) {
	r, p := l.next, l.world.partitions[partition]
	r.link, r.tag, l.next = l, tag, request{after: noRun}
	l.requests[tag], p.held = &r, append(p.held, &r)
	p.admitHeld()
}

func (p *partition) admitHeld() {
	for len(p.held) > 0 && !time.Now().Before(p.outUntil) {
		r := p.held[0]
		p.held = p.held[1:]
		p.admit(r)
	}
}

// admit logs a request or refuses it. Like a node, it refuses before it looks at the request ID.
func (p *partition) admit(r *request) {
	l, w := r.link, r.link.world
	refused, hasRefused := l.refused[p.id]
	switch {
	case l.isGone || r.answered:
	case r.after != noRun && hasRefused && refused >= r.after:
		p.refuse(r, "-"+string(command.ErrOutOfTurn))
	case l.node != p.primary && (r.writes() || !l.readOnly || r.name == "DBSIZE"):
		p.refuse(r, "-MOVED 0 "+address(p.primary))
	case w.strikes(overload):
		p.refuse(r, "-"+string(command.ErrOverloaded))
	case w.strikes(unavailability):
		p.refuse(r, errDown)
	case r.writes() && w.strikes(earlyLimit):
		p.refuse(r, errFull)
	default:
		p.log, p.lastCommit = append(p.log, r), latest(time.Now().Add(w.upTo(2*time.Millisecond)), p.lastCommit.Add(1))
		w.at(p.lastCommit, func() {
			if len(p.log) > 0 && p.log[0] == r { // or a failover has dropped it
				p.log = p.log[1:]
				p.apply(r)
			}
		})
	}
}

func (p *partition) refuse(r *request, reply string) {
	if !r.answered {
		r.link.refused[p.id] = max(r.link.refused[p.id], r.tag)
	}
	r.answer(reply)
}

func (r *request) answer(reply string) {
	l := r.link
	l.world.attempts[r.key] = append(l.world.attempts[r.key], attempt{time.Now(), l.node, r.again, l.isBroken, reply})
	if r.answered {
		return
	}
	if r.answered = true; reply[0] != '-' && r.name != "DBSIZE" && r.link.world.random.IntN(16) == 0 {
		r.link.pieces[r.tag], reply = reply+"\r\n", "-LONG"
	}
	delete(r.link.requests, r.tag)
	r.link.reply(r.tag, reply)
}

// cut refuses a request that is still held. If its time is over, one that is in the log is answered too.
func (p *partition) cut(r *request, isOver bool) {
	if slices.Contains(p.held, r) {
		p.refuse(r, errDown)
	} else if isOver {
		p.leaveInDoubt(r)
	}
}

func (p *partition) leaveInDoubt(r *request) {
	if r.writes() {
		p.refuse(r, errUnknown)
	} else {
		p.refuse(r, errDown)
	}
}

// apply runs an entry. A write replies with its place in the history, and a read with the length of that.
func (p *partition) apply(r *request) {
	w := r.link.world
	stored, isKnown := p.replies[r.id+r.key]
	switch {
	case isKnown && stored.command != r.name:
		r.answer("-IDREUSED")
		return
	case isKnown:
		r.answer(stored.reply)
		return
	case r.onlyLook:
		r.answer("*-1")
		return
	case r.again && p.limited[r.id+r.key] || r.name == "INCR" && w.strikes(lateLimit):
		p.limited[r.id+r.key], w.limited[r.key] = true, true
		if l := r.link; w.random.IntN(4) == 0 || w.favoursLateAttempts { // the hard case is that the driver never hears of it
			l.down = latest(l.down, time.Now().Add(w.span()))
			w.at(l.down, l.reset)
		}
		if !r.again { // later writes pass it
			r.answer(errFull)
			return
		}
		p.refuse(r, errFull)
		p.skipLog()
		return
	}
	reply := fmt.Sprint(":", len(p.history))
	if r.name == "EXISTS" {
		reply = ":1"
	}
	if r.inBlock {
		reply = "*1\r\n" + reply
	}
	if changesData(r.name) {
		p.history = append(p.history, r.key)
	}
	if r.id != "" {
		p.replies[r.id+r.key] = storedReply{r.name, reply}
	}
	if w.strikes(doubt) {
		p.leaveInDoubt(r)
	}
	r.answer(reply)
}

// skipLog has the entries in the log change nothing, and starts their requests again.
func (p *partition) skipLog() {
	p.log, p.held = nil, append(p.log, p.held...)
	p.admitHeld()
}

// failOver leaves the whole log in doubt, keeps some of its start, and has another node lead after a while.
func (w *world) failOver(p *partition, outage time.Duration) {
	for _, r := range p.log {
		p.leaveInDoubt(r)
	}
	p.log = p.log[:w.random.IntN(len(p.log)+1)]
	p.outUntil = latest(p.outUntil, time.Now().Add(outage))
	w.at(p.outUntil, func() {
		p.primary, w.version = (p.primary+1)%nodeCount, w.version+1
		for _, tell := range w.watches {
			tell()
		}
		w.watches = nil
		p.admitHeld()
	})
}
