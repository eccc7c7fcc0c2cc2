package transfer

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Purpose opens a link from a backup or restore command to a node. It carries any
// number of exchanges, one at a time:
//
//	command  a frame: | format 1 | verb | partition | map | batch: string ... |
//	         VerbBase to VerbArchived: | format 1 | verb | partition | map | reader | hold | position ... |
//	node     a frame: | outcome | keys | reason: string | position ... |
//	node     after VerbBase or VerbEntries, if it is Done, the stream
const Purpose = "transfer"

const messageFormat = 1

// Verb is what a node is asked to do.
type Verb uint8

const (
	// VerbCount asks for the number of keys.
	VerbCount Verb = iota + 1
	// verbExport was sent by releases before 0.3, and is refused.
	verbExport
	// VerbFill asks for batches to be committed, in order.
	VerbFill
	// VerbBase asks for a snapshot of the partition, with every write acknowledged so far.
	// Entries can be replayed on it, and the log keeps those for Reader.
	VerbBase
	// VerbEntries asks for the committed entries after each position. Backups send none, but keep them for Reader too.
	VerbEntries
	// VerbEnds asks where all the logs end that the node leads, and holds them there for Hold at most.
	// Without a Hold, the reply's Number is the highest [Source.Versions] of their partitions. Release 0.4 leaves it zero.
	VerbEnds
	// VerbRelease follows VerbEnds. It ends the hold, and asks for the ends that have stayed and whose primary is confirmed.
	VerbRelease
	// VerbArchived says that the archive named Reader holds each log up to its position, and asks for the cluster's time.
	VerbArchived
	// VerbRun asks for commands to be run, in order, as a client's are.
	VerbRun
	// VerbPlace asks for the number of the batch that the partition awaits in the present restore.
	VerbPlace
	// VerbPops asks which provisional pops lack a verdict, and at which position.
	VerbPops
	// VerbOldEntries is VerbEntries for a log that the primary has lost. Any replica sends what it knows to be committed. It needs clustermap.Level6.
	VerbOldEntries
)

// hasPayloads reports whether a request has Batches, and hasPositions whether it has Reader, Hold and After.
func (v Verb) hasPayloads() bool  { return v == VerbFill || v == VerbRun }
func (v Verb) hasPositions() bool { return v >= VerbBase && v <= VerbArchived || v == VerbOldEntries }

func (v Verb) takes(payload []byte) bool {
	if v == VerbRun {
		return call.KindOf(payload) == call.Command
	}
	return call.KindOf(payload) == call.Restore && !IsProbe(payload)
}

// LongestHold bounds how long one request keeps a node's writes waiting.
const LongestHold = 320 * time.Millisecond

// Request opens an exchange.
type Request struct {
	Verb      Verb
	Partition clustermap.PartitionID
	// Map is the oldest version of the map by which a node may answer.
	Map clustermap.Version
	// Batches are the payloads for VerbFill and VerbRun.
	Batches [][]byte
	// Reader is a random name for the command, under which logs are kept.
	Reader uint64
	// Hold is for VerbEnds, or lengthens a lease. After is for VerbEntries and VerbArchived.
	Hold  time.Duration
	After []clustermap.LogPosition
	// Archive is for VerbArchived. Without it the node forgets the archive.
	Archive *control.ArchiveReport
}

// Encode returns the request's frame.
func (r Request) Encode() []byte {
	frame := wire.AppendUint(nil, messageFormat, uint64(r.Verb), uint64(r.Partition), uint64(r.Map))
	if r.Verb.hasPositions() {
		frame = wire.AppendUint(frame, r.Reader, uint64(r.Hold))
		if r.Verb == VerbArchived {
			report, _ := cbor.Marshal(r.Archive) // this type always encodes
			frame = wire.AppendBytes(frame, report)
		}
		return appendPositions(frame, r.After)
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
	if r.Verb.hasPositions() {
		r.Reader, r.Hold = in.Uint(), time.Duration(in.Uint())
		if r.Verb == VerbArchived && cbor.Unmarshal(in.Bytes(), &r.Archive) != nil {
			in.Fail()
		}
		r.After = readPositions(&in)
	}
	for in.Len() > 0 {
		batch := in.Bytes()
		if r.Batches = append(r.Batches, batch); !r.Verb.takes(batch) {
			in.Fail()
		}
	}
	if r.Verb < VerbCount || r.Verb == verbExport || r.Verb > VerbOldEntries || r.Verb.hasPayloads() != (len(r.Batches) > 0) {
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
	// Number is the one that the verb asks for. A time is in Unix milliseconds.
	Number int64
	// Reason explains an outcome other than Done. After VerbRun is Done it has a digit for each reply: 0 for zero, or else 1.
	// After VerbPops it has a word for each pop. After VerbRelease, see [NamesPops].
	Reason string
	// Ends answers VerbEnds, VerbRelease and VerbPops.
	Ends []clustermap.LogPosition
}

// NamesPops is set in the Number of a reply to VerbRelease whose Reason names the open pops that may have been delivered by the cut's instant.
// It needs clustermap.Level6.
const NamesPops = 1

// MapShift is by how many bits the rest of that Number is shifted. From clustermap.Level7 on it is the version of the node's map.
const MapShift = 1

// NameOfPop returns the word for a pop in such a reply, or with a nil lock that for all of a partition's. Archives store these.
func NameOfPop(p clustermap.PartitionID, lock *twophase.Lock) string {
	if lock == nil {
		return fmt.Sprintf("%d/*", p)
	}
	return fmt.Sprintf("%d/%d", p, lock.Version)
}

// Truths says which of the replies to VerbRun were not zero.
func (r Reply) Truths() (truths []bool) {
	for _, digit := range r.Reason {
		truths = append(truths, digit != '0')
	}
	return truths
}

// Encode returns the reply's frame.
func (r Reply) Encode() []byte {
	return appendPositions(wire.AppendBytes(wire.AppendUint(nil, uint64(r.Outcome), uint64(r.Number)), r.Reason), r.Ends)
}

// DecodeReply reads a reply's frame.
func DecodeReply(frame []byte) (Reply, error) {
	in := wire.NewReader(frame)
	r := Reply{Outcome(in.Uint()), int64(in.Uint()), string(in.Bytes()), readPositions(&in)}
	return r, in.Err()
}
