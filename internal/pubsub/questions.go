package pubsub

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A question is a request that may be repeated. It goes to several hubs, so that none is waited for.
type question struct {
	hubs set
	// needed is how many must answer.
	needed int
	wire   []byte
	// take is given each answer, with the relay's mutex.
	take func(resp.Value)
}

// ask sends some questions at once, and waits for their answers.
func (r *Relay) ask(ctx context.Context, questions ...question) error {
	return r.askWith(ctx, (*uplink).ask, questions)
}

func (r *Relay) askWith(ctx context.Context, send func(*uplink, []byte, func(instant, resp.Value, error)), questions []question) error {
	outcomes, isOver := make(chan error, len(questions)), false
	defer r.locked(func() { isOver = true })
	r.mu.Lock()
	for _, q := range questions {
		missing, spare := q.needed, len(q.hubs)-q.needed
		if spare < 0 {
			outcomes <- ErrNoHub
			continue
		}
		for _, hub := range q.hubs {
			send(r.uplinkTo(hub), q.wire, func(_ instant, answer resp.Value, err error) {
				switch {
				case isOver:
				case err != nil:
					if spare--; spare == -1 {
						outcomes <- err
					}
				default:
					q.take(answer)
					if missing--; missing == 0 {
						outcomes <- nil
					}
				}
			})
		}
	}
	r.mu.Unlock()
	for range questions {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-outcomes:
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// persist repeats an attempt for long enough to outlast a silent hub, and has the slots of some topics located in between.
func (r *Relay) persist(ctx context.Context, topics []Topic, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience, ErrNoHub)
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
		hubs, err := r.findHubs(ctx, topics...)
		if err != nil {
			return err
		}
		counts = make([]int64, len(topics))
		var questions []question
		for i, topic := range topics {
			take := func(answer resp.Value) { counts[i] = max(counts[i], answer.Int) }
			questions = append(questions, question{hubs[i], (len(hubs[i]) + 1) / 2, request(askCount, topic, nil), take})
		}
		return r.ask(ctx, questions...)
	})
	return counts, err
}

// findHubs returns the hubs of each topic, by the word of the first node to answer.
func (r *Relay) findHubs(ctx context.Context, topics ...Topic) ([]set, error) {
	hubs, questions := make([]set, len(topics)), make([]question, len(topics))
	for i, topic := range topics {
		take := func(answer resp.Value) { hubs[i] = texts(answer.Elements) }
		questions[i] = question{r.guess(topic.slot()), 1, request(askHubs, topic, nil), take}
	}
	return hubs, r.ask(ctx, questions...)
}

// Names returns the topics of a kind that have subscribers in the cluster, and match a pattern.
// It needs the answers of all nodes but one, since each topic is at several.
func (r *Relay) Names(ctx context.Context, kind Kind, pattern string) (names []string, err error) {
	everywhere := Topic{Kind: Pattern}
	err = r.persist(ctx, []Topic{everywhere}, func(ctx context.Context) error {
		hubs, err := r.findHubs(ctx, everywhere)
		if err != nil {
			return err
		}
		names = nil
		take := func(answer resp.Value) { names = append(names, texts(answer.Elements)...) }
		return r.ask(ctx, question{hubs[0], max(len(hubs[0])-1, 1), request(askNames, Topic{kind, pattern}, nil), take})
	})
	slices.Sort(names)
	return slices.Compact(names), err
}
