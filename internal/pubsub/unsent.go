package pubsub

import (
	"cmp"
	"container/list"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A primary's relay tracks which of its partitions' logged messages it has yet to publish. Backups ask it, so that
// they need to remember only those (see [Standby]).

// A backlog is what a relay knows of one partition's logged messages. The relay's mutex guards it.
type backlog struct {
	// floor is above the IDs of all messages that have been published, or whose subscribers have been closed, with none left out.
	floor command.MessageID
	// unsent has an unsentMessage for each that this relay is sending, in the order of the log. next is above all that it has had.
	unsent list.List
	next   command.MessageID
	// isAsking says that a question to the primary is open.
	isAsking bool
	// needsList says that this node has skipped some entries, and has yet to hear which of their messages are unsent.
	needsList bool
	// listed is the answer to that, until the Standby takes it.
	listed []unsentMessage
}

type unsentMessage struct {
	id   command.MessageID
	slot clustermap.Slot
	// standsForEarlier says that it is a notice for any number of messages up to id.
	standsForEarlier bool
}

// A claim holds a backlog's floor down until it is released.
type claim struct {
	*backlog
	place *list.Element
}

// compareIDs gives the order of two messages in their partition's log.
func compareIDs(a, b command.MessageID) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Number, b.Number))
}

func laterID(a, b command.MessageID) command.MessageID {
	if compareIDs(a, b) < 0 {
		return b
	}
	return a
}

func (r *Relay) backlogOf(id clustermap.PartitionID) *backlog {
	if r.backlogs[id] == nil {
		r.backlogs[id] = new(backlog)
	}
	return r.backlogs[id]
}

func (b *backlog) add(m unsentMessage) claim {
	if !m.standsForEarlier {
		b.next = laterID(b.next, command.MessageID{Source: m.id.Source, Number: m.id.Number + 1})
	}
	return claim{b, b.unsent.PushBack(m)}
}

func (c claim) release() {
	c.unsent.Remove(c.place)
	if front := c.unsent.Front(); front == nil {
		c.floor = laterID(c.floor, c.next)
	} else if oldest := front.Value.(unsentMessage); !oldest.standsForEarlier {
		c.floor = laterID(c.floor, oldest.id)
	}
}

// lastOfEachLane sums the unsent messages up. A lane is sent in order, so its hubs have had all of it if they have had its last.
func (b *backlog) lastOfEachLane() map[lane]uint64 {
	last := map[lane]uint64{}
	for place := b.unsent.Front(); place != nil; place = place.Next() {
		m := place.Value.(unsentMessage)
		last[lane{m.id.Source, m.slot}] = max(last[lane{m.id.Source, m.slot}], m.id.Number)
	}
	return last
}

// describeBacklogs answers askBacklogs. The question has pairs of a partition and whether a list is wanted.
// The answer has, for each, its floor, a count, and as many triples of a source, a slot and a number.
func (r *Relay) describeBacklogs(question []byte) (answer []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for in := wire.NewReader(question); in.Len() > 0; {
		b, wantsList := r.backlogOf(clustermap.PartitionID(in.Uint())), in.Uint() == 1
		var last map[lane]uint64
		if wantsList {
			last = b.lastOfEachLane()
		}
		answer = wire.AppendUint(answer, b.floor.Source, b.floor.Number, uint64(len(last)))
		for l, number := range last {
			answer = wire.AppendUint(answer, l.source, uint64(l.slot), number)
		}
	}
	return answer
}

// askForBacklogs asks a primary about some of its partitions. It needs the mutex, and does not wait for the answer.
func (r *Relay) askForBacklogs(primary string, partitions []clustermap.PartitionID) {
	var question []byte
	wantedList := make([]bool, len(partitions))
	for i, id := range partitions {
		b, flag := r.backlogOf(id), uint64(0)
		if wantedList[i] = b.needsList; b.needsList {
			flag = 1
		}
		b.isAsking, b.needsList, question = true, false, wire.AppendUint(question, uint64(id), flag)
	}
	r.uplinkTo(primary).ask(request(askBacklogs, Topic{}, question), func(_ instant, answer resp.Value, err error) {
		in := wire.NewReader(answer.Bytes)
		for i, id := range partitions {
			b := r.backlogOf(id)
			if b.isAsking = false; err != nil {
				b.needsList = b.needsList || wantedList[i]
				continue
			}
			b.floor = laterID(b.floor, command.MessageID{Source: in.Uint(), Number: in.Uint()})
			for range in.Count() {
				source, slot, number := in.Uint(), clustermap.Slot(in.Uint()), in.Uint()
				b.listed = append(b.listed, unsentMessage{id: command.MessageID{Source: source, Number: number}, slot: slot})
			}
		}
	})
}

// NoteSkip must be told when the node's copy of a partition may have come to include entries that this process has
// not applied, as at its start or after a snapshot. The Standby then asks which of their messages are unsent.
func (r *Relay) NoteSkip(id clustermap.PartitionID) {
	r.locked(func() { r.backlogOf(id).needsList = true })
}
