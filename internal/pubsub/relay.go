package pubsub

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/duplex"
	"lanternfall.example/tallow/internal/proto/resp"
)

// retryPause is the wait after a request has failed, and redialPause that before subscriptions are made again.
const retryPause, redialPause = 20 * time.Millisecond, 100 * time.Millisecond

const errNoHub command.Error = "CLUSTERDOWN no node that serves the channel could be reached; nothing was done"

// A Cluster is how a relay finds hubs, each of which it knows by its node's address for clients.
type Cluster interface {
	// Owner returns the best guess at a slot's primary, or "". It must not block.
	Owner(slot clustermap.Slot) string
	// Replicas is like Owner, but gives all that have the slot.
	Replicas(slot clustermap.Slot) []string
	// Locate may wait until Owner has a better guess for the slot of a name.
	Locate(ctx context.Context, name string)
	// Dial connects to a hub. A command.Error says that the cluster refuses.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// A Relay stands for the subscribers and publishers of one process. It is safe for concurrent use.
type Relay struct {
	life    context.Context
	cluster Cluster

	// mu is taken by the callbacks of links, which are never called within Send.
	mu      sync.Mutex
	uplinks map[string]*uplink
	groups  map[groupID]*group
	// incomplete has the groups that have lost a hub, and isRepairing says that a goroutine sees to them.
	incomplete  map[*group]bool
	isRepairing bool
	outboxes    map[clustermap.Slot]*outbox
	unsentBytes int
	lastID      command.MessageID
	delivered   duplicateFilter
	order       orderFilter
}

// An uplink is a relay's end of its connection to a hub.
type uplink struct {
	*duplex.Link
	address string
	groups  map[*group]bool // those that are subscribed here
}

// NewRelay returns a relay that connects when it is used, until life ends.
func NewRelay(life context.Context, cluster Cluster) *Relay {
	return &Relay{
		life: life, cluster: cluster, lastID: command.MessageID{Source: rand.Uint64()}, uplinks: map[string]*uplink{},
		groups: map[groupID]*group{}, incomplete: map[*group]bool{}, outboxes: map[clustermap.Slot]*outbox{},
	}
}

// Life returns the context with which the relay ends.
func (r *Relay) Life() context.Context { return r.life }

// uplinkTo needs the mutex.
func (r *Relay) uplinkTo(address string) *uplink {
	if l := r.uplinks[address]; l != nil && l.Life().Err() == nil {
		return l
	}
	l := &uplink{address: address, groups: map[*group]bool{}}
	dial := func(ctx context.Context) (net.Conn, error) {
		if address == "" {
			return nil, errors.New("there are no routes yet")
		}
		return r.cluster.Dial(ctx, address)
	}
	isSubscribed := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(l.groups) > 0
	}
	l.Link = duplex.Open(r.life, duplex.Options{
		Address: address, Dial: dial, Patience: patience, AwaitsPushes: isSubscribed,
		Push: func(frame []byte) { r.receive(l, frame) },
	})
	r.uplinks[address] = l
	context.AfterFunc(l.Life(), func() { r.lose(l) })
	return l
}

func request(name string, topic Topic, argument []byte, more ...[]byte) []byte {
	const framingBytes = 64 + stampBytes
	wire := resp.AppendCommandHeader(make([]byte, 0, framingBytes+len(topic.Name)+len(argument)), 4+len(more))
	wire = resp.AppendArgument(resp.AppendArgument(resp.AppendArgument(wire, name), string(topic.Kind)), topic.Name)
	wire = resp.AppendArgument(wire, argument)
	for _, next := range more {
		wire = resp.AppendArgument(wire, next)
	}
	return wire
}

// valueOf decodes the outcome of a request.
func valueOf(reply []byte, err error) (resp.Value, error) {
	if err != nil {
		return resp.Value{}, err
	}
	value, err := resp.ParseValue(reply)
	if value.Kind == resp.Error {
		return value, command.Error(value.Bytes)
	}
	return value, err
}

// lastingRefusal returns the refusal in an error, if another attempt would meet it too.
func lastingRefusal(err error) error {
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal && !refusal.Refusal().InvitesRetry() {
		return refusal
	}
	return nil
}

// A question is a request that may be repeated.
type question struct {
	hub  string
	wire []byte
}

// ask sends some questions at once, and returns their answers.
func (r *Relay) ask(ctx context.Context, questions ...question) ([]resp.Value, error) {
	answers, outcomes := make([]resp.Value, len(questions)), make(chan error, len(questions))
	r.mu.Lock()
	for i, q := range questions {
		r.uplinkTo(q.hub).Send(q.wire, func(reply []byte, err error) {
			answers[i], err = valueOf(bytes.Clone(reply), err)
			outcomes <- err
		})
	}
	r.mu.Unlock()
	for range questions {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case err := <-outcomes:
			if err != nil {
				return nil, err
			}
		}
	}
	return answers, nil
}

// persist repeats an attempt for long enough to outlast a silent hub, and has the slots of some topics located in between.
func (r *Relay) persist(ctx context.Context, topics []Topic, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience, errNoHub)
	defer cancel()
	for round := 0; ctx.Err() == nil && r.life.Err() == nil; round++ {
		if err := attempt(ctx); err == nil || lastingRefusal(err) != nil {
			return lastingRefusal(err)
		}
		r.cluster.Locate(ctx, topics[round%len(topics)].Name)
		time.Sleep(time.Duration(min(round, 1)) * retryPause)
	}
	return cmp.Or(context.Cause(r.life), context.Cause(ctx))
}

// Counts returns the number of subscribers that each topic has in the cluster.
func (r *Relay) Counts(ctx context.Context, topics []Topic) (counts []int64, err error) {
	err = r.persist(ctx, topics, func(ctx context.Context) error {
		var questions []question
		for _, topic := range topics {
			questions = append(questions, question{r.cluster.Owner(topic.slot()), request(askCount, topic, nil)})
		}
		answers, err := r.ask(ctx, questions...)
		for _, answer := range answers {
			counts = append(counts, answer.Int)
		}
		return err
	})
	return counts, err
}

// Names returns the topics of a kind that have subscribers in the cluster, and match a pattern. It asks every node.
func (r *Relay) Names(ctx context.Context, kind Kind, pattern string) (names []string, err error) {
	everywhere := Topic{Kind: Pattern}
	err = r.persist(ctx, []Topic{everywhere}, func(ctx context.Context) error {
		hubs, err := r.ask(ctx, question{r.cluster.Owner(everywhere.slot()), request(askHubs, everywhere, nil)})
		if err != nil {
			return err
		}
		var questions []question
		for _, hub := range texts(hubs[0].Elements) {
			questions = append(questions, question{hub, request(askNames, Topic{kind, pattern}, nil)})
		}
		answers, err := r.ask(ctx, questions...)
		for _, answer := range answers {
			names = append(names, texts(answer.Elements)...)
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

func texts(values []resp.Value) (all []string) {
	for _, value := range values {
		all = append(all, value.Text())
	}
	return all
}
