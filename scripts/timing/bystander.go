package main

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/bench/measure"
)

type bystanderCommand struct {
	Seed     string        `arg:"" help:"A node of a running cluster."`
	Beside   string        `default:"bench:board" help:"The key whose primary is shared."`
	Gateway  string        `help:"Send through this gateway, and not straight to the node."`
	Duration time.Duration `default:"30s" help:"How long to go on."`
}

// bystanderGap is the time between two writes, which fall due whatever the store does.
const bystanderGap = 5 * time.Millisecond

func (c bystanderCommand) Run(ctx context.Context) error {
	direct, err := client.Dial(ctx, client.Options{Seeds: []string{c.Seed}, Timeout: patience})
	if err != nil {
		return err
	}
	defer direct.Close()
	write := func(key string) error {
		_, err := direct.Do(ctx, "INCR", key)
		return err
	}
	if c.Gateway != "" {
		gateway := redis.NewClient(&redis.Options{Addr: c.Gateway, ReadTimeout: patience, MaxRetries: -1, PoolSize: 256})
		defer gateway.Close()
		write = func(key string) error { return gateway.Incr(ctx, key).Err() }
	}

	var mutex sync.Mutex
	var waits measure.Histogram
	var failed int
	var answered sync.WaitGroup
	for due, end := time.Now(), time.Now().Add(c.Duration); due.Before(end) && ctx.Err() == nil; due = due.Add(bystanderGap) {
		time.Sleep(time.Until(due))
		key, found := neighbour(direct, c.Beside)
		if !found {
			continue
		}
		answered.Go(func() {
			err := write(key)
			mutex.Lock()
			defer mutex.Unlock()
			waits.Record(time.Since(due))
			if err != nil {
				failed++
			}
		})
	}
	answered.Wait()
	fmt.Printf("bystander: p50 %.1f ms, p99 %.1f ms, %d of %d failed\n",
		measure.Milliseconds(waits.Percentile(50)), measure.Milliseconds(waits.Percentile(99)), failed, waits.Count())
	return nil
}

// neighbour returns a key of another partition that has the same primary at present. The balancer may leave none.
func neighbour(c *client.Client, key string) (other string, found bool) {
	partitions := c.PartitionCount()
	primary, partition := c.Primary(key), clustermap.SlotOf(key).Partition(partitions)
	for i := range clustermap.SlotCount {
		other = "bystander:" + strconv.Itoa(i)
		if c.Primary(other) == primary && clustermap.SlotOf(other).Partition(partitions) != partition {
			return other, true
		}
	}
	return "", false
}
