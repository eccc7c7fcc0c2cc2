package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tap"
)

// A segment is the file of an archive that holds about a second of the whole cluster's entries. Numbers are big-endian:
//
//	| "TLWSEG" | format (2) | length (4) | CRC-32 (4) | header: CBOR (length) | each row's entries ... |
//
// A row's entries are as in a spool. If the segment has a cut, every partition's entries stop exactly there.
const (
	segmentMagic       = "TLWSEG\x00\x01"
	segmentPrefixBytes = len(segmentMagic) + 8
	// groupSegments is how many share a folder, which is as many as S3 lists at once.
	groupSegments = 1000
)

// Segments are numbered from 1, without holes.
type segmentNumber uint64

func (n segmentNumber) group() string { return fmt.Sprintf("%s/%09d", segmentsDir, n/groupSegments) }
func (n segmentNumber) file() string  { return fmt.Sprintf("%s/%012d", n.group(), n) }

// A header describes a segment, and the archive up to it.
type header struct {
	Archive uint64
	Number  segmentNumber
	// Writer is drawn by each run of the command.
	Writer uint64
	// Checkpoint is the last segment that has a row, with its base, for every partition.
	Checkpoint segmentNumber
	// Cut is the last segment that has a cut, or 0. Instant is that cut's label, in Unix milliseconds.
	Cut     segmentNumber
	Instant int64
	Gaps    int64
	LastGap control.Period
	// These are the cluster's, which a replay needs.
	NodeMemory  int64
	IDRetention time.Duration
	// Map names the history that the chains' positions belong to. Release 0.3 wrote none.
	Map clustermap.Stamp
	// Delivered is about the segment's own cut, and may be nil.
	Delivered *deliveredPops
	// Highest has the highest key versions that the cluster has had at any cut so far. It is zero if release 0.4 took them all.
	Highest transfer.Source
	// Rows are the partitions that the segment changes.
	Rows []row
}

// A chain is what the archive has of one partition: a base, and all entries from there to End.
type chain struct {
	// Base is nil while a new one is being taken.
	Base *storedBase
	// From is the first segment that may have entries after the base.
	From segmentNumber
	End  clustermap.Position
	// Logged is the size of those entries.
	Logged int64
}

// idle reports whether the base is all that there is.
func (c chain) idle() bool { return c.Base != nil && c.Base.Position == c.End }

// firstNeeded returns the first segment that is read to restore some chains, which go on from a checkpoint.
func firstNeeded(checkpoint segmentNumber, chains []chain) segmentNumber {
	first := checkpoint
	for _, c := range chains {
		if c.From > 0 && !c.idle() {
			first = min(first, c.From)
		}
	}
	return first
}

// storedBase describes a base's file.
type storedBase struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Position clustermap.Position
	// Taken is in Unix milliseconds.
	Taken, Bytes, SortedSetBytes int64
	SHA256                       []byte
}

// A row is a partition's chain as of a segment, and where its entries are in that.
type row struct {
	_         struct{} `cbor:",toarray"`
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	Seq       clustermap.Seq
	From      segmentNumber
	Logged    int64
	// Without SetsBase, the base is that of the partition's last row.
	SetsBase bool
	Base     *storedBase
	Bytes    int64
	Checksum uint32
}

// advance brings the chains from the segment before h up to h.
func (h *header) advance(chains []chain) {
	for _, r := range h.Rows {
		c := &chains[r.Partition]
		c.From, c.End, c.Logged = r.From, clustermap.Position{Epoch: r.Epoch, Seq: r.Seq}, r.Logged
		if r.SetsBase {
			c.Base = r.Base
		}
	}
}

func encodeSegment(h *header, entries [][]byte) []byte {
	encoded, _ := cbor.Marshal(h) // these types always encode
	prefix := binary.BigEndian.AppendUint32([]byte(segmentMagic), uint32(len(encoded)))
	prefix = binary.BigEndian.AppendUint32(prefix, crc32.ChecksumIEEE(encoded))
	return slices.Concat(append([][]byte{prefix, encoded}, entries...)...)
}

func (a *archive) readHeader(ctx context.Context, number segmentNumber) (*header, error) {
	h, _, err := a.readSegment(ctx, number, func(row) bool { return false })
	return h, err
}

// readSegment also returns the entries of the wanted rows, at those rows' indexes.
func (a *archive) readSegment(ctx context.Context, number segmentNumber, wanted func(row) bool) (*header, [][]byte, error) {
	file, size, err := a.openFile(ctx, number.file())
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	in := segmentReader{file: file, size: size}
	h, err := in.header()
	if err == nil && (h.Archive != a.ID || h.Number != number) {
		err = errors.New("it belongs elsewhere")
	}
	if err != nil {
		return nil, nil, a.damaged(number.file(), err)
	}
	entries := make([][]byte, len(h.Rows))
	for i, r := range h.Rows {
		if r.Bytes == 0 || !wanted(r) {
			in.offset += r.Bytes
		} else if entries[i], err = in.checked(r.Bytes, r.Checksum); err != nil {
			return nil, nil, a.damaged(number.file(), err)
		}
	}
	if in.offset != size {
		return nil, nil, a.damaged(number.file(), fmt.Errorf("it has %d bytes, and should have %d", size, in.offset))
	}
	return h, entries, nil
}

func (a *archive) openFile(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	file, size, err := a.location.open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = a.missing(name)
	}
	return file, size, err
}

func (a *archive) missing(name string) error {
	return damageError{fmt.Errorf("the archive is incomplete: %q is missing", a.location.path(name))}
}

// damaged blames a file for an error in reading it, unless that says nothing of its content.
func (a *archive) damaged(name string, err error) error {
	if tap.IsFinal(err) {
		return err
	}
	return damageError{fmt.Errorf("%q is damaged: %w", a.location.path(name), err)}
}

// A damageError is about one file that is missing or damaged, so others may still be read.
type damageError struct{ error }

func isDamage(err error) bool { return errors.As(err, new(damageError)) }

var errChecksum = errors.New("a checksum is wrong")

type segmentReader struct {
	file         io.ReadSeeker
	offset, size int64
}

func (r *segmentReader) next(length int64) ([]byte, error) {
	if length > r.size-r.offset {
		return nil, io.ErrUnexpectedEOF
	}
	if _, err := r.file.Seek(r.offset, io.SeekStart); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err := io.ReadFull(r.file, data)
	r.offset += length
	return data, err
}

func (r *segmentReader) checked(length int64, checksum uint32) ([]byte, error) {
	data, err := r.next(length)
	if err == nil && crc32.ChecksumIEEE(data) != checksum {
		err = errChecksum
	}
	return data, err
}

func (r *segmentReader) header() (*header, error) {
	prefix, err := r.next(int64(segmentPrefixBytes))
	if err != nil {
		return nil, err
	}
	magic, numbers := prefix[:len(segmentMagic)], prefix[len(segmentMagic):]
	if string(magic) != segmentMagic {
		return nil, errors.New("it does not start as a segment does")
	}
	encoded, err := r.checked(int64(binary.BigEndian.Uint32(numbers)), binary.BigEndian.Uint32(numbers[4:]))
	if err != nil {
		return nil, err
	}
	h := new(header)
	return h, cbor.Unmarshal(encoded, h)
}
