package marks

import (
	"log/slog"
	"os"
	"path/filepath"
)

// After a reboot, the mark in memory is made from the folder's own log, and so vouches for nothing. An empty file
// beside it says so, until the controllers have compared that log with what its peers know.
const uncheckedSuffix = "-unchecked"

func (m *Mark) uncheckedNote() string { return m.memory.handle.Name() + uncheckedSuffix }

func (m *Mark) isUnchecked() bool {
	_, err := os.Stat(m.uncheckedNote())
	return err == nil
}

func (m *Mark) noteUnchecked(logger *slog.Logger) {
	if err := os.WriteFile(m.uncheckedNote(), nil, 0o600); err != nil {
		logger.Warn("cannot note that the mark is new, so the next start will trust it", "error", err)
	}
	prune(filepath.Dir(m.uncheckedNote()))
}

// NoteAdmitted makes the mark exact for the folder's next process.
func (m *Mark) NoteAdmitted() {
	if m.memory != nil {
		_ = os.Remove(m.uncheckedNote()) // if it stays, the next start only waits for its peers
	}
}
