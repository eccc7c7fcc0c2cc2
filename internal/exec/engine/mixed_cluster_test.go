package engine_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/script"
)

const smallClusterPartitions = 2

// A smallCluster is a primary, a backup that applies the log in bursts, and the coordinator.Host of one block at a time.
type smallCluster struct {
	*rand.Rand
	t               *testing.T
	primary, backup *node
	now             int64
	logs            [smallClusterPartitions][]call.Entry
	// beforeStep runs ahead of each message of a block across slots.
	beforeStep func()

	events, timers []func()
	result         *coordinator.Result
	ids            int
}

// slowFiles delays the jobs whose results are large enough for a file, so that smaller ones overtake them.
var slowFiles = errorfs.InjectorFunc(func(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate {
		time.Sleep(rand.N(4 * time.Millisecond))
	}
	return nil
})

// newSmallCluster has collections change their encoding at a few elements, and jobs write results of as few.
func newSmallCluster(t *testing.T, r *rand.Rand) *smallCluster {
	packing := values.Packing{Elements: oneOf(r, 3, 20, 0), StreamedElements: oneOf(r, 2, 20), UnorderedHashes: true}
	replica := func(memory int64) *node {
		return newBlankNode(t, engine.Options{Packing: packing, Store: records.Options{Memory: memory, FS: errorfs.Wrap(vfs.NewMem(), slowFiles)}})
	}
	c := &smallCluster{Rand: r, t: t, now: startTime, primary: replica(64 << 20), backup: replica(oneOf[int64](r, 4<<20, 64<<20))}
	c.primary.preemptAtRandom(1)
	c.backup.preemptAtRandom(2)
	c.logEverywhere(call.SettingsPayload(newestSettings))
	c.logEverywhere(call.GrantPayload(clustermap.DiskGrant{Growth: 1 << 40, Spare: 1 << 40}))
	return c
}

func (c *smallCluster) logEverywhere(payload []byte) {
	for id := range clustermap.PartitionID(smallClusterPartitions) {
		c.log(id, payload)
	}
}

// run returns the protocol-neutral reply to a block.
func (c *smallCluster) run(commands []command.Command) []byte {
	var block command.Block
	if !slices.ContainsFunc(commands, func(cmd command.Command) bool { return cmd.SpansSlots() || block.Add(cmd) != nil }) {
		return c.ask(clustermap.SlotOf(commands[0].Key), block.AppendPayload(nil)).Body
	}
	c.result = nil
	coordinator.New(c, coordinator.Request{Commands: commands, HidesOwnID: true, Interpreter: c.interpret}).Start()
	for count := 0; len(c.events)+len(c.timers) > 0; count++ {
		if count == 10_000 {
			c.t.Fatal("a block does not end")
		}
		if len(c.events) == 0 {
			c.events, c.timers = c.timers, nil
		}
		i := c.IntN(len(c.events))
		event := c.events[i]
		c.events = slices.Delete(c.events, i, i+1)
		event()
	}
	switch {
	case c.hasLocks():
		c.t.Fatal("a block has left a lock")
	case c.result == nil || c.result.InDoubt:
		c.t.Fatalf("a block has ended with %+v", c.result)
	case c.result.Err != nil:
		return resp.AppendError(nil, c.result.Err.Error())
	}
	return c.result.Reply
}

func (c *smallCluster) hasLocks() (has bool) {
	for id := range clustermap.PartitionID(smallClusterPartitions) {
		c.primary.onCore(func() { has = has || len(c.primary.engine.Blocks(id).Locks()) > 0 })
	}
	return has
}

func (c *smallCluster) ask(slot clustermap.Slot, payload []byte) *call.Reply {
	n, id, reply, answered := c.primary, slot.Partition(smallClusterPartitions), &call.Reply{}, false
	request := n.prepareFor(id, payload)
	n.onCore(func() {
		if request.Writes {
			answered = !n.engine.Admit(id, request, c.now, reply)
		} else {
			answered = n.readWhole(id, request, c.now, reply)
		}
	})
	if !answered {
		reply = c.log(id, payload)
	}
	n.check(n.readPieces(reply, -1))
	return reply
}

func (c *smallCluster) log(id clustermap.PartitionID, payload []byte) *call.Reply {
	position := clustermap.Position{Epoch: 1, Seq: clustermap.Seq(len(c.logs[id]) + 1)}
	entry, reply := call.Entry{Position: position, Time: c.now, Seed: c.Uint32(), Payload: payload}, &call.Reply{}
	c.logs[id] = append(c.logs[id], entry)
	c.primary.applyTo(id, entry, c.primary.prepareFor(id, payload), reply)
	return reply
}

// catchUp has the backup apply what it lacks. Having no reply to give, it goes on while its jobs still run.
func (c *smallCluster) catchUp() {
	for i, log := range c.logs {
		n, id := c.backup, clustermap.PartitionID(i)
		n.onCore(func() { log = log[n.engine.Applied(id).Seq:] })
		n.bundlesTo(id, log, nil)
	}
}

// failOver requires the replicas to agree, and has them change roles.
func (c *smallCluster) failOver() {
	c.catchUp()
	for id := range clustermap.PartitionID(smallClusterPartitions) {
		if c.primary.digestOf(id) != c.backup.digestOf(id) {
			c.t.Fatalf("the replicas of partition %d differ at entry %d", id, len(c.logs[id]))
		}
	}
	if c.primary, c.backup = c.backup, c.primary; c.IntN(4) == 0 {
		c.backup.reopen()
	}
}

func (c *smallCluster) Now() time.Time                          { return time.UnixMilli(c.now) }
func (c *smallCluster) Era(clustermap.Slot) int64               { return 0 }
func (c *smallCluster) WhenServing(_ []byte, ready func(error)) { ready(nil) }
func (c *smallCluster) After(_ time.Duration, event func())     { c.timers = append(c.timers, event) }
func (c *smallCluster) Answer(result coordinator.Result)        { c.result = &result }

func (c *smallCluster) NewID(clustermap.Slot) []byte {
	c.ids++
	return fmt.Appendf(nil, "%d-~0~%09d", c.now, c.ids)
}

func (c *smallCluster) Forget(key, attempt []byte) {
	step := twophase.Step{Kind: twophase.Forget, Slot: clustermap.SlotOf(key), Attempts: [][]byte{attempt}}
	c.events = append(c.events, func() { c.ask(step.Slot, step.AppendPayload(nil, nil)) })
}

func (c *smallCluster) Send(m *coordinator.Message) {
	c.events = append(c.events, func() {
		c.beforeStep()
		reply := c.deliver(m)
		if resp.IsError(reply) {
			m.Receive(coordinator.Delivery{Err: command.Error(resp.ErrorMessage(reply))})
			return
		}
		m.Receive(coordinator.Delivery{Answer: c.primary.finish(&call.Reply{Body: reply}).Bytes})
	})
}

func (c *smallCluster) deliver(m *coordinator.Message) []byte {
	var checker twophase.Checker
	_, err := checker.Check(m.Payload, m.Slot)
	if c.primary.check(err); m.Kind != twophase.Peek {
		return c.ask(m.Slot, bytes.Clone(m.Payload)).Body
	}
	share, _ := checker.Checked()
	read, err := twophase.ReadOfPeek(share)
	c.primary.check(err)
	reply := c.ask(m.Slot, read)
	if resp.IsError(reply.Body) {
		return reply.Body
	}
	return twophase.AnswerPeek(reply.Body, true, reply.Span)
}

func (c *smallCluster) interpret(cmd *command.Command, seed uint64, call func(*command.Command) []byte) (reply []byte, err error) {
	program, failure := script.Compile(string(cmd.Args[1]), clustermap.NewestLevel)
	if failure != "" {
		return nil, failure
	}
	request := script.Request{Seed: seed}
	request.Keys, request.Args = cmd.ScriptInput()
	if refusal := program.Run(unmetered(call), &request, func(whole []byte) { reply = bytes.Clone(whole) }); refusal != "" {
		return nil, refusal
	}
	return reply, nil
}

// unmetered is the script.Host of a script across slots.
type unmetered func(*command.Command) []byte

func (u unmetered) Call(cmd *command.Command) []byte { return u(cmd) }
func (unmetered) Step(int)                           {}
func (unmetered) Charge(int64)                       {}
func (unmetered) Compute(_ int, work func())         { work() }
func (unmetered) Detach()                            {}
