package blocksim

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// The slot of ben is below that of ana. A share that sorts by a pattern can't vote, so its pivot is reserved.
const sortOfAna, sortOfBen = "SORT {ana}list BY {ana}weight*", "SORT {ben}list BY {ben}weight*"

// crossingBlocks name two keys in both orders.
var crossingBlocks = [][]string{
	{"INCR ben", "INCR {ana}gold"},
	{"INCR {ana}gold", "INCR ben"},
	{"INCR ben", sortOfBen, "INCR {ana}gold"},
	{"INCR {ana}gold", sortOfAna, "INCR ben"},
	{"INCR ben", "EVAL return(redis.call('get',ARGV[1])) 1 ben {ben}undeclared", "INCR {ana}gold"},
	{"INCR ben", sortOfBen, "COPY {ana}gold eve REPLACE"},
}

func (w *world) fillListsToSort() {
	for _, list := range []string{"{ana}list", "{ben}list"} {
		w.startClient(1, func() *operation { return w.newOperation(w.newID(), "RPUSH "+list+" 1") }, func(*operation) {})
	}
	w.run(settling)
}

// A cycle of waits ends only by a timer, which gives up a decision. One such may come before the clients know of the crossing.
func TestCrossingBlocksWaitForFewCommits(t *testing.T) {
	const clients, rounds, commitsPerClient = 12, 6, 10
	contend := func(w *world, blocks ...[]string) {
		w.commitTime, w.processes = time.Millisecond, make([]*process, 1)
		w.fillListsToSort()
		for i := range clients {
			id := func() []byte { return [][]byte{nil, w.newID()}[i/len(blocks)%2] }
			w.startClient(rounds, func() *operation { return w.newOperation(id(), blocks[i%len(blocks)]...) }, func(op *operation) {
				if commits := int((w.now - op.began) / w.commitTime); commits > clients*commitsPerClient {
					w.fail("no progress", "%v has waited for %d commits among %q", op, commits, blocks)
				}
			})
		}
		if w.run(time.Minute); w.counts["decisions aborted"] > 1 {
			w.fail("no progress", "%d decisions were given up among %q", w.counts["decisions aborted"], blocks)
		}
	}
	must(0, withMachine(func(m *machine) {
		for i, one := range crossingBlocks {
			for _, other := range crossingBlocks[:i] {
				for seed, third := range crossingBlocks[:3] {
					play(t, m, uint64(seed), map[string]int{}, func(w *world) { contend(w, one, other, third) })
				}
			}
		}
	}))
}

// A pivot with so many undeclared keys is reserved, unless a command across slots needs its vote.
const scriptOnManyKeys = "EVAL return(redis.call('exists',unpack(ARGV))) 1 ben {ben}1 {ben}2 {ben}3 {ben}4 {ben}5 {ben}6"

// drawCrossing adds blocks that reserve a pivot and then need its vote after all, or find no instant.
func (w *world) drawCrossing() *operation {
	if w.IntN(4) == 0 {
		return w.newOperation(nil, w.fill("SET $t $n PX ")+" "+strconv.Itoa(1+w.IntN(16)))
	}
	lines := pick(w, crossingBlocks...)
	if w.IntN(6) == 0 {
		lines = []string{"INCR ben", scriptOnManyKeys, "COPY eve {ana}gold REPLACE", "COPY ben max REPLACE"}
	} else if w.IntN(2) == 0 {
		lines = slices.Concat(lines, w.fillAll(pick(w, blocksOnTickets[:2]...)...))
	}
	op := w.newOperation(pick(w, nil, w.newID()), lines...)
	op.keepsOrder = true
	return op
}

func TestCrossings(t *testing.T) {
	search(t, func(w *world) {
		w.fillListsToSort()
		w.runAmidExpiry(w.drawCrossing)
	})
}
