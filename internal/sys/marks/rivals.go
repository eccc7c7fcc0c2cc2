package marks

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/sys/host"
)

// A folder that is behind goes on under a new ID, and the folders that were ahead of it are its rivals. They stay good
// until a recovery is forced on it. Lengths can't rank two histories, so the rivals' marks lead to a verdict:
// a mark that is absent until then, and afterwards beyond every log.
const verdictSuffix = "-forced"

func verdictName(path host.Path, id uint64) string { return fileName(path, id) + verdictSuffix }

// NoteRivals notes that m's log is an old copy of the one with this ID at path.
func (m *Mark) NoteRivals(path host.Path, id uint64, logger *slog.Logger) {
	if m.places.Apart && path != m.path {
		return
	}
	var err error
	for _, name := range m.places.onwardFrom(fileName(path, id)) {
		if rival := strings.TrimSuffix(name, verdictSuffix); rival != fileName(m.path, m.id) {
			err = errors.Join(err, m.places.write(rival+moveSeparator+verdictName(m.path, m.id), nil))
		}
	}
	warnOfRivals(err, logger)
}

// Prevail makes the rivals of m's log count as old.
func (m *Mark) Prevail(logger *slog.Logger) {
	verdict := verdictName(m.path, m.id)
	if slices.ContainsFunc(m.places.moves(), func(note move) bool { return note.to == verdict }) {
		warnOfRivals(m.places.write(verdict, binary.NativeEndian.AppendUint64(nil, math.MaxUint64)), logger)
	}
}

// GaveUp reports whether a recovery has been forced without the log with this ID at path.
func (p Places) GaveUp(path host.Path, id uint64) bool {
	return p.reachedFrom(fileName(path, id)) == math.MaxUint64
}

func warnOfRivals(err error, logger *slog.Logger) {
	if err != nil {
		logger.Warn("cannot write beside the mark, so a folder that a forced recovery gives up may pass for current", "error", err)
	}
}

// ForgetRivals is for a log that goes on in another cluster, whose recoveries give up nothing of the first.
func (p Places) ForgetRivals(path host.Path, id uint64) error {
	for _, note := range p.moves() {
		if note.to != verdictName(path, id) {
			continue
		}
		if err := os.Remove(note.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
