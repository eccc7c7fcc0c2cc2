package engine_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	testPartition clustermap.PartitionID = 7
	// startTime is where a node's clock starts, in Unix milliseconds.
	startTime = 1_800_000_000_000
	// patience only ends a test that hangs.
	patience = 5 * time.Minute
)

// node drives one partition of an engine as a primary would, with a clock that the test moves.
type node struct {
	t        testing.TB
	core     sync.Mutex
	options  engine.Options
	engine   *engine.Engine
	protocol resp.Protocol
	now      int64
	stepped  int64            // by stepClock
	epoch    clustermap.Epoch // by forceRecovery
	log      []call.Entry
	slice    call.Slice
	woken    chan struct{}
	// betweenSlices, if set, runs off the core while a call is unfinished.
	betweenSlices func()
	// triedSteps, if set, chooses the step at which a call gives up its first try.
	triedSteps func() int
	// aroundPosted, if set, runs the work that the store posts to the core.
	aroundPosted func(work func())

	// These serve the -record flag.
	recorded      *recordedLog
	recordedBytes int
	isReplaying   bool
}

// newestSettings are those of a cluster that runs only this build, with the usual memory.
var newestSettings = (&clustermap.Map{Level: clustermap.NewestLevel, Nodes: []*clustermap.Node{{Memory: 2 << 30}}}).Settings()

// newNode returns a node that has the newest settings, and an empty log.
func newNode(t testing.TB, options engine.Options) *node {
	n := newBlankNode(t, options)
	n.apply(call.Entry{Payload: call.SettingsPayload(newestSettings)}, nil)
	n.log = nil
	return n
}

// newBlankNode returns a node that has applied nothing, and so follows the rules of release 0.1.
func newBlankNode(t testing.TB, options engine.Options) *node {
	n := openNode(t, options)
	t.Cleanup(func() { n.check(n.engine.Close()) })
	return n
}

func openNode(t testing.TB, options engine.Options) *node {
	n := &node{t: t, options: options, protocol: resp.RESP3, now: startTime}
	n.woken = make(chan struct{}, 1)
	n.slice = call.Slice{Time: 250 * time.Microsecond, Wake: n.wake}
	n.options.Store.Post, n.options.Store.Dir = n.post, cmp.Or(options.Store.Dir, "store")
	if n.options.Store.FS == nil {
		n.options.Store.FS = vfs.NewMem()
	}
	n.open()
	return n
}

// changeSettings gives the partition the newest settings with a change.
func (n *node) changeSettings(change func(*clustermap.Settings)) {
	settings := newestSettings
	change(&settings)
	n.apply(n.nextEntry(call.SettingsPayload(settings)), nil)
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) open() {
	var err error
	n.engine, err = engine.Open(n.options)
	n.check(err)
}

func (n *node) reopen() {
	n.check(n.engine.Close())
	n.open()
}

func (n *node) onCore(work func()) {
	n.core.Lock()
	defer n.core.Unlock()
	work()
}

func (n *node) post(work func()) {
	n.onCore(func() {
		if n.aroundPosted != nil {
			n.aroundPosted(work)
		} else {
			work()
		}
	})
}

// await runs start on the core and, unless it reports that it is finished, waits for its callback.
func (n *node) await(start func(done func()) (finished bool)) (finished bool) {
	called := make(chan struct{})
	n.onCore(func() { finished = start(func() { close(called) }) })
	if !finished {
		select {
		case <-called:
		case <-time.After(patience):
			n.t.Fatal("the engine never called back")
		}
	}
	return finished
}

func (n *node) prepareFor(id clustermap.PartitionID, payload []byte) *call.Call {
	c := call.New(payload)
	for ready := false; !ready; {
		ready = n.await(func(done func()) bool { return n.engine.Prepare(id, c, done) })
	}
	return c
}

func (n *node) prepare(payload []byte) *call.Call { return n.prepareFor(testPartition, payload) }

func (n *node) applyTo(id clustermap.PartitionID, entry call.Entry, c *call.Call, reply *call.Reply) {
	n.onCore(func() { n.check(n.applyWhole(id, &entry, c, reply)) })
}

// applyWhole and readWhole run a call to its end. Call them on the core, which they give up between slices.
func (n *node) applyWhole(id clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply) error {
	for n.limitTries(); ; {
		progress, err := n.engine.Apply(id, entry, c, reply, &n.slice)
		if !progress.Unfinished() {
			n.record(id, *entry)
			return err
		}
		n.leaveCore(progress)
	}
}

func (n *node) readWhole(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) (answered bool) {
	for n.limitTries(); ; {
		progress := n.engine.Read(id, c, now, reply, &n.slice)
		if !progress.Unfinished() {
			return progress == call.Finished
		}
		n.leaveCore(progress)
	}
}

func (n *node) limitTries() {
	if n.triedSteps != nil {
		n.engine.LimitTries(n.triedSteps())
	}
}

// preemptAtRandom has each call give up its first try at some step, if it gets that far.
func (n *node) preemptAtRandom(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 5))
	n.triedSteps = func() int { return 1 + r.IntN(2<<r.IntN(9)) }
}

func (n *node) wake() {
	select {
	case n.woken <- struct{}{}:
	default: // the last one was for a call that has been cancelled
	}
}

// leaveCore returns when an unfinished call can go on.
func (n *node) leaveCore(progress call.Progress) {
	n.core.Unlock()
	defer n.core.Lock()
	if n.betweenSlices != nil {
		n.betweenSlices()
	}
	if progress != call.Waiting {
		return
	}
	select {
	case <-n.woken:
	case <-time.After(patience):
		n.t.Fatal("the engine never woke a call")
	}
}

// apply applies an entry as a backup does, or as a primary if reply is not nil. It returns what a write needs that has exceeded the grant.
func (n *node) apply(entry call.Entry, reply *call.Reply) (diskNeed int64) {
	c := n.prepare(entry.Payload)
	n.applyTo(testPartition, entry, c, reply)
	n.log = append(n.log, entry)
	return c.DiskNeed
}

func (n *node) nextEntry(payload []byte) call.Entry {
	seq := len(n.log) + 1
	position := clustermap.Position{Epoch: max(n.epoch, 1), Seq: clustermap.Seq(seq)}
	return call.Entry{Position: position, Time: n.now, Seed: uint32(seq), Payload: payload}
}

// submit runs a call and leaves any stream in its reply unread. It renews a disk grant, but gives no first one, except to end a stop.
func (n *node) submit(payload []byte, writes bool) *call.Reply {
	reply, logged, granted := &call.Reply{}, false, false
	for c := n.prepare(payload); ; {
		n.onCore(func() {
			grant := n.engine.Store().Partition(testPartition).Settings().DiskGrant
			granted = grant.Given || grant.StoppedAt != 0
			if writes {
				logged = n.engine.Admit(testPartition, c, n.now, reply)
			} else {
				logged = !n.readWhole(testPartition, c, n.now, reply)
			}
		})
		if !logged {
			return reply
		}
		if granted && c.Grant != nil {
			n.apply(n.nextEntry(c.Grant), nil)
		}
		c.DiskNeed, c.Grant = n.apply(n.nextEntry(payload), reply), nil
		if c.DiskNeed == 0 {
			return reply
		}
	}
}

// readPieces reads some pieces of a reply's stream, or with -1 all of them.
func (n *node) readPieces(reply *call.Reply, pieces int) (err error) {
	for ; reply.More != nil && pieces != 0; pieces-- {
		n.await(func(done func()) bool { reply.More.Load(done); return false })
		n.onCore(func() {
			var more bool
			reply.Body, more, err = reply.More.Next(reply.Body)
			if !more {
				reply.More.Close()
				reply.More = nil
			}
		})
	}
	return err
}

// finish reads a reply to its end, as a client would see it.
func (n *node) finish(reply *call.Reply) resp.Value {
	n.check(n.readPieces(reply, -1))
	value, err := resp.Decode(reply.Body, n.protocol)
	n.check(err)
	return value
}

func parse(args []string) (command.Command, error) {
	raw := make([][]byte, len(args))
	for i, arg := range args {
		raw[i] = []byte(arg)
	}
	return command.Parse(raw)
}

func (n *node) call(args ...string) resp.Value {
	cmd, err := parse(args)
	if err != nil {
		return resp.Value{Kind: resp.Error, Bytes: []byte(err.Error())}
	}
	return n.finish(n.submit(cmd.AppendPayload(nil), cmd.Writes()))
}

func (n *node) block(commands ...[]string) *command.Block {
	block := &command.Block{}
	for _, args := range commands {
		cmd, err := parse(args)
		n.check(err)
		n.check(block.Add(cmd))
	}
	return block
}

func (n *node) submitBlock(commands ...[]string) *call.Reply {
	block := n.block(commands...)
	return n.submit(block.AppendPayload(nil), block.Writes())
}

// do runs a line of words. Commands separated by ";" form a MULTI block.
func (n *node) do(line string) resp.Value {
	if !strings.Contains(line, ";") {
		return n.call(strings.Fields(line)...)
	}
	return n.finish(n.submitBlock(splitBlock(line)...))
}

func splitBlock(line string) (commands [][]string) {
	for part := range strings.SplitSeq(strings.TrimSuffix(line, ";"), ";") {
		commands = append(commands, strings.Fields(part))
	}
	return commands
}

// expect checks a line's reply. For an error, want may be just its start.
func (n *node) expect(line, want string) {
	n.t.Helper()
	reply := n.do(line)
	if got := reply.String(); got != want && (reply.Kind != resp.Error || !strings.HasPrefix(got, want)) {
		n.t.Fatalf("%s\n got %s\nwant %s", line, got, want)
	}
}

func (n *node) digest() uint64 { return n.digestOf(testPartition) }

func (n *node) digestOf(id clustermap.PartitionID) uint64 { return n.digestAndClose(n.snapshotOf(id)) }

func (n *node) snapshotOf(id clustermap.PartitionID) (snapshot *snapshot.Snapshot) {
	n.onCore(func() { snapshot = n.engine.Snapshot(id) })
	return snapshot
}

func (n *node) digestAndClose(snapshot *snapshot.Snapshot) uint64 {
	digest, err := snapshot.Digest()
	n.check(err)
	n.check(snapshot.Close())
	return digest
}

// tickIfDue checks whether the engine asks for an entry without a payload, and gives it one if so.
func (n *node) tickIfDue(want bool) {
	n.t.Helper()
	var due bool
	n.onCore(func() { due = n.engine.Due(testPartition, n.now) })
	if due != want {
		n.t.Fatalf("Due is %t, want %t", due, want)
	}
	if due {
		n.apply(n.nextEntry(nil), nil)
	}
}

// fill sends a variadic command for items 0 to count-1, in batches.
func (n *node) fill(name, key string, count int, item func(i int) []string) {
	for start := 0; start < count; start += 1000 {
		args := []string{name, key}
		for i := start; i < min(start+1000, count); i++ {
			args = append(args, item(i)...)
		}
		if reply := n.call(args...); reply.Kind == resp.Error {
			n.t.Fatalf("%s %s: %s", name, key, reply)
		}
	}
}

func playerName(i int) string { return fmt.Sprintf("player:%09d", i) }
