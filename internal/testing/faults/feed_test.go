package faults

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const fedCounters = 8

// A feedWatch reads a feed of every key, as it grows. No record may be missing, and no key's version may fall.
// Each of its own turns raises a counter and sets a timer, which must leave one record of the count and one of the expiry.
type feedWatch struct {
	*rig
	stopWriting, stopReading func()
	// turns belongs to the writer until that has stopped.
	turns int

	mutex    sync.Mutex
	records  int
	versions map[string]uint64
	counts   map[string]int
	expired  map[string]bool
}

func (r *rig) watchFeed() *feedWatch {
	w := &feedWatch{rig: r, versions: map[string]uint64{}, counts: map[string]int{}, expired: map[string]bool{}}
	r.MustRun("feed", "create", "all", "--match", "*")
	w.stopReading, w.stopWriting = w.run(w.read), w.run(w.write)
	return w
}

func (w *feedWatch) run(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	w.t.Cleanup(stop)
	return stop
}

// write ends only between turns, unless the test has ended.
func (w *feedWatch) write(ctx context.Context) {
	for ; ctx.Err() == nil; w.turns++ {
		once := w.client.Once(client.NewRequestID(time.Now(), fmt.Sprint("fed", w.turns)))
		count := client.Command{"STRICT", "INCR", fmt.Sprint("fed:", w.turns%fedCounters)}
		timer := client.Command{"STRICT", "SET", fmt.Sprint("timer:", w.turns), 1, "PX", 300}
		for taken := false; !taken && w.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, err := once.Multi(w.t.Context(), count, timer)
			taken = err == nil
		}
	}
}

func (w *feedWatch) read(ctx context.Context) {
	for cursor := "0"; ctx.Err() == nil && !w.t.Failed(); time.Sleep(20 * time.Millisecond) {
		reply, err := w.client.Do(ctx, "XREAD", "COUNT", 1000, "BLOCK", 500, "STREAMS", feed.StreamKey("all", 0), cursor)
		if err != nil {
			continue
		}
		streams, _ := resp.ParseValue(reply)
		for _, stream := range streams.Elements {
			for _, entry := range stream.Elements[1].Elements {
				cursor = entry.Elements[0].Text()
				if !w.take(cursor, entry.Elements[1]) {
					w.t.Errorf("the feed's record %d is %.500s", w.records, entry)
					return
				}
			}
		}
	}
}

// take reports whether a record is sound.
func (w *feedWatch) take(id string, record resp.Value) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key, op := record.Field("key").Text(), record.Field("op").Text()
	version, _ := strconv.ParseUint(record.Field("version").Text(), 10, 64)
	w.records++
	isSound := strings.HasSuffix(id, fmt.Sprint("-", w.records)) && op != "gap" && version >= w.versions[key]
	w.versions[key] = version
	switch {
	case strings.HasPrefix(key, "fed:"):
		w.counts[key]++
		isSound = isSound && record.Field("reply").Text() == strconv.Itoa(w.counts[key])
	case strings.HasPrefix(key, "timer:") && op == "expired":
		isSound, w.expired[key] = isSound && !w.expired[key], true
	}
	return isSound
}

func (w *feedWatch) finish() {
	w.stopWriting()
	testcluster.Eventually(w.t, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		counted := 0
		for _, count := range w.counts {
			counted += count
		}
		if !w.t.Failed() && (counted != w.turns || len(w.expired) != w.turns) {
			return fmt.Errorf("the feed has %d counts and %d expiries of %d turns", counted, len(w.expired), w.turns)
		}
		return nil
	})
	w.stopReading()
	w.t.Logf("the feed has %d records, with %d turns", w.records, w.turns)
}
