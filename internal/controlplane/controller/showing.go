package controller

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Showing lets one run of `tallow recover` know what the last one said.
type Showing struct {
	// Unfinished says that the run left partitions stuck, or never got to see them. If not, there is nothing to compare the next one with.
	Unfinished bool
	Losses     map[clustermap.PartitionID]ShownLoss
}

// ShownLoss is what one partition would have gone on from, and without.
type ShownLoss struct {
	Sources []clustermap.Member
	Lacking []clustermap.NodeID
	InSync  []clustermap.Member `cbor:",omitempty"`
}

// showingFile has a sealed Showing. It is outside the Raft log, since a run may find no leader.
const showingFile = diskFile + ".shown"

// showingNote is a controller's copy of the last Showing.
type showingNote struct {
	dir    string
	logger *slog.Logger
	mutex  sync.Mutex
	last   Showing
}

// openShowingNote takes a note that it cannot read for one that shows no loss, which costs a recovery one more run.
func openShowingNote(dir string, logger *slog.Logger) *showingNote {
	note := &showingNote{dir: dir, logger: logger}
	if data, err := os.ReadFile(filepath.Join(dir, showingFile)); !errors.Is(err, fs.ErrNotExist) && (err != nil || unseal(data, &note.last) != nil) {
		note.last = Showing{Unfinished: true}
	}
	return note
}

// replace returns the note that it replaces. A recovery must work on a full disk, so the note may be only in memory.
func (n *showingNote) replace(next Showing) (last Showing) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	last, n.last = n.last, next
	if err := errors.Join(renameio.WriteFile(filepath.Join(n.dir, showingFile), seal(next), 0o600, renameio.WithTempDir(n.dir)), folders.Sync(n.dir)); err != nil {
		n.logger.Warn("cannot save what `tallow recover` has shown", "error", err)
	}
	return last
}
