package marks

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
)

// A forced recovery may go on from one folder alone. It is noted beside the marks, where it outlasts the loss of that folder.
const recoveriesSuffix = "-recoveries"

// Recoveries returns what was last noted for any folder at m's path, or zeros.
func (m *Mark) Recoveries() (cluster, count uint64) {
	for _, dir := range m.places.directories() {
		if data, _ := os.ReadFile(filepath.Join(dir, fileName(m.path, 0)+recoveriesSuffix)); len(data) == 2*fileSize { // a note that is lost shows nothing
			return binary.NativeEndian.Uint64(data), binary.NativeEndian.Uint64(data[fileSize:])
		}
	}
	return 0, 0
}

// NoteRecoveries notes how many have been forced on a cluster.
func (m *Mark) NoteRecoveries(cluster, count uint64, logger *slog.Logger) {
	data := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, cluster), count)
	if err := m.places.write(fileName(m.path, 0)+recoveriesSuffix, data); err != nil {
		logger.Warn("cannot note a forced recovery beside the mark, so it may be forgotten if this folder is lost", "error", err)
	}
}
