package marks

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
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

func (p Places) moves() []move { return p.notes(moveSeparator) }

func (p Places) notes(separator string) (moves []move) {
	for _, dir := range p.directories() {
		entries, _ := os.ReadDir(dir) // a note that is lost shows nothing
		for _, entry := range entries {
			if from, to, ok := strings.Cut(entry.Name(), separator); ok {
				moves = append(moves, move{filepath.Join(dir, entry.Name()), from, to})
			}
		}
	}
	return moves
}

// onwardFrom returns the name of a mark, and of all those that it leads to.
func (p Places) onwardFrom(name string) []string {
	moves, names := p.moves(), []string{name}
	for i := 0; i < len(names); i++ {
		for _, m := range moves {
			if m.from == names[i] && !slices.Contains(names, m.to) {
				names = append(names, m.to)
			}
		}
	}
	return names
}

func (p Places) read(name string) uint64 {
	return max(readFile(p.Memory, name), readFile(p.Disk, name))
}

func (p Places) write(name string, data []byte) (err error) {
	for _, dir := range p.directories() {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return err
}

// LeftAt returns how far the log with this ID got at a former path, or wherever it went on from there, or zero.
func (p Places) LeftAt(path host.Path, id uint64) uint64 {
	if p.Apart {
		return 0
	}
	return max(p.reachedFrom(fileName(path, id)), p.reachedAfterDeparture(fileName(path, id)))
}

func (p Places) reachedFrom(first string) (reached uint64) {
	for _, name := range p.onwardFrom(first) {
		reached = max(reached, p.read(name))
	}
	return reached
}

// Succeed notes that m's log goes on from the one with this ID at path. It must come before anything is logged.
func (m *Mark) Succeed(path host.Path, id uint64, logger *slog.Logger) {
	m.link(path, id, moveSeparator, nil, logger)
}

func (m *Mark) link(path host.Path, id uint64, separator string, data []byte, logger *slog.Logger) {
	if path == 0 || path == m.path || m.places.Apart {
		return
	}
	if err := m.places.write(fileName(path, id)+separator+fileName(m.path, m.id), data); err != nil {
		logger.Warn("cannot note that the folder has moved, so a copy at its old path may pass for current", "error", err)
	}
}

// ForgetMoves is for a log that has the path and ID of an earlier one, but is no part of its history.
// The moves to and from there pass to a copy of the mark, which the new log does not raise.
func (p Places) ForgetMoves(path host.Path, id uint64) error {
	name, retired := fileName(path, id), fileName(path, rand.Uint64())
	moves := slices.DeleteFunc(p.moves(), func(m move) bool { return m.from != name && m.to != name })
	if len(moves) == 0 {
		return nil
	}
	_ = p.write(retired, binary.NativeEndian.AppendUint64(nil, p.read(name))) // a mark that is lost shows nothing
	for _, m := range moves {
		dir, note := filepath.Split(m.file)
		if err := os.Rename(m.file, dir+strings.Replace(note, name, retired, 1)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
