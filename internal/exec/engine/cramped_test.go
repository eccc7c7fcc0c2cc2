package engine_test

// This test runs random calls on two engines. The cramped one has little memory, crashes, replays
// its log, installs snapshots and holds streams open. Its calls pause, and are cancelled or crash halfway. It may also write
// small results by jobs. The roomy one keeps every hash, set and list in one record. Every reply, digest and meter reading must be the same.

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// oldPartition keeps the rules of release 0.1.
const oldPartition = 1

// shortRetention lets request IDs expire during a run.
const shortRetention = 20 * time.Second

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestCrampedEngineAnswersLikeARoomyOne")
	seedCount = flag.Uint64("seeds", 8, "how many seeds it runs")
)

func TestCrampedEngineAnswersLikeARoomyOne(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, seed)
			for c.step = range 1200 {
				c.runCall()
				if seed%2 == 1 && !c.streamsSmall() {
					c.changeGrant()
				}
				c.readStreams(c.IntN(8) / 7)
				c.disturb()
			}
			c.readStreams(-1)
			c.checkSnapshots(false)
			for _, id := range c.partitions {
				if c.cramped.digestOf(id) != c.roomy.digestOf(id) {
					t.Fatalf("the final digests of partition %d differ", id)
				}
			}
		})
	}
}

type comparison struct {
	*commandMaker
	t              *testing.T
	cramped, roomy *node
	partitions     []clustermap.PartitionID
	favourite      int // an index into commandFamilies, or beyond it for none
	logs           map[clustermap.PartitionID][]call.Entry
	step           int
	now            int64
	withIDs        [][]byte // the payloads that may be retried
	streams        []openStream
	snapshots      []heldSnapshot
}

type openStream struct {
	got  *call.Reply
	want []byte
	what string
}

type heldSnapshot struct {
	*snapshot.Snapshot
	partition clustermap.PartitionID
	digest    uint64
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newComparison(t *testing.T, seed uint64) *comparison {
	r := rand.New(rand.NewPCG(seed, 77))
	c := &comparison{t: t, now: startTime, favourite: r.IntN(9), logs: map[clustermap.PartitionID][]call.Entry{}}
	c.commandMaker = &commandMaker{Rand: r, population: oneOf(r, 30, 300, 700, 2500), padding: oneOf(r, 0, 0, 90, 900), awkward: seed%4 == 0}
	if seed%8 == 5 { // Members this long put buckets of scores in blob files.
		c.padding, c.population = 5000, min(c.population, 700)
	}
	c.roomy = newBlankNode(t, engine.Options{Packing: values.Packing{Elements: 1 << 30, Bytes: 1 << 30}})
	c.cramped = newBlankNode(t, engine.Options{Store: records.Options{
		FS:            vfs.NewCrashableMem(),
		Memory:        oneOf[int64](r, 128<<10, 1<<20, 4<<20, 16<<20, 64<<20),
		FlushInterval: time.Duration(oneOf(r, 5, 50, 500, 10000)) * time.Millisecond,
	}, Packing: values.Packing{Elements: oneOf(r, 0, 0, 3, 20), StreamedElements: []int{0, 2, 0, 20, 0}[seed%5]}})
	c.roomy.engine.SetIDRetention(shortRetention)
	c.cramped.engine.SetIDRetention(shortRetention)
	c.cramped.betweenSlices = func() {
		if c.percent(2) {
			c.disturbPaused()
		}
	}
	// Partitions 0 and 16 share their layers.
	c.partitions = []clustermap.PartitionID{0, 16, oldPartition}[:1+r.IntN(3)]
	tight := newestSettings
	tight.CallBytes, tight.CallVisits = oneOf[int64](r, 64<<10, 256<<10, 2<<20), oneOf[int64](r, 500, 5000)
	tight.SortedSetBytes = oneOf[int64](r, 20<<10, 200<<10, 1<<30)
	if c.streamsSmall() { // streamed results are not charged
		tight = newestSettings
	}
	c.logCall(0, call.SettingsPayload(oneOf(r, newestSettings, tight)), nil, nil)
	c.logCall(16, call.SettingsPayload(tight), nil, nil)
	return c
}

func (c *comparison) streamsSmall() bool { return c.cramped.options.Packing.StreamedElements != 0 }

// changeGrant now and then gives partition 0 a grant that some writes exceed, and answers its stops a few calls later.
func (c *comparison) changeGrant() {
	if c.step%5 != 0 {
		return
	}
	var grant clustermap.DiskGrant
	c.roomy.onCore(func() { grant = c.roomy.engine.Store().Partition(0).Settings().DiskGrant })
	grant.Growth, grant.Spare = oneOf[int64](c.Rand, 0, 5000, 1<<30), oneOf[int64](c.Rand, 0, 5000, 1<<30)
	c.logCall(0, call.GrantPayload(grant), nil, nil)
}

// makeCall returns a payload, and words that describe it.
func (c *comparison) makeCall() (payload []byte, what string, writes bool) {
	switch chance := c.IntN(1000); {
	case chance < 1:
		cmd, err := parse(words("flushall"))
		c.roomy.check(err)
		return cmd.AppendPayload(nil), "flushall", true
	case chance < 10:
		return nil, "tick", true
	case chance < 60 && len(c.withIDs) > 0:
		age := c.IntN(oneOf(c.Rand, 5, 50, 1000))
		return c.withIDs[max(len(c.withIDs)-1-age, 0)], "retry", true
	}
	commands := make([][]string, 1+c.IntN(3)*c.IntN(4))
	for i := range commands {
		family := c.IntN(len(commandFamilies))
		if c.favourite < len(commandFamilies)-1 && c.percent(80) {
			family = c.favourite
		}
		commands[i] = commandFamilies[family](c.commandMaker)
		what += fmt.Sprintf("%.60s; ", strings.Join(commands[i][:min(len(commands[i]), 8)], " "))
	}
	hasID := c.percent(20)
	if hasID {
		date := c.now + int64(c.IntN(3)*(c.IntN(30000)-22000))
		commands[0] = append(words("once", fmt.Sprint(date, "-", c.step)), commands[0]...)
	}
	block := c.roomy.block(commands...)
	payload = block.AppendPayload(nil)
	if hasID {
		c.withIDs = append(c.withIDs, payload)
	}
	return payload, what, block.Writes()
}

func (c *comparison) runCall() {
	c.now += int64(c.IntN(60) - 10)
	if c.IntN(700) == 0 {
		c.now += int64(c.IntN(40000))
	}
	id := oneOf(c.Rand, c.partitions...)
	payload, what, writes := c.makeCall()
	c.loadSomehow(id, payload)
	c.cramped.slice.Time = oneOf(c.Rand, 0, 5*time.Microsecond, time.Second)
	got, want := &call.Reply{}, &call.Reply{}
	// A read's picks are random unless it is logged.
	if writes || strings.Contains(what, "rand") || !c.read(id, payload, got, want) {
		if c.percent(25) {
			got = nil
		}
		if payload != nil {
			c.cramped.onCore(func() { c.cramped.engine.Admit(id, call.New(payload), c.now, &call.Reply{}) })
		}
		c.logCall(id, payload, got, want)
	}
	c.roomy.check(c.roomy.readPieces(want, -1))
	if got != nil {
		c.streams = append(c.streams, openStream{got, want.Body, what})
	}
}

// loadSomehow has the cramped engine load what a call needs, or start to, or neither.
func (c *comparison) loadSomehow(id clustermap.PartitionID, payload []byte) {
	switch c.IntN(3) {
	case 0:
		c.cramped.prepareFor(id, payload)
	case 1:
		upcoming := call.Previewed{Partition: id, Call: call.New(payload)}
		upcoming.Committed = true
		c.cramped.onCore(func() {
			c.cramped.engine.Preview([]call.Previewed{upcoming, upcoming})
			c.cramped.engine.Prepare(id, call.New(payload), func() {})
		})
	}
}

func (c *comparison) read(id clustermap.PartitionID, payload []byte, got, want *call.Reply) (answered bool) {
	var crampedAnswered bool
	c.cramped.onCore(func() { crampedAnswered = c.cramped.readWhole(id, call.New(payload), c.now, got) })
	c.roomy.onCore(func() { answered = c.roomy.readWhole(id, call.New(payload), c.now, want) })
	if crampedAnswered != answered {
		c.t.Fatalf("step %d: only one engine wants a read logged", c.step)
	}
	return answered
}

func (c *comparison) logCall(id clustermap.PartitionID, payload []byte, got, want *call.Reply) {
	position := clustermap.Position{Epoch: 1, Seq: clustermap.Seq(len(c.logs[id]) + 1)}
	entry := call.Entry{Position: position, Time: c.now, Seed: c.Uint32(), Payload: payload}
	if c.percent(10) {
		c.interrupt(id, entry)
	}
	logged := call.New(payload)
	wanted := c.roomy.chargeFor(func() { c.roomy.applyTo(id, entry, call.New(payload), want) })
	charged := c.cramped.chargeFor(func() { c.cramped.applyTo(id, entry, logged, got) })
	if charged != wanted && logged.Writes && id != oldPartition && !c.streamsSmall() {
		c.t.Fatalf("step %d: the meters read %d and %d for %.300q", c.step, charged, wanted, payload)
	}
	c.logs[id] = append(c.logs[id], entry)
}

func (n *node) chargeFor(apply func()) uint64 {
	before := n.engine.Stats().Charged
	apply()
	return n.engine.Stats().Charged - before
}

// interrupt runs part of an entry on the cramped engine, disturbs that meanwhile, and then has it cancel
// the entry or crash. If the entry ends first, the engine goes back to a snapshot.
func (c *comparison) interrupt(id clustermap.PartitionID, entry call.Entry) {
	n, begun, progress := c.cramped, call.New(entry.Payload), call.Paused
	before := n.snapshotOf(id)
	slice := call.Slice{Wake: n.slice.Wake}
	for left := 1 << c.IntN(oneOf(c.Rand, 3, 12)); left > 0 && progress.Unfinished(); left-- {
		n.onCore(func() {
			if progress == call.Waiting {
				n.leaveCore(progress)
			}
			var err error
			progress, err = n.engine.Apply(id, &entry, begun, nil, &slice)
			n.check(err)
		})
	}
	if !progress.Unfinished() {
		c.install(id, before)
		n.check(before.Close())
		return
	}
	n.check(before.Close())
	c.disturbPaused()
	if n.digestOf(id) != c.roomy.digestOf(id) {
		c.t.Fatalf("step %d: a snapshot shows part of an unfinished entry", c.step)
	}
	if c.percent(10) {
		c.crash()
	} else {
		n.onCore(func() { n.engine.Cancel(id) })
	}
}

// disturbPaused does what a node may do while a call is unfinished.
func (c *comparison) disturbPaused() {
	n := c.cramped
	switch c.IntN(8) {
	case 0:
		n.onCore(func() { n.engine.Store().Flush(func() {}) })
	case 1:
		n.onCore(func() { n.engine.Store().LimitCache(oneOf[int64](c.Rand, 0, 1<<40)) })
	case 2, 3, 4:
		payload, _, _ := c.makeCall()
		n.onCore(func() { n.engine.Prepare(oneOf(c.Rand, c.partitions...), call.New(payload), func() {}) })
	default:
		runtime.Gosched()
	}
}

// readStreams reads some pieces of each unfinished reply, or with -1 all, and checks those that end.
func (c *comparison) readStreams(pieces int) {
	var unfinished []openStream
	for _, s := range c.streams {
		err := c.cramped.readPieces(s.got, pieces)
		switch {
		case err != nil: // A sorted set changed more than a cramped view can remember.
		case s.got.More != nil:
			unfinished = append(unfinished, s)
		case !bytes.Equal(s.got.Body, s.want):
			c.t.Fatalf("step %d: %.400s\n got %.300q\nwant %.300q", c.step, s.what, s.got.Body, s.want)
		}
	}
	c.streams = unfinished
}

func (c *comparison) disturb() {
	cramped := c.cramped
	switch chance := c.IntN(1000); {
	case chance < 4:
		c.crash()
	case chance < 12:
		id := oneOf(c.Rand, c.partitions...)
		c.snapshots = append(c.snapshots, heldSnapshot{cramped.snapshotOf(id), id, c.roomy.digestOf(id)})
	case chance < 24:
		c.checkSnapshots(true)
	case chance < 34:
		cramped.onCore(func() { cramped.engine.Store().Flush(func() {}) })
	case chance < 44:
		cramped.onCore(func() { cramped.engine.Store().LimitCache(oneOf[int64](c.Rand, 0, 1<<18, 1<<40, 1<<40)) })
	case chance < 300:
		runtime.Gosched()
	}
}

func (c *comparison) crash() {
	c.readStreams(-1)
	c.checkSnapshots(false)
	n, flushed := c.cramped, map[clustermap.PartitionID]clustermap.Seq{}
	n.onCore(func() {
		for _, id := range c.partitions {
			flushed[id] = n.engine.Flushed(id)
		}
	})
	loss := vfs.CrashCloneCfg{UnsyncedDataPercent: c.IntN(3) * 50, RNG: rand.New(rand.NewPCG(c.Uint64(), 1))}
	n.options.Store.FS = n.options.Store.FS.(*vfs.MemFS).CrashClone(loss)
	n.reopen()
	n.engine.SetIDRetention(shortRetention)
	for _, id := range c.partitions {
		if from := c.replay(id); from < flushed[id] {
			c.t.Fatalf("step %d: partition %d came back at %d, though %d was flushed", c.step, id, from, flushed[id])
		}
	}
}

// replay brings a partition of the cramped engine to the end of its log, and returns where it was.
func (c *comparison) replay(id clustermap.PartitionID) (from clustermap.Seq) {
	c.cramped.onCore(func() { from = c.cramped.engine.Applied(id).Seq })
	for _, entry := range c.logs[id][from:] {
		c.loadSomehow(id, entry.Payload)
		c.cramped.applyTo(id, entry, call.New(entry.Payload), nil)
	}
	return from
}

// checkSnapshots closes the held snapshots. With install, it goes back to some and replays the log.
func (c *comparison) checkSnapshots(install bool) {
	n := c.cramped
	for _, held := range c.snapshots {
		if install && c.percent(50) {
			c.install(held.partition, held.Snapshot)
		}
		if n.digestAndClose(held.Snapshot) != held.digest {
			c.t.Fatalf("step %d: an earlier snapshot has changed", c.step)
		}
	}
	c.snapshots = nil
}

// install takes a partition of the cramped engine back to a snapshot, and replays the log from there.
func (c *comparison) install(id clustermap.PartitionID, from *snapshot.Snapshot) {
	n := c.cramped
	var stream bytes.Buffer
	_, err := from.WriteTo(&stream)
	n.check(err)
	staged, err := n.engine.Stage(id, &stream)
	n.check(err)
	n.onCore(func() { staged.Install(func() {}) })
	c.replay(id)
}
