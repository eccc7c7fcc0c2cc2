package node

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// sampleEvery is prime, so that it does not fall in step with clients' batches.
	sampleEvery    = 61
	maxSampledKeys = 1024
	// hotSamples in one usageInterval are about 250 requests a second.
	hotSamples = 8
	// reportedKeys and reportedKeyBytes bound what status shows of each node.
	reportedKeys     = 5
	reportedKeyBytes = 200
)

// hotKeys estimates the busiest keys from a sample of requests. It belongs to the core.
type hotKeys struct {
	skipped int
	call    command.Call
	samples map[string]int64
}

// observe now and then returns the call, if its key is hot. That is valid until the next.
func (h *hotKeys) observe(payload []byte) (hot *command.Call) {
	if h.skipped++; h.skipped < sampleEvery {
		return nil
	}
	h.skipped = 0
	if h.call.Decode(payload) != nil || len(h.call.Commands) == 0 || h.call.Commands[0].Key == nil {
		return nil
	}
	if h.samples == nil {
		h.samples = map[string]int64{}
	}
	key := shortKey(h.call.Commands[0].Key)
	if len(h.samples) == maxSampledKeys && h.samples[string(key)] == 0 {
		return nil
	}
	if h.samples[string(key)]++; h.samples[string(key)]%hotSamples != 0 {
		return nil
	}
	return &h.call
}

// take returns the busiest keys' rates over the period since the last call.
func (h *hotKeys) take(period time.Duration) (keys []control.KeyUsage) {
	for key, samples := range h.samples {
		if samples > 1 { // one sample may be any key's luck
			keys = append(keys, control.KeyUsage{Key: []byte(key), Amount: int64(float64(samples*sampleEvery) / period.Seconds())})
		}
	}
	clear(h.samples)
	slices.SortFunc(keys, func(a, b control.KeyUsage) int { return cmp.Compare(b.Amount, a.Amount) })
	return keys[:min(len(keys), reportedKeys)]
}

func shortKey(key []byte) []byte { return key[:min(len(key), reportedKeyBytes)] }
