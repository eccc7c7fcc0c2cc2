package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A driver runs calls in batches over many partitions, as a busy node does, and times the core.
type driver struct {
	*node
	random *rand.Rand
	calls  []call.Previewed
	pool   call.Pool
	count  int
	reply  call.Reply
	busy   time.Duration
	// admits has each batch of writes admitted first, as a primary does before it logs them.
	admits bool
	// inBundles has the entries of each batch, which must be one partition's, offered as a bundle.
	inBundles bool
	run       struct {
		entries   [drivenBatch]call.Entry
		committed [drivenBatch]call.Committed
	}
}

const (
	drivenPartitions = 2458
	drivenBatch      = 16
	drivenPerMilli   = 50
)

func newDriver(b *testing.B) *driver {
	b.Chdir(b.TempDir())
	options := engine.Options{Store: records.Options{FS: vfs.Default, Memory: 1400 << 20}}
	return &driver{node: newNode(b, options), random: rand.New(rand.NewPCG(1, 1))}
}

// zipf draws with exponent 1, and the 100 busiest about equally busy.
func (d *driver) zipf(count int) int {
	return int(100*math.Pow(float64(count)/100+1, d.random.Float64())) - 100
}

func (d *driver) add(partition int, args ...string) {
	cmd, err := parse(args)
	d.check(err)
	if d.count++; cmd.Writes() {
		cmd.RequestID = fmt.Appendf(nil, "%d-GENERATORSOWNNAME%d", d.now, d.count)
	}
	d.addPayload(partition, cmd.AppendPayload(nil), cmd.Writes())
}

// addBlock puts writes under one request ID.
func (d *driver) addBlock(partition int, commands [][]string) {
	d.count++
	commands[0] = append([]string{"ONCE", fmt.Sprint(d.now, "-GENERATORSOWNNAME", d.count)}, commands[0]...)
	d.addPayload(partition, d.block(commands...).AppendPayload(nil), true)
}

func (d *driver) addPayload(partition int, payload []byte, writes bool) {
	if d.count%drivenPerMilli == 0 {
		d.now++
	}
	id := clustermap.PartitionID(partition % drivenPartitions)
	c := d.pool.Open(payload)
	c.Committed = writes
	if d.calls = append(d.calls, call.Previewed{Partition: id, Call: c}); len(d.calls) == drivenBatch {
		d.runBatch()
	}
}

func (d *driver) runBatch() {
	d.core.Lock()
	defer d.core.Unlock()
	began, loaded := time.Now(), make(chan struct{}, 1)
	ready := func() { loaded <- struct{}{} }
	if d.admits {
		d.admitBatch()
	}
	d.engine.Preview(d.calls)
	for i := 0; i < len(d.calls); i++ {
		next, c := d.calls[i], d.calls[i].Call
		for !d.engine.Prepare(next.Partition, c, ready) {
			d.core.Unlock()
			<-loaded
			d.core.Lock()
		}
		if applied := d.applyBundle(d.calls[i:]); applied > 0 {
			i += applied - 1
			continue
		}
		if d.reply.Body = d.reply.Body[:0]; !next.Committed {
			d.readWhole(next.Partition, c, d.now, &d.reply)
			continue
		}
		position := clustermap.Position{Epoch: 1, Seq: d.engine.Applied(next.Partition).Seq + 1}
		if err := d.applyWhole(next.Partition, &call.Entry{Position: position, Time: d.now, Payload: next.Payload}, c, &d.reply); err != nil {
			d.t.Fatal(err)
		}
	}
	for _, next := range d.calls {
		d.pool.Release(next.Call)
	}
	d.calls, d.busy = d.calls[:0], d.busy+time.Since(began)
}

func (d *driver) applyBundle(calls []call.Previewed) int {
	if !d.inBundles {
		return 0
	}
	id, run := calls[0].Partition, &d.run
	last := d.engine.Applied(id).Seq
	for i, next := range calls {
		last++
		run.entries[i] = call.Entry{Position: clustermap.Position{Epoch: 1, Seq: last}, Time: d.now, Payload: next.Payload}
		run.committed[i] = call.Committed{Entry: &run.entries[i], Call: next.Call, Reply: &d.reply}
	}
	applied, err := d.engine.ApplyBundle(id, run.committed[:len(calls)], &d.slice)
	if err != nil {
		d.t.Fatal(err)
	}
	return applied
}

func (d *driver) admitBatch() {
	for i := range d.calls {
		d.calls[i].Committed = false
	}
	d.engine.Preview(d.calls)
	for _, next := range d.calls {
		c := next.Call
		d.engine.Prepare(next.Partition, c, func() {})
		d.engine.ReplyBytes(next.Partition, c)
		if d.engine.Recall(next.Partition, c, d.now, &d.reply) || !d.engine.Admit(next.Partition, c, d.now, &d.reply) {
			d.t.Fatalf("a write got %q", d.reply.Body)
		}
		c.Reset(c.Payload)
		c.Committed = true
	}
}

// measure reports what a call costs the core, the other threads and the disk.
func (d *driver) measure(b *testing.B, call func()) {
	flush := func() { d.await(func(done func()) bool { d.engine.Store().Flush(done); return false }) }
	flush()
	d.busy = 0
	written, processor, began := d.engine.Store().DiskStats().WrittenBytes, d.processorTime(), time.Now()
	for b.Loop() {
		call()
	}
	elapsed := time.Since(began)
	flush()
	b.ReportMetric(float64(d.busy)/float64(b.N), "core-ns/op")
	b.ReportMetric(float64(d.processorTime()-processor-elapsed)/float64(b.N), "background-ns/op")
	b.ReportMetric(float64(d.engine.Store().DiskStats().WrittenBytes-written)/float64(b.N), "disk-B/op")
}

func (d *driver) processorTime() time.Duration {
	var usage syscall.Rusage
	d.check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkFinaleBatches(b *testing.B) {
	const members, perCall = 5_000_000, 250
	d := newDriver(b)
	for first := 0; first < members; first += perCall {
		args := []string{"ZADD", "board"}
		for i := range perCall {
			args = append(args, fmt.Sprint(d.random.IntN(members/100)), playerName(first+i))
		}
		d.add(0, args...)
	}
	loading := d.busy
	member := func() string {
		return playerName([]int{d.zipf(members), d.random.IntN(members)}[d.random.IntN(2)])
	}
	update := func() []string { return []string{"ZINCRBY", "board", fmt.Sprint(1 + d.random.IntN(50)), member()} }
	for _, how := range []string{"in bundles", "alone"} {
		d.inBundles = how == "in bundles"
		b.Run("update "+how, func(b *testing.B) {
			d.measure(b, func() { d.add(0, update()...) })
			b.ReportMetric(loading.Seconds(), "load-s")
		})
		b.Run("match "+how, func(b *testing.B) {
			match := make([][]string, 10)
			d.measure(b, func() {
				for i := range match {
					match[i] = update()
				}
				d.addBlock(0, match)
			})
		})
	}
	b.Run("rank", func(b *testing.B) {
		d.measure(b, func() { d.add(0, "ZREVRANK", "board", member(), "WITHSCORE") })
	})
	b.Run("page", func(b *testing.B) {
		d.measure(b, func() {
			first := []int{d.random.IntN(members - 10), 0, 30, 60}[d.random.IntN(4)]
			d.add(0, "ZREVRANGE", "board", fmt.Sprint(first), fmt.Sprint(first+9), "WITHSCORES")
		})
	})
}

// BenchmarkGameBatches has one node's share of a million players, and its mix of calls: it
// applies three writes for each that it leads.
func BenchmarkGameBatches(b *testing.B) {
	const players = 600_000
	d, noise := newDriver(b), rand.NewChaCha8([32]byte{})
	match := func() string {
		text := make([]byte, 100)
		_, _ = noise.Read(text)
		return string(text)
	}
	call := func(player int, name, part string, args ...string) {
		d.add(player, append([]string{name, "bench:{" + playerName(player) + "}:" + part}, args...)...)
	}
	for player := range players {
		call(player, "HSET", "profile", "xp", "1000", "name", playerName(player), "region", "europe", "avatar", "lamplighter")
		call(player, "SET", "wallet", "1000")
		call(player, "SADD", "friends", strings.Fields(fmt.Sprintln(playerName(player+1), playerName(player+2), playerName(player+3), playerName(player+4)))...)
		call(player, "RPUSH", "history", match(), match(), match(), match(), match())
	}
	d.measure(b, func() {
		switch player, draw := d.zipf(players), d.random.IntN(148); {
		case draw < 33:
			call(player, "HGETALL", "profile")
		case draw < 41:
			call(player, "GET", "wallet")
		case draw < 54:
			call(player, "SMEMBERS", "friends")
		case draw < 68:
			call(player, "LRANGE", "history", "0", "9")
		case draw < 108:
			call(player, "HINCRBY", "profile", "xp", "25")
		case draw < 123:
			call(player, "INCRBY", "wallet", "25")
		case draw < 133:
			call(player, "SADD", "friends", playerName(player+d.random.IntN(32)))
		default:
			call(player, "LPUSH", "history", match())
		}
	})
}

// BenchmarkHotWrites times all that a primary or a backup asks of the engine for a small write with a
// request ID. Its keys are few enough to stay in the processor's cache, so it shows the cost of the code.
func BenchmarkHotWrites(b *testing.B) {
	const keys, partitions, names = 256, 16, 32
	for _, line := range []string{"SET KEY " + strings.Repeat("v", 100), "INCR KEY", "HSET KEY NAME 1", "SADD KEY NAME", "ZADD KEY 1.5 NAME", "LPUSH KEY NAME"} {
		for _, role := range []string{"primary", "backup"} {
			b.Run(strings.Fields(line)[0]+"/"+role, func(b *testing.B) {
				d := &driver{node: newNode(b, engine.Options{Store: records.Options{Memory: 1 << 30}}), admits: role == "primary"}
				for id := range clustermap.PartitionID(partitions) {
					d.applyTo(id, call.Entry{}, call.New(call.SettingsPayload(newestSettings)), nil)
				}
				for i := 0; b.Loop(); i++ {
					key := i * 31 % keys
					args := strings.Replace(strings.Replace(line, "KEY", playerName(key), 1), "NAME", playerName(i/keys*7919%names), 1)
					d.add(key%partitions, strings.Fields(args)...)
				}
				b.ReportMetric(float64(d.busy)/float64(b.N), "core-ns/op")
			})
		}
	}
}
