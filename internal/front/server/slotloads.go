package server

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// The controllers give a slot edges by the requests that its clients send to any node. This file samples those.

const (
	// sampleEvery is prime, so that it does not fall in step with clients' batches.
	sampleEvery = 127
	// leastSamples keeps slots out of the report that have had a few requests by chance.
	leastSamples = 4
)

type slotLoads struct {
	mu     sync.Mutex
	bySlot map[clustermap.Slot]*slotLoad
}

// A slotLoad finds the key of most of its samples by Boyer and Moore's vote.
type slotLoad struct {
	samples, reads, exchanges int64
	lead                      int
	key                       []byte
}

// sample is told of each request with a key. It leaves out those of gateways and edges, which would not use an edge.
func (h *handler) sample(key []byte, writes bool) {
	beginsExchange := h.conn.ReceivedAt() != h.receivedAt
	h.receivedAt = h.conn.ReceivedAt()
	if h.unsampled++; h.unsampled < sampleEvery {
		return
	}
	if h.unsampled = 0; !h.conn.IsGatewayLink() {
		h.server.loads.add(key, writes, beginsExchange)
	}
}

func (l *slotLoads) add(key []byte, writes, beginsExchange bool) {
	slot := clustermap.SlotOf(key)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySlot[slot] == nil {
		l.bySlot[slot] = new(slotLoad)
	}
	load := l.bySlot[slot]
	if !writes {
		load.reads++
	}
	if beginsExchange {
		load.exchanges++
	}
	switch load.samples++; {
	case bytes.Equal(key, load.key):
		load.lead++
	case load.lead > 0:
		load.lead--
	case len(key) <= clustermap.LongestHotKey:
		load.key, load.lead = append(load.key[:0], key...), 1
	}
}

// TakeSlotLoads returns the busiest slots' rates over the period since the last call.
func (s *Server) TakeSlotLoads(period time.Duration) (loads []control.SlotUsage) {
	s.loads.mu.Lock()
	bySlot := s.loads.bySlot
	s.loads.bySlot = map[clustermap.Slot]*slotLoad{}
	s.loads.mu.Unlock()
	rate := func(samples int64) int64 { return int64(float64(samples*sampleEvery) / period.Seconds()) }
	for slot, load := range bySlot {
		if load.samples >= leastSamples {
			loads = append(loads, control.SlotUsage{Slot: slot, OpsPerSecond: rate(load.samples), Reads: rate(load.reads), Exchanges: rate(load.exchanges), Key: load.key})
		}
	}
	slices.SortFunc(loads, func(a, b control.SlotUsage) int { return cmp.Compare(b.OpsPerSecond, a.OpsPerSecond) })
	return loads[:min(len(loads), clustermap.MostHotSlots)]
}
