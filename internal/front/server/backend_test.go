package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const (
	testPartitions = 128
	// ownPartitions, counted from 0, are led by the node under test, and the rest by node 2.
	ownPartitions = 100
	pieceElements = 1000
)

// fakeBackend is a store of strings that answers in batches, from its own goroutine.
type fakeBackend struct {
	layout      atomic.Pointer[clustermap.Map]
	arrived     chan struct{}
	openStreams atomic.Int64
	pieces      atomic.Int64
	full        [testPartitions]atomic.Bool
	// behind also shares every key.
	behind atomic.Bool
	// beforeBatch, if set, stands for the time that a commit takes.
	beforeBatch func()
	// onVerdict, if set, is told of the verdict on each pop, all of which then take locks.
	onVerdict func(delivered bool)

	core     sync.Mutex
	queue    []*call.Request
	held     map[clustermap.PartitionID]bool
	outcomes map[clustermap.PartitionID]call.Outcome
	values   map[string]string
	changes  map[string]int64
	call     command.Call
	// refusesNext has one request refused, with those that follow it.
	refusesNext bool
	// endsExpired has held requests refused once they have expired, as in an outage.
	endsExpired bool
}

func newFakeBackend() *fakeBackend {
	layout := &clustermap.Map{Cluster: 7, Version: 1, Nodes: []*clustermap.Node{
		{ID: 1, Changed: 1, ClientAddr: "127.0.0.1:1"}, {ID: 2, Changed: 1, ClientAddr: "127.0.0.1:2"},
	}}
	for id := range clustermap.PartitionID(testPartitions) {
		members := []clustermap.Member{{Node: 1}, {Node: 2}}
		if id >= ownPartitions {
			slices.Reverse(members)
		}
		layout.Partitions = append(layout.Partitions, &clustermap.Partition{ID: id, Changed: 1, Leader: members[0], InSync: members})
	}
	b := &fakeBackend{
		arrived:  make(chan struct{}, 1),
		held:     map[clustermap.PartitionID]bool{},
		outcomes: map[clustermap.PartitionID]call.Outcome{},
		values:   map[string]string{},
		changes:  map[string]int64{},
	}
	b.layout.Store(layout)
	return b
}

func partitionOf(key string) clustermap.PartitionID {
	return clustermap.SlotOf(key).Partition(testPartitions)
}

func (b *fakeBackend) Map() *clustermap.Map { return b.layout.Load() }
func (b *fakeBackend) Time() int64          { return 1_799_145_600_000 }

func (b *fakeBackend) IsFull(p clustermap.PartitionID) bool { return b.full[p].Load() }

func (b *fakeBackend) Conclude(verdict twophase.Step, _ func(twophase.Outcome)) {
	if b.onVerdict != nil {
		b.onVerdict(verdict.Commit)
	}
}

func (b *fakeBackend) IsShared(clustermap.PartitionID) bool { return b.behind.Load() }
func (b *fakeBackend) IsBehind() bool                       { return b.behind.Load() }

func (*fakeBackend) NewSpeculator() func([]*call.Request) { return func([]*call.Request) {} }

func (b *fakeBackend) Self() clustermap.NodeID { return 1 }
func (b *fakeBackend) Figures() Figures        { return Figures{Keys: 3, Extra: []Figure{{"primaries", 100}}} }

func (b *fakeBackend) Post(f func()) { go b.OnCore(f) }

func (b *fakeBackend) OnCore(f func()) {
	b.core.Lock()
	defer b.core.Unlock()
	f()
}

func (b *fakeBackend) Submit(requests []*call.Request) {
	b.change(func() { b.queue = append(b.queue, requests...) })
}

// change runs f on the core, and has the queue looked at again.
func (b *fakeBackend) change(f func()) {
	b.OnCore(f)
	select {
	case b.arrived <- struct{}{}:
	default:
	}
}

// lead makes the node under test the leader of a key's partition, or node 2 if own is false.
func (b *fakeBackend) lead(key string, own bool) {
	layout := *b.Map()
	partition := *layout.Partitions[partitionOf(key)]
	partition.Leader = clustermap.Member{Node: 2}
	if own {
		partition.Leader.Node = 1
	}
	layout.Partitions = slices.Clone(layout.Partitions)
	layout.Partitions[partition.ID] = &partition
	b.layout.Store(&layout)
}

// hold keeps requests to a key's partition waiting until release is called.
func (b *fakeBackend) hold(key string) (release func()) {
	b.change(func() { b.held[partitionOf(key)] = true })
	return func() { b.change(func() { delete(b.held, partitionOf(key)) }) }
}

// endWith makes requests to a key's partition end with the given outcome.
func (b *fakeBackend) endWith(key string, outcome call.Outcome) {
	b.change(func() { b.outcomes[partitionOf(key)] = outcome })
}

func (b *fakeBackend) waiting() (count int) {
	b.OnCore(func() { count = len(b.queue) })
	return count
}

func (b *fakeBackend) run(ctx context.Context) {
	var finished []*call.Request
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.arrived:
		}
		if b.beforeBatch != nil {
			b.beforeBatch()
		}
		b.OnCore(func() {
			b.queue = slices.DeleteFunc(b.queue, func(request *call.Request) bool {
				if b.held[request.Partition] && !b.refusesHeld(request) {
					return false
				}
				b.serve(request)
				finished = append(finished, request)
				return true
			})
		})
		calls.Finish(finished)
		finished = finished[:0]
	}
}

func (b *fakeBackend) refusesHeld(request *call.Request) bool {
	b.refusesNext = b.refusesNext || b.endsExpired && request.HasExpired()
	return b.endsExpired && (b.refusesNext || request.IsOutOfTurn())
}

func (b *fakeBackend) serve(request *call.Request) {
	if request.Abandoned.Load() {
		request.Outcome = call.Unavailable
		return
	}
	if b.refusesNext {
		b.refusesNext, request.Outcome = false, call.Unavailable
		request.NoteRefusal()
		return
	}
	if request.IsOutOfTurn() {
		request.Outcome = call.OutOfTurn
		return
	}
	if outcome, forced := b.outcomes[request.Partition]; forced {
		request.Outcome, request.MovedTo = outcome, 2
		return
	}
	request.Outcome = call.Done
	if request.PopOwner != nil {
		if request.PopOwner.HasLocked = b.onVerdict != nil; request.TrialName != nil {
			request.PopName = request.TrialName
		}
	}
	reply := &request.Reply
	if err := b.call.Decode(request.Payload); err != nil || b.call.Writes != request.Write {
		panic(fmt.Sprintf("bad request %+v: %v", request, err))
	}
	for _, watch := range b.call.Watches {
		if int64(watch.Token) != b.changes[string(watch.Key)] {
			reply.Body = resp.AppendNullArray(reply.Body)
			return
		}
	}
	if b.call.IsBlock {
		reply.Body = resp.AppendArray(reply.Body, len(b.call.Commands))
	}
	for _, c := range b.call.Commands {
		if c.Spec.Is(command.PerPartition) {
			reply.Body = b.runOnPartition(reply.Body, c, request.Partition)
		} else {
			b.runOnKey(reply, c)
		}
	}
}

func (b *fakeBackend) runOnKey(reply *call.Reply, c command.Command) {
	switch c.Spec.Name {
	case "set":
		b.values[string(c.Key)] = string(c.Args[2])
		b.changes[string(c.Key)]++
		reply.Body = resp.AppendOK(reply.Body)
	case "get", "getex":
		if value, found := b.values[string(c.Key)]; found {
			reply.Body = resp.AppendBulk(reply.Body, value)
		} else {
			reply.Body = resp.AppendNull(reply.Body)
		}
	case "watchtoken":
		reply.Body = resp.AppendArray(reply.Body, len(c.Args)-1)
		for _, key := range c.Args[1:] {
			reply.Body = resp.AppendInt(reply.Body, b.changes[string(key)])
		}
	case "lrange": // LRANGE key pieces fail-after
		stream := &countingStream{backend: b}
		stream.pieces, _ = strconv.Atoi(string(c.Args[2]))
		stream.failAfter, _ = strconv.Atoi(string(c.Args[3]))
		b.openStreams.Add(1)
		reply.Body, reply.More = resp.AppendArray(reply.Body, stream.pieces*pieceElements), stream
	default:
		reply.Body = resp.AppendDouble(reply.Body, 25)
	}
}

func (b *fakeBackend) runOnPartition(reply []byte, c command.Command, partition clustermap.PartitionID) []byte {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(b.values)), func(key string) bool { return partitionOf(key) != partition })
	switch c.Spec.Name {
	case "dbsize":
		return resp.AppendInt(reply, int64(len(keys)))
	case "randomkey":
		if len(keys) == 0 {
			return resp.AppendNull(reply)
		}
		return resp.AppendBulk(reply, keys[0])
	case "scan":
		from, _ := strconv.Atoi(string(c.Args[1]))
		to, next := from+2, from+2
		if to >= len(keys) {
			to, next = len(keys), 0
		}
		reply = resp.AppendBulk(resp.AppendArray(reply, 2), strconv.Itoa(next))
		return resp.AppendBulks(resp.AppendArray(reply, to-from), keys[from:to]...)
	default:
		for _, key := range keys {
			delete(b.values, key)
		}
		return resp.AppendOK(reply)
	}
}

// countingStream yields streamElement(0), streamElement(1) and so on.
type countingStream struct {
	backend                 *fakeBackend
	pieces, failAfter, done int
}

func streamElement(i int) string { return strconv.Itoa(i) + strings.Repeat(".", 50) }

func (*countingStream) Load(done func()) { done() }

func (s *countingStream) Next(dst []byte) ([]byte, bool, error) {
	if s.done == s.failAfter {
		return dst, false, errors.New("the stream fell too far behind")
	}
	for i := range pieceElements {
		dst = resp.AppendBulk(dst, streamElement(s.done*pieceElements+i))
	}
	s.done++
	s.backend.pieces.Add(1)
	return dst, s.done < s.pieces, nil
}

func (s *countingStream) Close() { s.backend.openStreams.Add(-1) }
