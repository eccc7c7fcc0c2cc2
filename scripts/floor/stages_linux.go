package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The stages of a message, in order. The middle three are as in package stages.
const (
	request = iota // until the primary has read it
	link
	disk
	backup
	reply // until the client has read the answer
	stageCount
)

var stageNames = [stageCount]string{"request", "link", "disk", "backup", "reply"}

// A trace says how long after a message was due each of its stages ended.
type trace struct {
	due   time.Time
	ended [stageCount]time.Duration
}

func (t *trace) end(stage int) { t.ended[stage] = time.Since(t.due) }

// report prints the mean stages of the middle fifth of the messages and of the slowest 1%, and then the whole waits in ms.
func report(traces []trace) {
	slices.SortFunc(traces, func(a, b trace) int { return cmp.Compare(a.ended[reply], b.ended[reply]) })
	rank := func(share float64) int { return int(share * float64(len(traces)-1)) }
	typical, slowest := traces[rank(0.4):rank(0.6)+1], traces[rank(0.99):]
	fmt.Print("stages in µs, typical/slowest 1%:")
	for stage, name := range stageNames {
		fmt.Printf(" %s %d/%d", name, meanOf(stage, typical).Microseconds(), meanOf(stage, slowest).Microseconds())
	}
	at := func(share float64) float64 { return traces[rank(share)].ended[reply].Seconds() * 1000 }
	fmt.Printf("\nbare replicated echo: p50 %.2f p99 %.2f p99.9 %.2f max %.2f\n", at(0.5), at(0.99), at(0.999), at(1))
}

func meanOf(stage int, traces []trace) time.Duration {
	var sum time.Duration
	for _, t := range traces {
		if sum += t.ended[stage]; stage > 0 {
			sum -= t.ended[stage-1]
		}
	}
	return sum / time.Duration(len(traces))
}
