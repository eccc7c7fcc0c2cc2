package node

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/storefiles"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/host"
)

// mapSaveInterval is how often the map is saved while it keeps changing. No failover waits for that.
const mapSaveInterval = 2 * time.Second

// savedMap is the folder's copy of the cluster map. A node never serves by it. The controllers rebuild their state from it if they lose theirs.
type savedMap struct {
	folder *folder
	// mutex is held during a save.
	mutex  sync.Mutex
	onDisk *clustermap.Map
	// atStart is the map that the folder had.
	atStart *clustermap.Map
	// lost is saved with each map, so that a client's scan still covers those partitions after a restart.
	lost, lostAtStart map[clustermap.PartitionID]int64
	// process is saved with each map, the first of which precedes any service. predecessor is the one that was found at the start.
	process, predecessor host.Process
	// dialed and dialedBefore are their lists of controllers.
	dialed, dialedBefore []string
	credentials          peer.Credentials
	secretTagBefore      uint16
	// recoveries is what the marks show of the map, in case the folder is lost.
	recoveries clustermap.Recoveries
}

// loadMap reads the folder's map. Without a sound one the node can still join, and the other nodes have copies.
func (n *Node) loadMap() error {
	process, err := n.config.Host.Self(n.folder.path(lockFile))
	if err != nil {
		return err
	}
	n.saved = savedMap{folder: n.folder, onDisk: &clustermap.Map{}, atStart: &clustermap.Map{}, process: process, dialed: n.config.Controllers}
	n.saved.credentials = n.config.Credentials
	data, err := os.ReadFile(n.folder.path(mapFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !storefiles.IsReadFault(err) {
		return err
	}
	m, err := controller.DecodeMap(data)
	if err != nil || m.Cluster != n.folder.Cluster {
		n.logger.Warn("ignoring a saved map that is damaged or from another cluster", "file", n.folder.path(mapFile))
		return nil
	}
	n.saved.onDisk, n.saved.predecessor, n.saved.dialedBefore = &m.Map, m.SavedBy, m.Dialed
	n.saved.atStart, n.saved.secretTagBefore = &m.Map, m.SecretTag
	n.saved.lost, n.saved.lostAtStart = m.Lost, m.Lost
	return nil
}

func (s *savedMap) secretTag() uint16 { return tagOf(s.credentials.Current().Secret) }

// tagOf tells secrets apart, and is too short to confirm a guess at one. It is never zero.
func tagOf(secret string) uint16 {
	digest := sha256.Sum256([]byte(secret))
	return binary.BigEndian.Uint16(digest[:]) | 1
}

// save writes m, unless a newer map has been written. The first save binds the folder to the cluster.
func (s *savedMap) save(m *clustermap.Map) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !m.Created() || m.Version <= s.onDisk.Version {
		return nil
	}
	return s.write(m)
}

// noteStop records that the process will serve no more, so that its folder is whole wherever it starts next.
func (s *savedMap) noteStop(m *clustermap.Map) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !m.Created() {
		return nil
	}
	s.process.Stopped = true
	return s.write(m)
}

func (s *savedMap) write(m *clustermap.Map) error {
	if err := s.folder.join(m.Cluster, m.Level); err != nil {
		return err
	}
	saved := controller.SavedMap{Map: *m, SavedBy: s.process, Dialed: s.dialed, SecretTag: s.secretTag(), Lost: s.lostBy(m)}
	if err := s.folder.replaceFile(mapFile, controller.EncodeMap(saved)); err != nil {
		return err
	}
	s.onDisk, s.lost = m, saved.Lost
	return nil
}

// lostBy adds the partitions that the node leads in the map on disk, and not in the next.
func (s *savedMap) lostBy(next *clustermap.Map) map[clustermap.PartitionID]int64 {
	lost := map[clustermap.PartitionID]int64{}
	self := s.onDisk.NodeNamed(s.folder.Name)
	if self == nil || len(s.onDisk.Partitions) != len(next.Partitions) {
		return lost
	}
	maps.Copy(lost, s.lost)
	for i, p := range s.onDisk.Partitions {
		if p.Primary().Node == self.ID && next.Partitions[i].Primary().Node != self.ID {
			lost[p.ID] = time.Now().UnixMilli()
		}
	}
	return lost
}

// saveIfVital saves next if the node may not go from previous to it otherwise.
func (s *savedMap) saveIfVital(previous, next *clustermap.Map, self clustermap.Member) error {
	if !control.MustSaveFirst(previous, next, self) {
		return nil
	}
	return s.save(next)
}

// keepMapSaved saves the map now and then. A failure, as on a full disk, is tried again.
func (n *Node) keepMapSaved(ctx context.Context) {
	ticker := time.NewTicker(mapSaveInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		if err := n.saved.save(n.Map()); err != nil {
			n.logger.Warn("cannot save the map", "error", err)
		}
	}
}

// holdings returns a source of what the node can offer to controllers that have lost the map.
func (n *Node) holdings() func() control.Holdings {
	atStart := control.Holdings{Map: n.saved.onDisk}
	n.OnCore(func() {
		atStart.Stored = n.log.Partitions()
		logged := make(map[clustermap.PartitionID]bool)
		for _, id := range atStart.Stored {
			logged[id] = true
		}
		for _, p := range atStart.Map.Partitions {
			if !logged[p.ID] && n.engine.Applied(p.ID).Seq > 0 {
				atStart.Stored = append(atStart.Stored, p.ID)
			}
		}
	})
	return func() control.Holdings {
		if m := n.Map(); m != nil {
			return control.Holdings{Map: m, Running: n.self, PeerMarks: *n.peerMarks.Load()}
		}
		return atStart
	}
}

// knownControllers adds those of the saved map to --controllers, since any of them may have been replaced.
func (n *Node) knownControllers() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.config.Controllers, n.saved.latest().Controllers))))
}

// latest returns the map that is on disk, once any save has ended.
func (s *savedMap) latest() *clustermap.Map {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.onDisk
}
