package backup

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// shelfFiles says of each file whether it has a shelf.
func shelfFiles(manifest *Manifest) []bool {
	has := make([]bool, len(manifest.Partitions))
	for shelf := range command.ShelfCount {
		has[clustermap.SlotOf(command.ShelfKey(shelf)).Partition(len(has))] = true
	}
	return has
}

// loadScripts puts back the loaded scripts of a backup's shelves.
func (c *cluster) loadScripts(ctx context.Context, shelves [][]byte) error {
	commander, shelve := c.newCommander(), command.Lookup([]byte("shelve"))
	defer commander.close()
	for _, shelf := range shelves {
		for _, packed := range handler.LoadedScripts(shelf) {
			if _, err := commander.run(ctx, newCommand(shelve, command.Digest(packed).ShelfKey(), []byte("keep"), packed)); err != nil {
				return fmt.Errorf("load the scripts: %w", err)
			}
		}
	}
	return nil
}
