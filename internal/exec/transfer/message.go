package transfer

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Purpose opens a link from a backup or restore command to a node. It carries any
// number of exchanges, one at a time:
//
//	command  a frame: | format 1 | verb | partition | map | batch: string ... |
//	         from VerbBase on: | format 1 | verb | partition | map | reader | hold | position ... |
//	node     a frame: | outcome | keys | reason: string | position ... |
//	node     after VerbExport, VerbBase or VerbEntries, if it is Done, the stream
const Purpose = "transfer"

const messageFormat = 1

// Verb is what a node is asked to do.
type Verb uint8

const (
	// VerbCount asks for the number of keys.
	VerbCount Verb = iota + 1
	// VerbExport asks for the partition, with every write acknowledged so far.
	VerbExport
	// VerbFill asks for batches to be committed, in order.
	VerbFill

	// The rest need clustermap.Level4.

	// VerbBase is VerbExport for a snapshot stream, on which entries can be replayed. The log keeps those for Reader.
	VerbBase
	// VerbEntries asks for the committed entries after each position. Backups send none, but keep them for Reader too.
	VerbEntries
	// VerbEnds asks where all the logs end that the node leads, and holds them there for Hold at most.
	VerbEnds
	// VerbRelease follows VerbEnds. It ends the hold, and asks for the ends that have stayed and whose primary is confirmed.
	VerbRelease
)

// LongestHold bounds how long one request keeps a node's writes waiting.
const LongestHold = 320 * time.Millisecond

// Request opens an exchange.
type Request struct {
	Verb      Verb
	Partition clustermap.PartitionID
	// Map is the oldest version of the map by which a node may answer.
	Map clustermap.Version
	// Batches are the payloads for VerbFill.
	Batches [][]byte
	// Reader is a random name for the command, under which logs are kept.
	Reader uint64
	// Hold is for VerbEnds, and After for VerbEntries.
	Hold  time.Duration
	After []clustermap.LogPosition
}

// Encode returns the request's frame.
func (r Request) Encode() []byte {
	frame := wire.AppendUint(nil, messageFormat, uint64(r.Verb), uint64(r.Partition), uint64(r.Map))
	if r.Verb >= VerbBase {
		return appendPositions(wire.AppendUint(frame, r.Reader, uint64(r.Hold)), r.After)
	}
	for _, batch := range r.Batches {
		frame = wire.AppendBytes(frame, batch)
	}
	return frame
}

// DecodeRequest returns a request that points into frame.
func DecodeRequest(frame []byte) (Request, error) {
	in := wire.NewReader(frame)
	if format := in.Uint(); format != messageFormat {
		return Request{}, fmt.Errorf("the command speaks transfer format %d, and this node %d", format, messageFormat)
	}
	r := Request{Verb: Verb(in.Uint()), Partition: clustermap.PartitionID(in.Uint()), Map: clustermap.Version(in.Uint())}
	if r.Verb >= VerbBase {
		r.Reader, r.Hold = in.Uint(), time.Duration(in.Uint())
		r.After = readPositions(&in)
	}
	for in.Len() > 0 {
		batch := in.Bytes()
		if r.Batches = append(r.Batches, batch); call.KindOf(batch) != call.Restore || IsProbe(batch) {
			in.Fail()
		}
	}
	if r.Verb < VerbCount || r.Verb > VerbRelease || (r.Verb == VerbFill) != (len(r.Batches) > 0) {
		in.Fail()
	}
	return r, in.Err()
}

// Outcome says how an exchange ended.
type Outcome uint8

const (
	// Done means that it worked.
	Done Outcome = iota + 1
	// Again means that this node is not a working primary now. Any request may be repeated.
	Again
	// Refused means that asking again will not help.
	Refused
	// Busy means that the node's memory for exports is in use. That is no failure.
	Busy
)

// Reply answers a Request.
type Reply struct {
	Outcome Outcome
	Keys    int64
	Reason  string
	// Ends answers VerbEnds and VerbRelease.
	Ends []clustermap.LogPosition
}

// Encode returns the reply's frame.
func (r Reply) Encode() []byte {
	return appendPositions(wire.AppendBytes(wire.AppendUint(nil, uint64(r.Outcome), uint64(r.Keys)), r.Reason), r.Ends)
}

// DecodeReply reads a reply's frame.
func DecodeReply(frame []byte) (Reply, error) {
	in := wire.NewReader(frame)
	r := Reply{Outcome(in.Uint()), int64(in.Uint()), string(in.Bytes()), readPositions(&in)}
	return r, in.Err()
}
