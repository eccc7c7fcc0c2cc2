package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/cores"
	"lanternfall.example/tallow/internal/sys/cpu"
	"lanternfall.example/tallow/internal/sys/wait"
)

// core is the Host and the engine. One goroutine, the loop, owns them, so they need no lock
// and their data stays in one processor's cache. Other goroutines leave events in the inbox.
type core struct {
	host    *serve.Host // nil until the node is registered
	started time.Time
	busy    time.Duration // in turns
	output  output
	// full says which partitions want no more requests. Any goroutine may read it.
	full  [clustermap.SlotCount]atomic.Bool
	pace  pace
	inbox inbox
	taken events // what the inbox last held
	loop  *wait.Loop
	cores int // that the process can keep busy
	// spunAtMeasure belongs to the caller of measureCPU.
	spunAtMeasure time.Duration
}

// output is what a turn leaves for its end, so that many events share each system call.
type output struct {
	finished []*call.Request
	links    []*link
	reports  []*control.Report
	last     []func() // run once the rest has left
}

// startLoop starts the core's goroutine. There is an event loop for each socket thread that it may come to need.
func (n *Node) startLoop() (err error) {
	const clientsForThread, threadsInReserve = 256, 2
	c := &n.config
	n.cores = cpu.Cores()
	c.Server.Loops = cmp.Or(c.SocketThreads, cores.MostThreads(min(n.cores, 2*max(c.OpenFiles.Clients/clientsForThread, threadsInReserve))))
	if files := wait.FilesForThread * (c.Server.Loops - threadsInReserve); files > 0 {
		c.Server.MaxConnections = min(c.Server.MaxConnections, max(c.OpenFiles.Clients-files, 1))
	}
	if n.loop, err = wait.NewLoop(c.Server.Loops); err != nil {
		return err
	}
	if threads := c.SocketThreads; threads > 0 {
		n.loop.Fixed = func() cores.Plan { return cores.Plan{Threads: threads} }
	}
	if err := cores.ShortenSlices(); err != nil {
		n.logger.Info("running with the kernel's usual time slices", "error", err)
	}
	n.inbox.clients = &n.loop.Input
	go n.loop.Run(n.takeTurn)
	return nil
}

// measureCPU returns the use of processors since the last call.
func (n *Node) measureCPU() control.CPU {
	use, spun := n.cpu.Measure(), n.loop.Spun()
	spinning := min(float64(spun-n.spunAtMeasure)/float64(usageInterval), use.Own)
	n.spunAtMeasure = spun
	n.meters.hasIdleCore.Store(use.Idle >= 1)
	return control.CPU{Used: use.Own - spinning, Spun: spinning, Idle: use.Idle}
}

// Post runs event on the core soon, after all that were posted before. It never waits.
func (n *Node) Post(event func()) {
	n.inbox.post(event)
	n.loop.Wake()
}

// OnCore posts event, and returns when the turn that ran it has ended. It is for
// background goroutines: the loop, and so a client's worker, would wait for itself.
func (n *Node) OnCore(event func()) {
	ended := make(chan struct{})
	n.Post(func() {
		event()
		n.afterTurn(func() { close(ended) })
	})
	<-ended
}

// afterTurn runs then once this turn's frames and replies have left.
func (n *Node) afterTurn(then func()) { n.output.last = append(n.output.last, then) }

// Submit implements server.Backend.
func (n *Node) Submit(requests []*call.Request) {
	n.inbox.submit(requests)
	n.loop.Wake()
}

// IsFull implements server.Backend.
func (n *Node) IsFull(partition clustermap.PartitionID) bool { return n.full[partition].Load() }

// takeTurn runs the inbox's events, and delivers what they have made. It reports whether work is left over.
func (n *Node) takeTurn() (more bool) {
	n.meters.cpu.NoteRunning()
	began := time.Since(n.started)
	if n.host != nil {
		n.host.SetTime(began)
	}
	more = n.inbox.take(&n.taken, crowdedAt)
	for _, posted := range n.taken.posted {
		posted()
	}
	if n.host != nil {
		n.admit(n.taken.requests)
		more = n.host.Flush() || more
	}
	n.taken.clear()
	n.deliver()
	ended := time.Since(n.started)
	if ended >= began { // in one turn, started is set
		n.busy += ended - began
		n.pace.noteTurn(began, ended)
	}
	return more
}

func (n *Node) admit(requests []*call.Request) {
	if len(requests) == 0 {
		return
	}
	defer n.host.EndEarlyRounds()
	previewed, early, now := 0, false, time.Since(n.started)
	for i, request := range requests {
		if i == previewed {
			previewed += n.host.PreviewRequests(requests[i:])
			if i > 0 && !early && serve.WorthEarlyRounds(requests[i:]) { // the first few have shown which peers to ask
				early = true
				n.host.BeginEarlyRounds()
				n.output.flushLinks()
			}
		}
		n.noteKey(request)
		request.AdmittedAt = now
		request.Trace.Enter(stages.Admission)
		n.host.Submit(request)
	}
}

func (out *output) flushLinks() {
	for _, l := range out.links {
		l.flush()
	}
	clear(out.links)
	out.links = out.links[:0]
}

func (n *Node) deliver() {
	out := &n.output
	out.flushLinks() // before the replies (R19)
	if n.host != nil {
		n.host.NoteSent()
		n.log.Commit() // after the frames, since the backups have further to go
	}
	calls.Finish(out.finished)
	for _, report := range out.reports {
		report.Passwords, report.Edges = n.config.otherPasswordDigests(), *n.edge.reports.Load()
		n.session.Report(*report)
	}
	for _, then := range out.last {
		then()
	}
	clear(out.finished)
	*out = output{finished: out.finished[:0], links: out.links[:0]}
}

// corePorts are the Host's ports that only note work for the end of the turn.
type corePorts struct{ *Node }

func (p corePorts) Finish(request *call.Request) {
	if len(request.Reply.Messages) > 0 {
		p.messenger.publish(request, func() { p.Post(func() { p.release(request) }) })
		return
	}
	p.release(request)
}

func (p corePorts) release(request *call.Request) {
	if ended, own := request.Owner.(ownRequest); own {
		ended()
		return
	}
	p.output.finished = append(p.output.finished, request)
}

func (p corePorts) SetFull(partition clustermap.PartitionID, full bool) {
	p.full[partition].Store(full)
}

func (p corePorts) Report(report *control.Report) {
	for _, change := range report.SetChanges {
		p.messenger.hub.NoteProposal(change)
	}
	p.output.reports = append(p.output.reports, report)
	p.peerMarks.Store(new(p.host.PeerMarks()))
}

func (p corePorts) Send(to clustermap.Member, frame []byte) {
	if l := p.links[to.Node]; l != nil && l.member == to && l.add(frame) {
		p.output.links = append(p.output.links, l)
	}
}
