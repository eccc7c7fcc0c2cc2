package blocksim

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/script"
)

// A machine is an engine that holds all of a world's partitions, and serves one world after another.
// Its user holds the core, so the store's own work runs only while a call waits for it, and no outcome depends on that.
type machine struct {
	*engine.Engine
	core    sync.Mutex
	woken   chan struct{}
	slice   call.Slice
	checker twophase.Checker
}

var (
	settings   = (&clustermap.Map{Level: clustermap.NewestLevel}).Settings()
	ampleGrant = clustermap.DiskGrant{Growth: 1 << 30, Spare: 1 << 30}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func withMachine(use func(*machine)) error {
	m := &machine{woken: make(chan struct{}, 1)}
	m.slice = call.Slice{Time: time.Hour, Wake: func() { m.woken <- struct{}{} }}
	m.Engine = must(engine.Open(engine.Options{Store: records.Options{Dir: "store", FS: vfs.NewMem(), Memory: 32 << 20, Post: func(work func()) {
		m.core.Lock()
		defer m.core.Unlock()
		work()
	}}}))
	m.core.Lock()
	m.SetIDRetention(idRetention)
	use(m)
	m.core.Unlock()
	return m.Close()
}

func (m *machine) await() {
	m.core.Unlock()
	defer m.core.Lock()
	<-m.woken
}

func (m *machine) reset() {
	for id := range serialPartition + 1 {
		m.empty(id)
	}
	m.core.Unlock() // for the store's own work
	defer m.core.Lock()
}

func (m *machine) empty(id clustermap.PartitionID) {
	m.Cancel(id)
	m.Drop(id, func() {})
	m.apply(id, call.Entry{Time: origin}, call.New(call.SettingsPayload(settings)), nil)
	m.apply(id, call.Entry{Time: origin}, call.New(call.GrantPayload(ampleGrant)), nil)
}

func (m *machine) prepare(id clustermap.PartitionID, c *call.Call) {
	for !m.Prepare(id, c, m.slice.Wake) {
		m.await()
	}
}

// apply runs a call as the partition's next entry, which has the given time and seed, and no earlier place.
func (m *machine) apply(id clustermap.PartitionID, entry call.Entry, c *call.Call, reply *call.Reply) call.Progress {
	entry.Position, entry.Payload = clustermap.Position{Epoch: 1, Seq: max(entry.Seq, m.Applied(id).Seq+1)}, c.Payload
	return m.complete(id, c, func() call.Progress { return must(m.Apply(id, &entry, c, reply, &m.slice)) })
}

func (m *machine) read(id clustermap.PartitionID, now int64, c *call.Call, reply *call.Reply) call.Progress {
	return m.complete(id, c, func() call.Progress { return m.Read(id, c, now, reply, &m.slice) })
}

func (m *machine) complete(id clustermap.PartitionID, c *call.Call, proceed func() call.Progress) call.Progress {
	for m.prepare(id, c); ; {
		if progress := proceed(); progress == call.Waiting {
			m.await()
		} else if progress != call.Paused {
			return progress
		}
	}
}

// A scriptRun is a script.Host without limits.
type scriptRun func(*command.Command) []byte

func (r scriptRun) Call(cmd *command.Command) []byte { return r(cmd) }
func (scriptRun) Step(int)                           {}
func (scriptRun) Charge(int64)                       {}
func (scriptRun) Compute(_ int, work func())         { work() }
func (scriptRun) Detach()                            {}

// interpret is a coordinator.Interpreter.
func (m *machine) interpret(cmd *command.Command, seed uint64, run func(*command.Command) []byte) (reply []byte, _ error) {
	program, _ := m.Scripts().Compile(script.NewSource(cmd.Args[1]), settings.Level)
	request := script.Request{Seed: seed}
	request.Keys, request.Args = cmd.ScriptInput()
	if refusal := program.Run(scriptRun(run), &request, func(whole []byte) { reply = bytes.Clone(whole) }); refusal != "" {
		return nil, refusal
	}
	return reply, nil
}

// move replaces a partition with a copy that has been through a snapshot's stream.
func (m *machine) move(id clustermap.PartitionID) {
	var stream bytes.Buffer
	snapshot := m.Snapshot(id)
	defer snapshot.Close()
	m.core.Unlock()
	must(snapshot.WriteTo(&stream))
	staged := must(m.Stage(id, &stream))
	m.core.Lock()
	staged.Install(func() {})
}
