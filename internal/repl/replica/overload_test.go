package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Each step of a testPrimary is one Flush, in which it runs perStep calls.
const (
	stepTime = 2 * time.Millisecond
	callCost = 100 * time.Microsecond
	perStep  = 10
)

// A testPrimary serves one partition in simulated time, with a backup that syncs at once.
type testPrimary struct {
	missesReleases bool // of its backup

	idleMachine
	r      *replica
	backup *follower
	// backupRate is how many entries the backup applies in a step.
	backupRate clustermap.Seq
	replyBytes int
	full       bool
	ended      []*call.Request
}

func newTestPrimary() *testPrimary {
	p := &testPrimary{backupRate: 2 * perStep}
	h := New(Config{Tuning: DefaultTuning(), Ports: Ports{Log: instantLog{}, Machine: p, Clients: p}})
	p.r = newReplica(h, 0, &clustermap.Partition{Epoch: 1, Phase: clustermap.Active})
	p.r.since = 1
	p.r.admission.retry = func() { p.r.admission.retryHeld = true }
	p.backup = &follower{replica: p.r, peer: &peer{}, state: streaming, counts: true}
	p.r.lead = &leader{followers: []*follower{p.backup}}
	h.clock.timeless = true
	h.replicas = []*replica{p.r}
	return p
}

func (p *testPrimary) Finish(request *call.Request) { p.ended = append(p.ended, request) }

func (p *testPrimary) SetFull(_ clustermap.PartitionID, full bool) { p.full = full }

func (p *testPrimary) ReplyBytes(clustermap.PartitionID, *call.Call) int64 {
	return int64(p.replyBytes)
}

func (*testPrimary) AwaitsDiskSpace(clustermap.PartitionID, *call.Call) bool            { return false }
func (*testPrimary) NeedsTime(clustermap.PartitionID, *call.Call) bool                  { return false }
func (*testPrimary) Admit(clustermap.PartitionID, *call.Call, int64, *call.Reply) bool  { return true }
func (*testPrimary) Recall(clustermap.PartitionID, *call.Call, int64, *call.Reply) bool { return false }

func (*testPrimary) Apply(_ clustermap.PartitionID, _ *call.Entry, _ *call.Call, _ *call.Reply, slice *call.Slice) (call.Progress, error) {
	slice.Used = callCost
	return call.Finished, nil
}

func (p *testPrimary) Read(_ clustermap.PartitionID, _ *call.Call, _ int64, reply *call.Reply, slice *call.Slice) call.Progress {
	slice.Used = callCost
	reply.Body = make([]byte, p.replyBytes)
	return call.Finished
}

func (p *testPrimary) write(conn int) *call.Request {
	request := &call.Request{Write: true, Behind: true, Conn: uint64(conn), Payload: []byte("call")}
	if p.full {
		request.Outcome = call.Overloaded
		p.Finish(request)
	} else {
		p.r.host.Submit(request)
	}
	return request
}

// run takes steps for a while, and calls arrive before each.
func (p *testPrimary) run(length time.Duration, arrive func()) {
	r, h := p.r, p.r.host
	for end := h.now + length; h.now < end; {
		h.now += stepTime
		arrive()
		r.synced, r.commit = r.end().Seq, r.end().Seq
		p.backup.applied = min(p.backup.applied+p.backupRate, r.commit)
		h.startPeriod(h.tuning.FlushTime)
		r.apply()
		if !p.missesReleases {
			p.backup.releases.heard = r.releases.takeSet
		}
		r.reviewOffers()
		r.admission.dispatchHeld()
		if h.now%(12*stepTime) == 0 {
			r.admission.tick()
			r.window.tickPace()
		}
	}
}

// open sends so many writes a step, each on a connection of its own.
func (p *testPrimary) open(count int) func() {
	return func() {
		for range count {
			p.write(int(p.r.host.tickets))
		}
	}
}

func (p *testPrimary) tally() (served, refused int) {
	for _, request := range p.ended {
		if request.Outcome == call.Done {
			served++
		} else {
			refused++
		}
	}
	p.ended = nil
	return served, refused
}

func TestOverloadIsShedAtFullSpeedAndEndsWithTheSurge(t *testing.T) {
	for _, times := range []int{2, 5} {
		p := newTestPrimary()
		p.run(time.Second, p.open(times*perStep))
		p.tally()
		p.run(time.Second, p.open(times*perStep))
		served, refused := p.tally()
		if most := times * perStep * int(100*time.Millisecond/stepTime); served < 4900 || refused == 0 || p.r.admission.held.len() > most {
			t.Errorf("at %d times its capacity it served %d, refused %d and holds %d", times, served, refused, p.r.admission.held.len())
		}
		p.run(200*time.Millisecond, p.open(perStep/2))
		p.tally()
		p.run(time.Second, p.open(perStep/2))
		if _, refused := p.tally(); refused > 0 || p.r.admission.held.len() > 0 {
			t.Errorf("after the surge it refused %d and holds %d", refused, p.r.admission.held.len())
		}
	}
}

func TestLoadsThatCanBeCarriedAreNeverRefused(t *testing.T) {
	// closed keeps so many writes outstanding on each of some connections.
	closed := func(conns, depth int) func(*testPrimary) {
		return func(p *testPrimary) {
			for i := range conns * depth {
				p.write(i / depth)
			}
			seen := 0
			p.run(6*time.Second, func() {
				for ended := len(p.ended); seen < ended; seen++ {
					p.write(int(p.ended[seen].Conn))
				}
			})
		}
	}
	for name, load := range map[string]func(*testPrimary){
		"a short peak": func(p *testPrimary) {
			p.run(200*time.Millisecond, p.open(4*perStep))
			p.run(2*time.Second, p.open(perStep/2))
		},
		"a stall": func(p *testPrimary) {
			p.backup.peer.silent = true
			p.run(2*time.Second, p.open(perStep/3))
			p.backup.peer.silent = false
			p.run(2*time.Second, p.open(perStep/3))
		},
		"bulk jobs with deep pipelines": closed(16, 4000),
		"many clients that each wait":   closed(2000, 1),
	} {
		p := newTestPrimary()
		p.run(time.Second, p.open(1))
		load(p)
		if served, refused := p.tally(); refused > 0 || served < 5000 {
			t.Errorf("%s: %d served and %d refused", name, served, refused)
		}
	}
}

func TestADeepPipelineDelaysOnlyItself(t *testing.T) {
	p := newTestPrimary()
	p.run(time.Second, p.open(1))
	for range 4000 {
		p.write(1)
	}
	light := p.write(2)
	p.run(30*time.Millisecond, func() {})
	if light.Outcome != call.Done {
		t.Errorf("a lone write still waits, after %d of the pipeline's", len(p.ended))
	}
}

func TestAbandonedWritesAreNeverLogged(t *testing.T) {
	p := newTestPrimary()
	p.run(time.Second, p.open(1))
	var last *call.Request
	for range 1000 {
		last = p.write(1)
	}
	last.Abandoned.Store(true)
	p.run(time.Second, func() {})
	if last.Logged || last.Outcome != call.Unavailable {
		t.Errorf("logged: %v; outcome %d", last.Logged, last.Outcome)
	}
}

func TestPrimarySlowsDownForItsBestBackup(t *testing.T) {
	for rate, wantPaced := range map[clustermap.Seq]bool{perStep / 5: true, 0: false} {
		p := newTestPrimary()
		p.backupRate = rate
		p.run(10*time.Second, p.open(perStep))
		if lag := p.r.commit - p.backup.applied; wantPaced != (lag < 2000) {
			t.Errorf("a backup that applies %d entries a step is %d behind", rate, lag)
		}
	}
}

func TestReadsWaitForRoomForTheirReplies(t *testing.T) {
	p := newTestPrimary()
	p.replyBytes = 1 << 20
	shared := budget.New(1 << 30)
	allowance := &call.Allowance{Budget: shared, Limit: 4 << 20}
	for number := range uint64(100) {
		p.r.host.Submit(&call.Request{Behind: true, Allowance: allowance, Turn: call.Turn{Number: number + 1, Since: number + 1}})
	}
	p.run(time.Second, func() {})
	if shared.Used() != allowance.Limit || p.r.inflight.reads.len() != 4 {
		t.Fatalf("%d reads ran, and %d bytes are charged", p.r.inflight.reads.len(), shared.Used())
	}
	p.r.inflight.reads.pop().RefundReply()
	allowance.Wake()
	p.r.admission.dispatchHeld()
	if shared.Used() != allowance.Limit || p.r.admission.held.len() != 95 {
		t.Errorf("once a reply has left, %d reads are held and %d bytes charged", p.r.admission.held.len(), shared.Used())
	}
}

func TestAWriteIsLoggedOnlyOnceItsReplyHasRoom(t *testing.T) {
	p := newTestPrimary()
	p.replyBytes = 1 << 20
	shared := budget.New(8 << 20)
	for conn := range uint64(4000) {
		p.r.host.Submit(&call.Request{Write: true, Conn: conn, Allowance: &call.Allowance{Budget: shared, Limit: 4 << 20}})
	}
	if p.r.inflight.writes.len() != 8 || shared.Used() != 8<<20 {
		t.Fatalf("%d writes were logged, and %d bytes reserved", p.r.inflight.writes.len(), shared.Used())
	}
	p.run(time.Second, func() {})
	if p.r.shedder.pressure.Served <= 8 {
		t.Error("no more were logged once the first had turned out small")
	}
}

// Each partition gets a request now and then, and all together twice what the node serves.
func TestAThinlySpreadOverloadIsShedToo(t *testing.T) {
	const partitions = 1000
	p := newTestPrimary()
	h := p.r.host
	for id := range clustermap.PartitionID(partitions - 1) {
		r := newReplica(h, id+1, p.r.config)
		r.since, r.lead = 1, p.r.lead
		r.admission.retry, r.shedder.pressure.Wait = func() {}, h.tuning.ShedWait
		h.replicas = append(h.replicas, r)
	}
	random, next := rand.New(rand.NewPCG(1, 1)), 0
	for ; h.now < 1500*time.Millisecond; h.now += stepTime {
		h.startPeriod(0)
		for range 2 * perStep {
			h.Submit(&call.Request{Partition: clustermap.PartitionID(random.IntN(partitions)), Conn: h.tickets})
		}
		for served, looked := h.pressure.Served, 0; h.pressure.Served < served+perStep && looked < partitions; looked++ {
			h.startPeriod(callCost)
			h.replicas[next%partitions].admission.dispatchHeld()
			next++
		}
		if h.now%(12*stepTime) == 0 {
			h.tickOverload()
			for _, r := range h.watched {
				r.shedder.shed()
			}
		}
	}
	if _, refused := p.tally(); refused == 0 || h.held > 2*perStep*int(100*time.Millisecond/stepTime) {
		t.Errorf("it has refused %d, and holds %d", refused, h.held)
	}
}

// The Go client gives up soon after an overload, and must not after a long command.
func TestAWaitBehindALongCommandIsNoOverload(t *testing.T) {
	p := newTestPrimary()
	p.r.running = &runningCall{}
	request := p.write(1)
	p.r.host.now += p.r.host.tuning.Hold
	p.r.admission.tick()
	if request.Outcome != call.Busy {
		t.Errorf("the request ended with outcome %d", request.Outcome)
	}
}

func TestALargeBacklogIsShedOverManySteps(t *testing.T) {
	const backlog = 50_000
	p := newTestPrimary()
	for conn := range backlog {
		p.write(conn)
	}
	p.r.host.now += time.Second
	p.r.shedder.pressure.Prolong(p.r.host.now)
	p.r.shedder.shed()
	if len(p.ended) == 0 || len(p.ended) > 1000 {
		t.Errorf("%d requests were refused in one step", len(p.ended))
	}
	for steps := 0; p.r.admission.held.len() > 0 && steps < backlog/100; steps++ {
		p.r.admission.dispatchHeld()
	}
	if left := p.r.admission.held.len(); left > 0 {
		t.Errorf("%d stale requests wait for the next tick", left)
	}
}

// For two seconds the primary serves only part of a light load, as when its host is short of CPU.
func TestALightLoadOnAStarvedHostIsOnlySlowed(t *testing.T) {
	for name, test := range map[string]struct {
		conns, perStep int
		declared       bool
	}{"a few Go clients": {8, 6, true}, "many plain clients": {100, 5, false}} {
		p := newTestPrimary()
		h, sent := p.r.host, uint64(0)
		arrive := func() {
			for range test.perStep {
				sent++
				turn := call.Turn{Number: sent, Since: sent, Declared: test.declared}
				h.Submit(&call.Request{Write: true, Behind: true, Conn: sent % uint64(test.conns), Turn: turn, Payload: []byte("call")})
			}
		}
		p.run(2*time.Second, func() {
			p.r.window.entryCost = logAhead / 2
			arrive()
		})
		if p.r.admission.held.len() < 500 {
			t.Fatalf("%s: only %d requests wait", name, p.r.admission.held.len())
		}
		p.run(4*time.Second, arrive)
		if _, refused := p.tally(); refused > 0 || p.r.admission.held.len() > 0 {
			t.Errorf("%s: %d were refused, and %d still wait", name, refused, p.r.admission.held.len())
		}
	}
}

// Each connection has one request here, and a growing number that wait in it behind a read.
func TestRequestsThatWaitInTheirConnectionsCountAsOverload(t *testing.T) {
	p := newTestPrimary()
	h := p.r.host
	p.run(2*time.Second, func() {
		for p.r.admission.held.len() < 200 {
			h.Submit(&call.Request{Write: true, Conn: h.tickets, Payload: []byte("call"), Waited: h.now / 2, Trailing: int(h.now.Milliseconds())})
		}
	})
	if !p.r.shedder.isShedding() {
		t.Error("the partition is not overloaded")
	}
}

func (*testPrimary) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte { return nil }
