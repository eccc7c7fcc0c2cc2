package sim

import (
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// copyTimeout ends a copy whose other end has gone quiet. The snapshot may still arrive later.
const copyTimeout = 700 * time.Millisecond

// copier implements replica.Copies, in the same steps as a node's.
type copier struct{ *node }

type transfer struct {
	sender, receiver *node
	partition        clustermap.PartitionID
	epoch            clustermap.Epoch
	cancelled        bool
	end              func() // on the sender
}

func (c copier) Send(p clustermap.PartitionID, epoch clustermap.Epoch, to clustermap.Member, _ bool, done func()) replica.Copy {
	c.tracef("%v starts to copy partition %d to %v", c.self, p, to)
	t := &transfer{sender: c.node, receiver: c.reach(to), partition: p, epoch: epoch}
	t.end = sync.OnceFunc(func() {
		t.cancelled = true
		done()
	})
	c.post(&c.process, copyTimeout, t.end)
	if t.receiver.self == to {
		c.background(func() { c.send(&c.process, &t.receiver.process, t.consent) })
	}
	return t
}

func (t *transfer) Cancel() { t.cancelled = true }

func (t *transfer) SetUrgent(bool) {}

func (t *transfer) answer(then func()) {
	t.receiver.send(&t.receiver.process, &t.sender.process, then)
}

func (t *transfer) consent() {
	if t.receiver.host.Expects(t.partition, t.epoch, t.sender.self) {
		t.answer(t.stream)
	} else {
		t.answer(t.end)
	}
}

func (t *transfer) stream() {
	from := t.sender
	if t.cancelled {
		t.end()
		return
	}
	staged := snapshot{t, from.store.use(t.partition).partitionData}
	arrive := staged.offer
	if from.striking && from.chance(0.1) {
		arrive = staged.findNoRoom
	}
	from.post(&from.process, from.between(time.Millisecond, copyTimeout/2), func() {
		from.send(&from.process, &t.receiver.process, arrive)
	})
}

// snapshot implements replica.Snapshot.
type snapshot struct {
	*transfer
	data partitionData
}

func (s snapshot) offer() {
	if !s.receiver.host.Offer(s.partition, s.epoch, s.sender.self, s, func() { s.answer(s.end) }) {
		s.receiver.saw(snapshotRefused)
		s.answer(s.end)
	}
}

var staleCopyDeleted = newEvent("stale copy deleted for want of room")

func (s snapshot) findNoRoom() {
	if s.receiver.host.FreeSpaceFor(s.partition, s.epoch, s.sender.self, s.data.applied) {
		s.receiver.saw(staleCopyDeleted)
	}
	s.answer(s.end)
}

func (s snapshot) Position() clustermap.Position { return s.data.applied }

func (s snapshot) Install(done func()) {
	n := s.receiver
	n.tracef("%v installs partition %d at %v", n.self, s.partition, s.data.applied)
	n.saw(snapshotInstalled)
	n.store.replace(s.partition, s.data, done)
	n.provoke(n.instance)
}
