package node

import (
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A snapshot's size on the disk is known only once it is there, and one that does not fit has had the node refuse writes meanwhile.
// So it is tried again only when there is misfitMargin more room than before, or after misfitPause, since it may have shrunk.
const (
	misfitMargin = 8 << 20
	misfitPause  = 30 * time.Second
)

// misfits are the partitions whose snapshots have lately found no room. Any goroutine may use them.
type misfits struct {
	mutex sync.Mutex
	tried map[clustermap.PartitionID]misfit
}

type misfit struct {
	room int64
	at   time.Time
}

// note takes the room that there was before the snapshot.
func (m *misfits) note(p clustermap.PartitionID, room int64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.tried == nil {
		m.tried = map[clustermap.PartitionID]misfit{}
	}
	m.tried[p] = misfit{room, now}
}

func (m *misfits) recent(p clustermap.PartitionID, room int64, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	last := m.tried[p]
	return now.Sub(last.at) < misfitPause && room < last.room+misfitMargin
}
