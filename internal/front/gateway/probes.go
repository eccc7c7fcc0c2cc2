package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A connection that never pauses gets out of a chain of refusals only by a drain, which refuses its commands to every partition.
// That is of no use while the partition that began the chain is still down. None of the refused commands can show when it is back, so a probe does.

// probeMemory is how long a partition counts as up once it has answered a probe. It outlasts the wait for a drain.
const probeMemory = time.Second

// probes has when each partition has last answered one, or the zero time while one is under way.
type probes struct {
	mutex  sync.Mutex
	latest map[clustermap.PartitionID]time.Time
}

// IsDown implements calls.Forwarder.
func (h *handler) IsDown(partition clustermap.PartitionID) bool {
	return h.client != nil && h.gateway.probes.isDown(h.client, partition)
}

func (p *probes) isDown(client *driver.Client, partition clustermap.PartitionID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if answeredAt, isKnown := p.latest[partition]; isKnown && (answeredAt.IsZero() || time.Since(answeredAt) < probeMemory) {
		return answeredAt.IsZero()
	}
	if p.latest == nil {
		p.latest = map[clustermap.PartitionID]time.Time{}
	}
	p.latest[partition] = time.Time{}
	go func() {
		slot, _ := partition.Slots(client.PartitionCount())
		_, err := client.Do(context.Background(), "EXISTS", slot.Tag()+"probe")
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.latest[partition] = time.Now(); errors.Is(err, driver.ErrUnavailable) {
			delete(p.latest, partition) // so that the next asks again
		}
	}()
	return true
}
