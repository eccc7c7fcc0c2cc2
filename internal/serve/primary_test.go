package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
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
	r             *partition
	fixture       replica.Fixture
	backup        replica.FixtureBackup
	backupIsReady bool
	// backupRate is how many entries the backup applies in a step.
	backupRate clustermap.Seq
	replyBytes int
	full       bool
	ended      []*call.Request
}

func newTestPrimary() *testPrimary {
	p := &testPrimary{backupRate: 2 * perStep, backupIsReady: true}
	h := New(Config{Tuning: DefaultTuning(), Ports: Ports{Log: instantLog{}, Machine: p, Clients: p}})
	h.timeless = true
	p.fixture = replica.NewFixture(h.Host)
	p.r, p.backup = h.partition(0), p.fixture.AddBackup(true)
	p.r.admission.retry = func() { p.r.admission.retryHeld = true }
	return p
}

// pass lets time go by.
func (h *Host) pass(length time.Duration) {
	h.now += length
	h.Host.SetTime(h.now)
}

func (*testPrimary) HasDiskSpace(call.DiskClaim) bool { return true }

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
		h.pass(stepTime)
		arrive()
		p.fixture.CommitUpTo(r.End().Seq)
		p.backup.Ack(min(p.backup.Applied()+p.backupRate, r.Commit()), p.backupIsReady)
		h.startPeriod(h.tuning.FlushTime)
		r.apply()
		if !p.missesReleases {
			p.backup.HearReleases(true)
		}
		r.reviewOffers()
		r.admission.startWaiting()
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
			p.write(int(p.r.host.NextTicket()))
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

func (*testPrimary) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte { return nil }

func (*testPrimary) MayWait(clustermap.PartitionID, *call.Call, int64) bool { return true }

func (*testPrimary) Blocks(clustermap.PartitionID) *twophase.Records { return nil }
