package node

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file keeps the folder damaged/. If other nodes are damaged too, it may hold a partition's last copy.

// setAside moves parts of the folder there, and overwrites nothing.
func (f *folder) setAside(names ...string) error {
	now := time.Now().UTC().Format("-20060102T150405.000000")
	for _, name := range names {
		if f.lacks(name) {
			continue
		}
		aside := filepath.Join(f.path(damagedDir), name+now)
		if err := errors.Join(os.MkdirAll(f.path(damagedDir), 0o700), os.Rename(f.path(name), aside)); err != nil {
			return err
		}
	}
	return nil
}

// startAfresh sets aside whatever data there is, and takes a new disk ID.
func (f *folder) startAfresh() error {
	if err := f.setAside(storeDir, logDir); err != nil {
		return err
	}
	f.Disk, f.Store, f.suspicion = rand.Uint64()|1, 0, suspicion{}
	return f.save()
}

// startNewLog keeps the store. Without its log it counts as empty, but it has only committed
// entries, so it can be caught up, and a forced recovery can go on from it.
func (f *folder) startNewLog() error {
	if err := f.setAside(logDir); err != nil {
		return err
	}
	return f.disown()
}

// takeSalvage puts a finished salvage in the store's place.
func (f *folder) takeSalvage() error {
	if err := f.setAside(storeDir); err != nil {
		return err
	}
	return f.settleSalvage()
}

// settleSalvage deletes a salvage while the store is in place, since it may be unfinished. Otherwise it is the store.
func (f *folder) settleSalvage() error {
	if !f.lacks(storeDir) || f.lacks(salvageDir) {
		return os.RemoveAll(f.path(salvageDir))
	}
	if err := errors.Join(os.RemoveAll(f.path(storeDir)), os.Rename(f.path(salvageDir), f.path(storeDir))); err != nil {
		return err
	}
	f.suspicion = suspicion{}
	return errors.Join(folders.Sync(f.dir), f.save())
}

// damagedStores counts the times that data was set aside, until an operator deletes the folder.
func (f *folder) damagedStores() int64 {
	entries, _ := os.ReadDir(f.path(damagedDir)) // most nodes have no such folder
	times := map[string]bool{}
	for _, entry := range entries {
		_, when, _ := strings.Cut(entry.Name(), "-")
		times[when] = true
	}
	return int64(len(times))
}

// filesAside lists what has been set aside. It leaves out what it cannot see.
func (f *folder) filesAside() (paths []string, bytes int64) {
	_ = filepath.WalkDir(f.path(damagedDir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				paths, bytes = append(paths, path), bytes+info.Size()
			}
		}
		return nil
	})
	return paths, bytes
}

// freeSpaceAside deletes the files that were set aside once a refill might not fit beside them, and no partition
// could need them. Their folders stay, so that the operator still learns of the damage.
func (n *Node) freeSpaceAside(ctx context.Context) {
	paths, bytes := n.folder.filesAside()
	for len(paths) > 0 && ctx.Err() == nil {
		if growth, _ := n.store.DiskSpace(); growth < bytes && everyCopyHasALeader(n.Map(), n.self.Node, n.isRunning) {
			n.logger.Warn("deleting the data that was set aside, since the disk needs the room and no partition needs the data", "bytes", bytes)
			for _, path := range paths {
				if err := n.files().Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
					n.logger.Warn("cannot delete a file that was set aside", "error", err)
				}
			}
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// isRunning goes by the links, since the map calls a node up for some seconds after its death.
func (n *Node) isRunning(member clustermap.Member) bool {
	links := n.allLinks.Load()
	return member == n.self || links != nil && slices.ContainsFunc(*links, func(l *link) bool { return l.member == member })
}

// everyCopyHasALeader reports whether each of a node's partitions has a running leader, which holds all that is committed (R8).
func everyCopyHasALeader(m *clustermap.Map, node clustermap.NodeID, isRunning func(clustermap.Member) bool) bool {
	for _, p := range m.Partitions {
		if _, held := p.Replica(node); !held {
			continue
		}
		if p.Phase == clustermap.Following { // a standby's copy can be pulled again
			continue
		}
		// This node may lead with a condemned copy, to pass on its log.
		if !m.Current(p.Leader) || !isRunning(p.Leader) || p.Phase != clustermap.Active && p.Leader.Node == node {
			return false
		}
	}
	return true
}
