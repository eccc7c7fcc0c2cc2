package serve

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

func TestOverloadIsShedAtFullSpeedAndEndsWithTheSurge(t *testing.T) {
	for _, times := range []int{2, 5} {
		p := newTestPrimary()
		p.run(time.Second, p.open(times*perStep))
		p.tally()
		p.run(time.Second, p.open(times*perStep))
		served, refused := p.tally()
		if most := times * perStep * int(100*time.Millisecond/stepTime); served < 4900 || refused == 0 || p.r.admission.held.Len() > most {
			t.Errorf("at %d times its capacity it served %d, refused %d and holds %d", times, served, refused, p.r.admission.held.Len())
		}
		p.run(200*time.Millisecond, p.open(perStep/2))
		p.tally()
		p.run(time.Second, p.open(perStep/2))
		if _, refused := p.tally(); refused > 0 || p.r.admission.held.Len() > 0 {
			t.Errorf("after the surge it refused %d and holds %d", refused, p.r.admission.held.Len())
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
			p.backup.SetSilent(true)
			p.run(2*time.Second, p.open(perStep/3))
			p.backup.SetSilent(false)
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
		if lag := p.r.Commit() - p.backup.Applied(); wantPaced != (lag < 2000) {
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
	if shared.Used() != allowance.Limit || p.r.inflight.reads.Len() != 4 {
		t.Fatalf("%d reads ran, and %d bytes are charged", p.r.inflight.reads.Len(), shared.Used())
	}
	p.r.inflight.reads.Pop().RefundReply()
	allowance.Wake()
	p.r.admission.dispatchHeld()
	if shared.Used() != allowance.Limit || p.r.admission.held.Len() != 95 {
		t.Errorf("once a reply has left, %d reads are held and %d bytes charged", p.r.admission.held.Len(), shared.Used())
	}
}

// Plain reads are never shed. So if those of slow readers counted, an overload would last for as long as they read.
func TestSlowReadersAreNoOverload(t *testing.T) {
	p := newTestPrimary()
	p.run(time.Second, p.open(1))
	const readers, pages = 100, 50
	allowances := make([]call.Allowance, readers)
	for i := range allowances {
		allowances[i].Budget, allowances[i].Limit = budget.New(1<<30), 1<<30
		allowances[i].Congested.Store(true)
	}
	held, shedder := &p.r.admission.held, &p.r.shedder
	shedder.pressure.Prolong(p.r.host.now) // their first pages were real work
	for page := range uint64(pages) {
		for i := range allowances {
			turn := call.Turn{Number: page + 1, Since: page + 1, Patient: true}
			p.r.host.Submit(&call.Request{Conn: uint64(1<<20 + i), Behind: true, Allowance: &allowances[i], Turn: turn})
		}
		p.run(25*time.Millisecond, p.open(1))
	}
	if held.Len() != readers*pages || shedder.full || shedder.isShedding() {
		t.Fatalf("with %d reads held, the partition is full: %v, and sheds: %v", held.Len(), shedder.full, shedder.isShedding())
	}
	for i := range allowances {
		allowances[i].Congested.Store(false)
		allowances[i].Wake()
	}
	p.run(time.Second, func() {})
	if held.Len() != 0 || held.load() != 0 {
		t.Errorf("once the clients have read, %d are held and %d count as load", held.Len(), held.load())
	}
}

func TestAWriteIsLoggedOnlyOnceItsReplyHasRoom(t *testing.T) {
	p := newTestPrimary()
	p.replyBytes = 1 << 20
	shared := budget.New(8 << 20)
	for conn := range uint64(4000) {
		p.r.host.Submit(&call.Request{Write: true, Conn: conn, Allowance: &call.Allowance{Budget: shared, Limit: 4 << 20}})
	}
	if p.r.inflight.writes.Len() != 8 || shared.Used() != 8<<20 {
		t.Fatalf("%d writes were logged, and %d bytes reserved", p.r.inflight.writes.Len(), shared.Used())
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
	for range partitions - 1 {
		replica.NewFixture(h.Host).AddBackup(true)
	}
	random, next := rand.New(rand.NewPCG(1, 1)), 0
	for ; h.now < 1500*time.Millisecond; h.pass(stepTime) {
		h.startPeriod(0)
		for range 2 * perStep {
			h.Submit(&call.Request{Partition: clustermap.PartitionID(random.IntN(partitions)), Conn: h.NextTicket()})
		}
		for served, looked := h.pressure.Served, 0; h.pressure.Served < served+perStep && looked < partitions; looked++ {
			h.startPeriod(callCost)
			h.partitions[next%partitions].admission.dispatchHeld()
			next++
		}
		if h.now%(12*stepTime) == 0 {
			h.tickOverload()
			for _, r := range h.Watched() {
				partitionOf(r).shedder.shed()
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
	p.r.host.pass(p.r.host.tuning.Hold)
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
	p.r.host.pass(time.Second)
	p.r.shedder.pressure.Prolong(p.r.host.now)
	p.r.shedder.shed()
	if len(p.ended) == 0 || len(p.ended) > 1000 {
		t.Errorf("%d requests were refused in one step", len(p.ended))
	}
	for steps := 0; p.r.admission.held.Len() > 0 && steps < backlog/100; steps++ {
		p.r.admission.dispatchHeld()
	}
	if left := p.r.admission.held.Len(); left > 0 {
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
		if p.r.admission.held.Len() < 500 {
			t.Fatalf("%s: only %d requests wait", name, p.r.admission.held.Len())
		}
		p.run(4*time.Second, arrive)
		if _, refused := p.tally(); refused > 0 || p.r.admission.held.Len() > 0 {
			t.Errorf("%s: %d were refused, and %d still wait", name, refused, p.r.admission.held.Len())
		}
	}
}

// Each connection has one request here, and a growing number that wait in it behind a read.
func TestRequestsThatWaitInTheirConnectionsCountAsOverload(t *testing.T) {
	p := newTestPrimary()
	h := p.r.host
	p.run(2*time.Second, func() {
		for p.r.admission.held.Len() < 200 {
			h.Submit(&call.Request{Write: true, Conn: h.NextTicket(), Payload: []byte("call"), Waited: h.now / 2, Trailing: int(h.now.Milliseconds())})
		}
	})
	if !p.r.shedder.isShedding() {
		t.Error("the partition is not overloaded")
	}
}
