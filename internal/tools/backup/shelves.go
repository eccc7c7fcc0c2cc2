package backup

import (
	"context"
	"errors"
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

// loadScripts puts back the loaded scripts and libraries of a backup's shelves.
func (c *cluster) loadScripts(ctx context.Context, shelves [][]byte) error {
	commander, shelve := c.newCommander(), command.Lookup([]byte("shelve"))
	defer commander.close()
	for _, shelf := range shelves {
		if err := loadLibraries(ctx, commander, shelf); err != nil {
			return fmt.Errorf("load the function libraries: %w", err)
		}
		for _, packed := range handler.LoadedScripts(shelf) {
			if _, err := commander.run(ctx, newCommand(shelve, command.Digest(packed).ShelfKey(), []byte("keep"), packed)); err != nil {
				return fmt.Errorf("load the scripts: %w", err)
			}
		}
	}
	return nil
}

// loadLibraries gives the cluster a shelf's libraries, unless it has others. It may be repeated.
func loadLibraries(ctx context.Context, commander *commander, shelf []byte) error {
	packed, _ := handler.CutCatalog(shelf)
	if len(packed) == 0 {
		return nil
	}
	for _, expected := range [][]byte{nil, command.CatalogVersion(packed)} {
		differs, err := commander.run(ctx, newCommand(command.SwapCatalog, command.CatalogKey(), expected, packed))
		if err != nil || !differs[0] {
			return err
		}
	}
	return errors.New("the cluster has other libraries than the backup; run FUNCTION FLUSH, and restore again")
}
