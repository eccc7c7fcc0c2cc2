package controller

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/host"
)

// format versions every message, Raft entry and snapshot of the controllers.
//
//	+----------+----------------+
//	| format:1 | one CBOR value |
//	+----------+----------------+
//
// Readers skip fields that they don't know, so adding one needs no new format.
// Format 2 only keeps out release 0.1, which knows nothing of feature levels.
// Later formats only keep releases without their level out of a folder, whose term has it.
const (
	format       = 2
	oldestFormat = 1
)

var newestFormat = byte(clustermap.NewestLevel.Formats().Folder)

// The protocols spoken on a controller's one port.
const (
	purposeMember peer.Purpose = "controller"
	purposeNode   peer.Purpose = "control"
	purposeAdmin  peer.Purpose = "admin"
)

// encode takes only this package's own types, all of which CBOR can express.
func encode(value any) []byte {
	body, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append([]byte{format}, body...)
}

// decode returns a value that shares no memory with data.
func decode[T any](data []byte) (*T, error) {
	if len(data) == 0 {
		return nil, errors.New("controller data is empty")
	}
	if data[0] < oldestFormat || data[0] > newestFormat {
		return nil, fmt.Errorf("controller data has format %d, and this version reads up to %d", data[0], newestFormat)
	}
	value := new(T)
	if err := cbor.Unmarshal(data[1:], value); err != nil {
		return nil, fmt.Errorf("decode %T: %w", *value, err)
	}
	return value, nil
}

func receive[T any](conn *peer.Conn) (*T, error) {
	frame, err := conn.ReadFrame()
	if err != nil {
		return nil, err
	}
	return decode[T](frame)
}

// SavedMap is a node's copy of the map.
type SavedMap struct {
	clustermap.Map
	// SavedBy is zero if release 0.2 wrote the file, so it never describes an earlier process than the last.
	SavedBy host.Process `cbor:",omitzero"`
	// Dialed is the list of controllers that SavedBy was given.
	Dialed []string `cbor:",omitempty"`
	// SecretTag stands for SavedBy's cluster secret. It is zero if release 0.3 wrote the file.
	SecretTag uint16 `cbor:",omitempty"`
	// Lost has the Unix time, in milliseconds, at which the node last ceased to be each partition's primary.
	Lost map[clustermap.PartitionID]int64 `cbor:",omitempty"`
}

// EncodeMap returns the form in which a node keeps its copy.
func EncodeMap(m SavedMap) []byte { return seal(m) }

// DecodeMap reads what EncodeMap returned, and notices damage.
func DecodeMap(data []byte) (m SavedMap, err error) {
	err = unseal(data, &m)
	return m, err
}

// EncodePeerMarks returns the form in which a node saves them.
func EncodePeerMarks(marks []control.PeerMark) []byte { return seal(marks) }

// DecodePeerMarks reads what EncodePeerMarks returned, and notices damage.
func DecodePeerMarks(data []byte) (marks []control.PeerMark, err error) {
	err = unseal(data, &marks)
	return marks, err
}
