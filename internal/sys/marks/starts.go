package marks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/sys/host"
)

// A mark is only a length, which a copy that has run elsewhere can pass with other writes. So each start draws a number, which
// is saved first in the folder and then beside the mark. A folder must have been through that run, up to the mark.
const startSuffix = "-start"

// mostStarts is how many a folder remembers.
const mostStarts = 1024

// Starts are those of a folder, oldest first.
type Starts []Start

// A Start has the number that a run drew, and the length of the log from which it began.
type Start struct{ Number, From uint64 }

// With returns the starts with a new one.
func (s Starts) With(from uint64) Starts {
	return append(s[max(len(s)+1-mostStarts, 0):len(s):len(s)], Start{rand.Uint64() | 1, from})
}

// Bytes returns them as little-endian numbers, and a CRC-32 of those.
func (s Starts) Bytes() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, s) // they have a fixed size
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// ParseStarts returns none for damaged data.
func ParseStarts(data []byte) Starts {
	s := make(Starts, len(data)/binary.Size(Start{}))
	if _, err := binary.Decode(data, binary.LittleEndian, s); err != nil || !bytes.Equal(s.Bytes(), data) {
		return nil
	}
	return s
}

// HasBranched reports whether a folder lacks some of the last run of the log with this ID at path. It must come before Open.
func (p Places) HasBranched(path host.Path, id uint64, starts Starts) bool {
	return slices.ContainsFunc([]string{p.Memory, p.Disk}, func(place string) bool {
		number := readFile(place, fileName(path, id)+startSuffix)
		i := slices.IndexFunc(starts, func(s Start) bool { return s.Number == number })
		if i < 0 {
			return number != 0 && len(starts) > 0 && len(starts) < mostStarts
		}
		return i+1 < len(starts) && starts[i+1].From < readFile(place, fileName(path, id))
	})
}

// NoteStart notes the last of some starts, which the folder has saved, or none. It must come before the mark rises.
// The earlier note is removed for good, since beside a later mark it would condemn a sound folder.
func (m *Mark) NoteStart(starts Starts, logger *slog.Logger) {
	for _, dir := range m.places.directories() {
		file := filepath.Join(dir, fileName(m.path, m.id)+startSuffix)
		err := os.Remove(file)
		if len(starts) > 0 {
			err = os.WriteFile(file, binary.NativeEndian.AppendUint64(nil, starts[len(starts)-1].Number), 0o600)
		} else if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := errors.Join(err, folders.Sync(dir)); err != nil {
			logger.Warn("cannot note this start beside the mark, so a copy that has run elsewhere may pass for the folder", "error", err)
		}
	}
}
