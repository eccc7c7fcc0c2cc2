package main

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// An audience has a listener for each key of a case: a worker that hands each job back, or a subscriber. Most families need none.
type audience struct {
	workers  errgroup.Group
	stopping atomic.Bool
	received atomic.Int64
}

// listen starts an audience. Its subscribers end with ctx.
func listen(ctx context.Context, r route, timed timedCase) (*audience, error) {
	a := new(audience)
	for key := range timed.data.keys {
		switch timed.family {
		case blockingPops:
			handBack := timed.data.expand(strings.Fields("BLMOVE $key $key:done LEFT RIGHT 0.1"), key, 0)
			a.workers.Go(func() (err error) {
				for err == nil && !a.stopping.Load() {
					err = r.send(ctx, [][]any{handBack})
				}
				return err
			})
		case pubSub:
			receive, err := r.subscribe(ctx, timed.data.expandWord("$key", key, 0))
			if err != nil {
				return nil, err
			}
			go func() {
				for receive() == nil {
					a.received.Add(1)
				}
			}()
		}
	}
	return a, nil
}

func (a *audience) awaitMessages(ctx context.Context, count int64) error {
	for ; a.received.Load() < count; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return fmt.Errorf("only %d of %d messages arrived", a.received.Load(), count)
		}
	}
	return nil
}

func (a *audience) stop() error {
	a.stopping.Store(true)
	return a.workers.Wait()
}
