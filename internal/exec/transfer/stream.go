package transfer

import (
	"encoding/binary"
	"io"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A partition is exported as a snapshot stream. In place of the request-ID table's
// own pages it has the remembered requests one by one, which can be dealt out to
// other partitions:
//
//	| 'r' | group number (8) |  ->  | record | record | ... |
//	| 'z' |                     ->  | from | to | from | to | ...    the forgotten dates, as varints
//
// Release 0.1 has one number after 'z': the date before which all are forgotten.
const (
	keyRequests  = 'r'
	keyForgotten = 'z'
	groupBytes   = 32 << 10
)

// Export writes a snapshot as a backup holds it. It drops the snapshot's locks and commit records.
func Export(destination io.Writer, source *snapshot.Snapshot) error {
	source.State.Blocks = nil
	stream := snapshot.NewWriter(destination)
	walk := source.WalkState
	if source.State.Settings.Level < clustermap.Level7 { // older tools take an outbox for damage
		walk = source.WalkKeys
	}
	if err := walk(stream); err != nil {
		return err
	}
	var group []byte
	var groups uint64
	endGroup := func() error {
		groups++
		err := stream.RequestIDs(binary.BigEndian.AppendUint64([]byte{keyRequests}, groups), group)
		group = group[:0]
		return err
	}
	forgotten, err := source.ExportRequestIDs(func(record idtable.Record) error {
		if record.Private {
			record.Reply = idtable.DroppedReply // its data may have been deleted since
		}
		if group = idtable.AppendRecord(group, record); len(group) < groupBytes {
			return nil
		}
		return endGroup()
	})
	if err == nil {
		err = endGroup()
	}
	if err == nil {
		err = stream.RequestIDs([]byte{keyForgotten}, appendSpans(nil, forgotten))
	}
	if err != nil {
		return err
	}
	return stream.Close()
}

func appendSpans(dst []byte, spans []idtable.Span) []byte {
	for _, dates := range spans {
		dst = wire.AppendUint(dst, uint64(dates.From), uint64(dates.To))
	}
	return dst
}

// Visitor receives an exported partition. Its methods are as those of values.Visitor.
type Visitor interface {
	Begin(partition values.PartitionInfo) error
	Key(key values.KeyInfo) error
	Element(element values.Element) error
	Outbox(piece []byte) error
	Request(record idtable.Record) error
	Forgotten(dates idtable.Span) error
}

// ReadExport passes on what Export wrote, and reads nothing beyond its end. The
// content is whole only if the result is nil.
func ReadExport(source io.Reader, visitor Visitor) error {
	return snapshot.Read(source, requestReader{visitor})
}

type requestReader struct{ Visitor }

func (r requestReader) RequestIDs(key, value []byte) error {
	if len(key) > 0 && key[0] == keyRequests {
		return eachRecord(value, r.Request)
	}
	if string(key) != string(rune(keyForgotten)) {
		return wire.ErrMalformed
	}
	if _, width := binary.Uvarint(value); width > 0 && width == len(value) {
		value = append(wire.AppendUint(nil, 0), value...)
	}
	for in := wire.NewReader(value); in.Len() > 0; {
		dates := idtable.Span{From: int64(in.Uint()), To: int64(in.Uint())}
		if in.Err() != nil {
			return in.Err()
		}
		if err := r.Forgotten(dates); err != nil {
			return err
		}
	}
	return nil
}
