package marks

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/sys/host"
)

// A folder that goes on at another path may leave a copy behind, which is level with the mark of the old path.
// So each move is noted beside the marks, as an empty file named FROM.TO, and a mark counts those that it leads to.
const moveSeparator = "."

type move struct{ file, from, to string }

// directories leaves out the places that can't be used, of which Open warns.
func (p Places) directories() (dirs []string) {
	for _, place := range []string{p.Memory, p.Disk} {
		if place == "" {
			continue
		}
		if dir, err := ownDirectory(place); err == nil {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

func (p Places) moves() (moves []move) {
	for _, dir := range p.directories() {
		entries, _ := os.ReadDir(dir) // a note that is lost shows nothing
		for _, entry := range entries {
			if from, to, ok := strings.Cut(entry.Name(), moveSeparator); ok {
				moves = append(moves, move{filepath.Join(dir, entry.Name()), from, to})
			}
		}
	}
	return moves
}

// LeftAt returns how far the log with this ID got at a path, or wherever it went on from there, or zero.
func (p Places) LeftAt(path host.Path, id uint64) (reached uint64) {
	moves, names := p.moves(), []string{fileName(path, id)}
	for i := 0; i < len(names); i++ {
		reached = max(reached, readFile(p.Memory, names[i]), readFile(p.Disk, names[i]))
		for _, m := range moves {
			if m.from == names[i] && !slices.Contains(names, m.to) {
				names = append(names, m.to)
			}
		}
	}
	return reached
}

// Succeed notes that m's log goes on from the one with this ID at path. It must come before anything is logged.
func (m *Mark) Succeed(path host.Path, id uint64, logger *slog.Logger) {
	if path == 0 || path == m.path {
		return
	}
	for _, dir := range m.places.directories() {
		if err := os.WriteFile(filepath.Join(dir, fileName(path, id)+moveSeparator+fileName(m.path, m.id)), nil, 0o600); err != nil {
			logger.Warn("cannot note that the folder has moved, so a copy at its old path may pass for current", "error", err)
		}
	}
}

// ForgetMoves is for a new log that has the path and ID of an earlier one, and owes nothing to where that went on.
func (m *Mark) ForgetMoves() error {
	for _, move := range m.places.moves() {
		if move.from != fileName(m.path, m.id) {
			continue
		}
		if err := os.Remove(move.file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
