// Package survey defines how nodes are asked what they have been doing, for SLOWLOG, a gateway's INFO and `tallow top`.
//
// For the slow log, a node that is silent for a second is named in a first entry, "(left out: n2, which did not answer)". SLOWLOG
// LEN counts that entry, and RESET replies with an error that names the node. A blocking command that was sent through a gateway
// names the gateway as its client.
package survey

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Purpose is that of a peer connection which carries one Question and its Report, as a frame of CBOR each.
const Purpose = "survey"

// Patience is how long a node has to report. It ends before a gateway gives up the request.
const Patience = time.Second

// A Question goes to every node.
type Question struct {
	// Settings are adopted where they are newer.
	Settings Settings `cbor:"1,keyasint"`
	// Reset empties the slow log.
	Reset bool `cbor:"2,keyasint,omitempty"`
	// Entries is how many of the newest in the slow log to report.
	Entries int             `cbor:"3,keyasint,omitempty"`
	Traffic bool            `cbor:"4,keyasint,omitempty"`
	Data    bool            `cbor:"5,keyasint,omitempty"`
	Events  *EventsQuestion `cbor:"16,keyasint,omitempty"`
}

// A Report is one node's answer, or the sum of several.
type Report struct {
	Settings Settings `cbor:"1,keyasint"`
	// Entries come newest first, and Logged counts those that were not asked for too.
	Entries []Entry `cbor:"2,keyasint,omitempty"`
	Logged  int     `cbor:"3,keyasint,omitempty"`
	Traffic Traffic `cbor:"4,keyasint,omitzero"`
	Data    Data    `cbor:"5,keyasint,omitzero"`
	// Silent names the nodes that were asked, and whose reports a sum lacks.
	Silent []string `cbor:"6,keyasint,omitempty"`
	// Gateways come with Traffic, and are not summed.
	Gateways []Gateway `cbor:"7,keyasint,omitempty"`
	Events   Events    `cbor:"16,keyasint,omitzero"`
}

// Data is what a node holds. It counts the keys of the partitions that it serves.
type Data struct {
	Keys       int64 `cbor:"1,keyasint"`
	UsedMemory int64 `cbor:"2,keyasint"`
	MaxMemory  int64 `cbor:"3,keyasint"`
	Nodes      int   `cbor:"4,keyasint"`
	// IDRetention is in milliseconds. It is the same at every node.
	IDRetention int64 `cbor:"5,keyasint,omitempty"`
}

// A Cluster puts a question to all nodes, and returns the Sum of the reports that come in time.
type Cluster func(context.Context, Question) (Report, error)

// Sum merges the answers to a question. Nil ones are skipped.
func Sum(question Question, reports []*Report) (sum Report) {
	for _, report := range reports {
		if report == nil {
			continue
		}
		sum.Settings.Merge(report.Settings)
		sum.Events.Add(report.Events)
		sum.Entries = append(sum.Entries, report.Entries...)
		sum.Logged += report.Logged
		sum.Traffic.Add(report.Traffic, 1)
		sum.Data.Keys += report.Data.Keys
		sum.Data.UsedMemory += report.Data.UsedMemory
		sum.Data.MaxMemory += report.Data.MaxMemory
		sum.Data.IDRetention = max(sum.Data.IDRetention, report.Data.IDRetention)
		sum.Data.Nodes += report.Data.Nodes
	}
	sum.Logged = min(sum.Logged, int(sum.Settings.MaxLen.Value))
	sum.Entries = newest(sum.Entries, min(question.Entries, sum.Logged))
	return sum
}

// CanAnswer reports whether a node is worth asking.
func CanAnswer(node *clustermap.Node) bool {
	return !node.Down && !node.Removed
}

// A Link is a peer connection.
type Link interface {
	ReadFrame() ([]byte, error)
	WriteFrame([]byte) error
	Close() error
}

// AskAll asks some nodes at once, and returns their reports in the same order, with nil for one that has failed.
func AskAll[L Link](ctx context.Context, nodes []*clustermap.Node, question Question, dial func(context.Context, *clustermap.Node) (L, error)) []*Report {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	reports := make([]*Report, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			link, err := dial(ctx, node)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = link.Close() })
			if report := new(Report); write(link, question) == nil && read(link, report) == nil {
				reports[i] = report
			}
		})
	}
	asking.Wait()
	return reports
}

// Serve is the other end of AskAll.
func Serve(link Link, answer func(Question) Report) error {
	var question Question
	if err := read(link, &question); err != nil {
		return err
	}
	return write(link, answer(question))
}

func write(link Link, message any) error {
	frame, err := cbor.Marshal(message)
	return errors.Join(err, link.WriteFrame(frame))
}

func read(link Link, message any) error {
	frame, err := link.ReadFrame()
	if err != nil {
		return err
	}
	return cbor.Unmarshal(frame, message)
}
