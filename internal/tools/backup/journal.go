package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A journal is the file in a share's scratch folder that tells a later run what each partition's file is. It has a note
// on each line, and a note counts only while the file has its checksum. Its lock keeps a second run out. Any goroutine may add to it.
type journal struct {
	file *os.File
	lock io.Closer
	// holder is the folder's random name, and begun is when it was made.
	holder uint64
	begun  time.Time
	// earlier has the notes of earlier runs, oldest first.
	earlier map[int][]note
}

// A stage says what a partition's file holds.
type stage string

const (
	// copied is a base, which its spool follows.
	copied stage = "copied"
	// locked is a base at the cut, which awaits the verdicts on its blocks.
	locked stage = "locked"
	// exported is the backup's own file.
	exported stage = "exported"
)

// A note describes a partition's file, or else gives Holder and Begun.
type note struct {
	Holder    uint64    `json:",string,omitempty"`
	Begun     time.Time `json:",omitzero"`
	Partition int
	Stage     stage
	File      File
	// Position and SortedSetBytes are those of a copied base.
	Position       clustermap.Position
	SortedSetBytes int64
	// Records are the partition's twophase.Records at the cut, at the later stages.
	Records []byte `json:",omitempty"`
}

// seal encodes a note or a notice as one line: a CRC-32 in hexadecimal, a space, and the JSON that it covers.
func seal(content any) []byte {
	text, _ := json.Marshal(content) // these types always encode
	return fmt.Appendf(nil, "%s %s", sealOf(text), text)
}

// unseal reports whether the line is sound.
func unseal(line []byte, content any) bool {
	sum, text, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	return string(sum) == sealOf(text) && json.Unmarshal(text, content) == nil
}

func sealOf(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

var errRunning = errors.New("another run is writing there")

func openJournal(dir string) (*journal, error) {
	lock, err := vfs.Default.Lock(filepath.Join(dir, "lock"))
	if folders.IsLocked(err) {
		return nil, fmt.Errorf("%w (%w)", errRunning, err)
	} else if err != nil {
		return nil, err
	}
	j := &journal{lock: lock, earlier: map[int][]note{}}
	if err := j.load(filepath.Join(dir, "journal")); err != nil {
		j.close()
		return nil, err
	}
	return j, nil
}

func (j *journal) load(path string) (err error) {
	if j.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	text, err := io.ReadAll(j.file)
	for line := range bytes.Lines(text) {
		switch n := (note{}); {
		case !unseal(line, &n): // a crash has torn it
		case n.Holder != 0:
			j.holder, j.begun = n.Holder, n.Begun
		default:
			j.earlier[n.Partition] = append(j.earlier[n.Partition], n)
		}
	}
	if err != nil || j.holder != 0 {
		return err
	}
	j.holder, j.begun = rand.Uint64()|1, time.Now().UTC()
	return j.add(note{Holder: j.holder, Begun: j.begun})
}

func (j *journal) add(n note) error {
	_, err := j.file.Write(append([]byte("\n"), seal(n)...)) // the line before may be torn
	return err
}

func (j *journal) addDurably(n note) error { return cmp.Or(j.add(n), j.file.Sync()) }

// close loses nothing that a later run counts on, since that has been synced.
func (j *journal) close() {
	_ = j.file.Close()
	_ = j.lock.Close()
}

// identify returns the note of a partition's file, or a zero one.
func (j *journal) identify(ctx context.Context, p int, path string, meter *meter) (note, error) {
	notes := j.earlier[p]
	if len(notes) == 0 {
		return note{}, nil
	}
	file, err := os.Open(path)
	if last := notes[len(notes)-1]; errors.Is(err, fs.ErrNotExist) && last.Stage == exported {
		return last, nil // a bucket has taken it over
	} else if err != nil {
		return note{}, ignore(err, fs.ErrNotExist)
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, meter.reader(ctx, file)); err != nil {
		return note{}, err
	}
	for _, n := range slices.Backward(notes) {
		if n.File.SHA256 == fmt.Sprintf("%x", sum.Sum(nil)) {
			return n, nil
		}
	}
	return note{}, nil
}
