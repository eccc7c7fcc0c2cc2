package records

// A walk over a hash or a set that has no scan cache reads Pebble on the core, and passes all its deleted
// members there. So a loader gathers a small one into a scan cache first.

// gatheredBytes is the largest scan cache that is made for a single walk.
const gatheredBytes = 256 * kibibyte

// A gathering is a scan cache on its way from the disk.
type gathering struct {
	changes *layer // committed since it began
	waiting []func()
}

func (m *memory) canGather(size Extent) bool {
	bytes := scanCacheBytes(size)
	return bytes <= gatheredBytes && m.fitsScanCache(bytes)
}

// gather makes the complete scan cache of a generation off the core, and then calls done.
func (p *Partition) gather(g Generation, done func()) {
	s, old := p.store, p.scanCaches[g]
	switch {
	case old == nil:
	case old.gathering != nil:
		old.gathering.waiting = append(old.gathering.waiting, done)
		return
	default:
		old.drop()
	}
	m := p.addScanCache(g)
	m.gathering = &gathering{changes: &layer{}, waiting: []func(){done}}
	members := p.Capture(p.state.Area.Members(g))
	s.loaders.add(func() {
		defer members.Close()
		var gathered blocks
		members.Read(func(key, value []byte) bool {
			gathered.add(key, value)
			return true
		})
		s.post(func() { m.finishGathering(gathered) })
	})
}

func (m *scanCache) finishGathering(gathered blocks) {
	p, changes, waiting := m.partition, m.gathering.changes, m.gathering.waiting
	m.gathering = nil
	if p.scanCaches[m.generation] == m {
		m.blocks, m.complete = gathered, true
		for number := range int32(len(changes.changes)) {
			m.put(changes.key(number), changes.record(number))
		}
		m.touch()
		m.account(0)
		p.store.memory.trimScanCaches()
		p.store.memory.trimLater()
	}
	callAll(waiting)
}
