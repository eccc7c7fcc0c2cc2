package engine

import (
	"cmp"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// A partition's writes wait while a speculator takes a step. That is so many reads, or fewer once they have taken so long.
	stepReads, stepTime = 16, 30 * time.Microsecond
	// longestSpeculation is how long a read may run before it is left to the core.
	longestSpeculation = 64 * time.Microsecond
	// writePatience is how long a speculator waits for a write, or a run of writes. A longer one has probably paused.
	writePatience = 500 * time.Microsecond
	// speculationLife is the milliseconds for which the core may accept a speculation. It reads a key that expires within them itself.
	speculationLife = 250
)

// Share lets speculators read the key of a call, if it is a call that they take. See values.Partition.Share.
func (e *Engine) Share(id clustermap.PartitionID, c *command.Call) {
	if isSimpleRead(c) {
		e.store.Partition(id).Share(c.Commands[0].Key)
	}
}

// IsShared reports whether speculators can read some of a partition's keys. Any goroutine may call it.
func (e *Engine) IsShared(id clustermap.PartitionID) bool { return e.store.IsShared(id) }

func isSimpleRead(c *command.Call) bool {
	if c.IsBlock || c.Writes || c.RequestID != nil || c.StepHeader != nil {
		return false
	}
	cmd := &c.Commands[0]
	hasOneKey := cmd.Spec.Keys.First == 1 && cmd.KeyCount() == 1
	return cmd.Spec.Is(command.Read) && hasOneKey && !seesAnyKey(cmd)
}

// A Speculator runs simple reads of shared keys outside the core, for one goroutine. It is an engine of
// its own over a mirror of the store, so a read meets the same handler, limits and locks as on the core.
type Speculator struct {
	mirror    *values.Mirror
	execution *execution
	now       int64
	// stopped is the connection of the latest request left to the core. Speculations behind that would seldom be accepted.
	stopped uint64

	// step has the reads that are to run together, all of one partition, and calls their decodings.
	step     []*call.Request
	calls    [stepReads]call.Call
	accesses []values.Access
}

// NewSpeculator returns a speculator for the engine's store. Any goroutine may call it.
func (e *Engine) NewSpeculator() *Speculator {
	return &Speculator{mirror: e.store.NewMirror(), execution: newLoneExecution(speculationLife)}
}

func newLoneExecution(expiryMargin int64) *execution {
	x := &execution{Engine: new(Engine), expiryMargin: expiryMargin}
	x.coroutine = coroutine.New(x.runTask)
	return x
}

// Speculate gives a [call.Speculation] to as many of some requests as it can. It takes the cluster's time.
func (d *Speculator) Speculate(requests []*call.Request, now int64) {
	d.now, d.stopped = now, 0
	for _, request := range requests {
		if !d.mirror.MayEnter(request.Partition) || d.followsCore(request) {
			continue
		}
		if len(d.step) == stepReads || len(d.step) > 0 && d.step[0].Partition != request.Partition {
			d.takeStep()
		}
		if !d.addToStep(request) {
			d.takeStep() // or else it would stop the reads that are ahead of this request
			d.stopped = request.Conn
		}
	}
	d.takeStep()
}

func (d *Speculator) followsCore(request *call.Request) bool {
	return request.SeesEarlier() && request.Conn == d.stopped
}

func (d *Speculator) addToStep(request *call.Request) (added bool) {
	lacksIndex := request.AtBackup && request.Index.Ticket == 0
	if request.Write || lacksIndex || len(request.Payload) > maxTriedPayload {
		return false
	}
	c := &d.calls[len(d.step)]
	c.Reset(request.Payload)
	if c.Kind != call.Command || c.Decode() != nil || !isSimpleRead(&c.Call) || c.Commands[0].Spec.Is(command.FeedsCopies) { // the ring is the core's
		return false
	}
	request.PrefetchRoom()
	d.step = append(d.step, request)
	return true
}

func (d *Speculator) takeStep() {
	for next := 0; next < len(d.step) && d.mirror.Enter(d.step[0].Partition, writePatience); {
		next = d.runFrom(next)
	}
	clear(d.step)
	d.step = d.step[:0]
}

// runFrom runs reads in the mirror for stepTime, leaves it, and returns the index of the next.
func (d *Speculator) runFrom(first int) (next int) {
	defer d.mirror.Leave()
	defer survivePanic(d.mirror.ID(), func() { next = len(d.step) })
	if first == 0 && len(d.step) > 1 {
		d.preview()
	}
	var used time.Duration
	for next = first; next < len(d.step) && used < stepTime; next++ {
		if request := d.step[next]; !d.followsCore(request) {
			used += d.run(request, &d.calls[next])
			if !request.IsSpeculative() {
				d.stopped = request.Conn
			}
		}
	}
	return next
}

func (d *Speculator) preview() {
	d.accesses = d.accesses[:0]
	for i := range d.step {
		d.addAccess(&d.calls[i].Commands[0])
	}
	if d.mirror.Show(d.accesses[0].Key) {
		d.mirror.Preview(d.accesses)
	}
}

func (d *Speculator) addAccess(cmd *command.Command) {
	d.accesses = append(d.accesses, values.Access{Key: cmd.Key})
	describeMembers(cmd, &d.accesses[len(d.accesses)-1])
}

// try runs a read in the mirror, and reports whether that has made its whole reply.
func (d *Speculator) try(c *call.Call, reply *call.Reply, now int64, patience time.Duration) (isWhole bool, used time.Duration) {
	x := d.execution
	x.task = task{partition: d.mirror.Partition, call: c, reply: reply, entry: call.Entry{Time: now}, readSeed: rand.Uint64()}
	finished, used := x.coroutine.Try(patience)
	progress, err := x.finish(true)
	x.idle = x.idle[:0] // the speculator keeps its one execution
	return finished && err == nil && progress == call.Finished && reply.More == nil, used
}

// run runs one read, unless anything about it is unusual. Even an error is left to the core, where it may hold back other requests.
func (d *Speculator) run(request *call.Request, c *call.Call) time.Duration {
	p := d.mirror.Partition
	if c.Level > p.Settings().Level || !d.mirror.Show(c.Commands[0].Key) {
		return 0
	}
	reply, buffer := &request.Reply, request.Reply.Body
	isWhole, used := d.try(c, reply, cmp.Or(request.Index.Now, d.now), longestSpeculation)
	if isWhole && !resp.IsError(reply.Body) && len(reply.Body) <= call.MaxSpeculativeBytes {
		request.Speculation = call.Speculation{At: p.Applied(), Until: d.now + speculationLife}
		request.Ran = used
	} else {
		reply.Discard()
		reply.Body = buffer
	}
	return used
}
