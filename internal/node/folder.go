package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/sys/diskwatch"
)

// A data folder holds:
//
//	node.json  whose it is, and in what format
//	node.copy  the same, in case that is damaged
//	map        a recent cluster map, and which process saved it
//	time       the cluster's time, as last noted
//	lock       held while a node runs
//	peers      how far the peers' logs had got, when the node last heard no controller
//	starts     a random number for each recent start, with the log's length at the time
//	crash      the trace of the last run, if it panicked
//	halted     the partitions whose changes the last run panicked in saving
//	log/       the shared log
//	store/     applied data
//	salvage/   a store that is being made from a damaged one
//	damaged/   each log and store that was found damaged, with the time
const (
	identityFile  = "node.json"
	identityCopy  = "node.copy"
	mapFile       = "map"
	timeFile      = "time"
	peerMarksFile = "peers"
	startsFile    = "starts"
	lockFile      = "lock"
	crashFile     = "crash"
	haltedFile    = "halted"
	logDir        = "log"
	storeDir      = "store"
	salvageDir    = "salvage"
	damagedDir    = "damaged"
)

// Later formats differ from plainFormat only in that releases without their feature level refuse them, before they change anything.
const plainFormat = 2

var folderFormat = clustermap.NewestLevel.Formats().Folder

type folder struct {
	dir  string
	lock io.Closer
	// watch times all reads and writes in the folder.
	watch diskwatch.Watch
	// halted has the partitions whose entries this run must not apply, up to a position.
	halted map[clustermap.PartitionID]clustermap.Position
	identity
}

// openFolder claims a node's data folder, or makes it. One that belongs to
// anything else is refused and left untouched.
func openFolder(dir, name string) (*folder, error) {
	if err := checkFolder(dir, name); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	if folders.IsLocked(err) {
		return nil, fmt.Errorf("data folder %q is in use by another process: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	f := &folder{dir: dir, lock: lock}
	f.identity, err = readIdentity(dir, name)
	if err == nil {
		err = diskspace.ReleaseBallast(vfs.Default, f.path(storeDir))
	}
	if err == nil {
		err = f.mendIdentity()
	}
	if err == nil {
		err = f.settleSalvage()
	}
	if err == nil {
		err = f.replaceWhatIsMissing()
	}
	if err == nil && f.crashedOnDamage() {
		err = f.suspect("Pebble panicked on a damaged file")
	}
	if err == nil {
		err = errors.Join(f.recordCrashes(), f.takeHalted())
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return f, nil
}

// checkFolder looks at every part before any is opened, since opening one changes it.
func checkFolder(dir, name string) error {
	if _, err := readIdentity(dir, name); err != nil {
		return err
	}
	if err := wal.CheckFormat(filepath.Join(dir, logDir)); err != nil {
		return fmt.Errorf("%q: %w", filepath.Join(dir, logDir), err)
	}
	if err := records.CheckFormat(filepath.Join(dir, storeDir)); err != nil {
		return fmt.Errorf("%q: %w", filepath.Join(dir, storeDir), err)
	}
	return nil
}

func checkUnused(dir string) error {
	name, err := folders.Stranger(dir, lockFile)
	if name != "" {
		return fmt.Errorf("%q is not a Tallow node's data folder: it holds %q, and no %s", dir, name, identityFile)
	}
	return err
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

// owner is how the store knows this folder.
func (f *folder) owner() uint64 { return cmp.Or(f.Store, f.Disk) }

// replaceWhatIsMissing starts a new folder, and one that has joined a cluster and then lost its log or its store.
func (f *folder) replaceWhatIsMissing() error {
	switch {
	case f.Disk == 0 || f.Cluster != 0 && f.lacks(storeDir):
		return f.startAfresh()
	case f.Cluster != 0 && f.lacks(logDir):
		return f.startNewLog()
	}
	return nil
}

// lacks reports whether a part of the folder is missing, or has nothing but its lock.
func (f *folder) lacks(name string) bool {
	content, err := folders.Stranger(f.path(name), "LOCK")
	return content == "" && err == nil
}

func (f *folder) crashedOnDamage() bool {
	trace, _ := os.ReadFile(f.path(crashFile)) // a folder of an older release has none
	return records.CrashShowsCorruption(trace)
}

// recordCrashes empties the crash file for good, and has the runtime write to it if the process panics.
func (f *folder) recordCrashes() error {
	file, err := os.OpenFile(f.path(crashFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}

// join binds the folder to a cluster, unless that is zero, and raises its format to that of the level. Until then an older release can still open it.
func (f *folder) join(cluster clustermap.ClusterID, level clustermap.Level) error {
	cluster, format := cmp.Or(cluster, f.Cluster), max(f.Format, level.Formats().Folder)
	if f.Cluster == cluster && f.Format == format {
		return nil
	}
	f.Cluster, f.Format = cluster, format
	return f.save()
}

// replaceFile writes a file atomically and durably.
func (f *folder) replaceFile(name string, data []byte) error {
	return f.watch.Write(func() error {
		if err := renameio.WriteFile(f.path(name), data, 0o600, renameio.WithTempDir(f.dir)); err != nil {
			return err
		}
		return folders.Sync(f.dir)
	})
}
