package marks

import (
	"encoding/binary"
	"log/slog"
	"path/filepath"

	"lanternfall.example/tallow/internal/sys/host"
)

// A copy that goes on with other controllers has taken its original's place only if the original has logged nothing since.
// So a departure is noted in a file named FROM+TO, which holds the length at which the two logs parted.
const departureSeparator = "+"

// Depart notes that m's log goes on in another cluster from the one with this ID at path. It must come before anything is logged.
func (m *Mark) Depart(path host.Path, id uint64, logger *slog.Logger) {
	m.link(path, id, departureSeparator, binary.NativeEndian.AppendUint64(nil, m.value.Load()), logger)
}

func (p Places) reachedAfterDeparture(name string) (reached uint64) {
	for _, departure := range p.notes(departureSeparator) {
		if departure.from == name && p.read(name) <= p.read(filepath.Base(departure.file)) {
			reached = max(reached, p.reachedFrom(departure.to))
		}
	}
	return reached
}
