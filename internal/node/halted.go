package node

import (
	"encoding/json"
	"errors"
	"maps"
	"os"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A panic while the store saves a partition's changes leaves that replica ahead of its disk, so the node starts again.
// That run stops the replica before the entries that were not saved, as if the first had panicked (P1), and serves the others.

// ErrPanicked means that the store has panicked, and that the node should start again.
var ErrPanicked = errors.New("the store has panicked; its data is sound")

// noteHalted keeps the present run's halts too, or two partitions that panic would take turns for ever.
func (f *folder) noteHalted(panicked *records.UpkeepPanic) error {
	halted := maps.Clone(f.halted)
	maps.Copy(halted, panicked.Culprits)
	data, err := json.Marshal(halted)
	if err == nil {
		err = os.WriteFile(f.path(haltedFile), data, 0o600)
	}
	if err != nil {
		return errors.Join(panicked, err)
	}
	return errors.Join(ErrPanicked, panicked)
}

// takeHalted reads the note and deletes it, so that the next start, perhaps of a fixed build, tries those entries again.
func (f *folder) takeHalted() error {
	f.halted = map[clustermap.PartitionID]clustermap.Position{}
	if data, err := os.ReadFile(f.path(haltedFile)); err == nil {
		_ = json.Unmarshal(data, &f.halted) // a note that is lost or torn costs one more start
	}
	return os.RemoveAll(f.path(haltedFile))
}
