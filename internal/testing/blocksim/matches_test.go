package blocksim

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

var (
	formsOfPlayers = []string{
		"INCRBY $w $n", "INCRBY $w $n", "INCRBY {ana}gold $n", "INCRBY {ana}gems $n", "GET $w", "SET $w $n", "RPUSH $q $n",
		"INCR $t", "GET $t", "GET $t", "SET $t $n PX 3", "SET $t $n PX 9",
	}
	formsAlone = []string{"GET $w", "INCRBY $w $n", "GET $t", "GET $t", "INCR $t", "SET $t $n PX 6", "ZINCRBY " + weekBoard + " $n ana"}
	// These use several keys of one slot.
	blocksOfAna = [][]string{{"GET {ana}gold", "GET {ana}gems"}, {"INCRBY {ana}gold $n", "INCRBY {ana}gems $n"}, {"GET {ana}ticket", "INCRBY {ana}gold $n"}}
)

func (w *world) fillAll(forms ...string) (lines []string) {
	for _, form := range forms {
		lines = append(lines, w.fill(form))
	}
	return lines
}

// drawAmidMatches mostly draws a block that begins on some boards. The rest are trades, and calls on the same keys.
func (w *world) drawAmidMatches(boards ...[]string) *operation {
	id := pick(w, nil, w.newID(), w.newID(), requestid.Kept(w.newID(), requestid.MaxKeepSeconds))
	switch w.IntN(12) {
	case 0, 1, 2, 3:
		return w.newOperation(id, w.fill(pick(w, formsAlone...)))
	case 4:
		op := w.newOperation(id, w.fillAll(pick(w, blocksOfAna...)...)...)
		op.isInOneSlot, op.keepsOrder = true, true
		return op
	case 5:
		if w.pipelines && w.IntN(3) == 0 {
			return w.newOperation(nil, w.fillAll("GET $w", "GET $w")...)
		}
		op := w.newOperation(id, w.fillAll("INCRBY $w $n", "INCRBY $w $n")...)
		if !w.pipelines || w.IntN(2) == 0 {
			w.addGuard(op)
		}
		return op
	}
	onBoard, onPlayer := "ZINCRBY", func() string { return pick(w, formsOfPlayers...) }
	if w.IntN(5) == 0 {
		id, onBoard, onPlayer = nil, "ZSCORE", func() string { return pick(w, "GET $w", "GET $t") }
	}
	var forms []string
	for _, board := range pick(w, boards...) {
		forms = append(forms, onBoard+" "+board+map[bool]string{true: " $n"}[onBoard == "ZINCRBY"]+" ana")
	}
	for range 1 + w.IntN(4) {
		forms = append(forms, onPlayer())
	}
	op := w.newOperation(id, w.fillAll(forms...)...)
	op.keepsOrder = true
	return op
}

func amidMatches(w *world) {
	w.faultsEnd, w.roughness, w.processes = w.upTo(time.Second), pick(w, 0, 0.05, 0.2, 1), make([]*process, w.IntN(3))
	for _, p := range w.partitions {
		p.skew = pick(w, 0, w.Int64N(6))
	}
	boards := pick(w, [][]string{{"board"}}, [][]string{{hotBoard, weekBoard}}, [][]string{{"board", weekBoard, hotBoard}}, [][]string{{"board"}, {hotBoard}})
	for range 4 + w.IntN(8) {
		w.startClient(4, func() *operation { return w.drawAmidMatches(boards...) }, func(*operation) { w.counts["operations"]++ })
	}
	if w.IntN(4) > 0 {
		w.run(settling)
		return
	}
	w.after(w.upTo(40*time.Millisecond), w.cut)
	w.run(settling)
}

func TestMatches(t *testing.T) { search(t, amidMatches) }

func TestBlocksInPipelines(t *testing.T) {
	search(t, func(w *world) {
		w.pipelines = true
		amidMatches(w)
	})
}

// cut ends the world as a backup would find it: what is not applied is lost, the committed shares run, and the others are dropped.
func (w *world) cut() {
	w.events, w.busyClients, w.faultsEnd = nil, 0, 0
	var records [partitionCount]*twophase.Records
	for id := range records {
		records[id] = w.machine.Blocks(clustermap.PartitionID(id))
	}
	for id, own := range records {
		p := w.partitions[id]
		finishes := own.Finishes(func(lock *twophase.Lock) *twophase.Records { return records[lock.Pivot.Partition(partitionCount)] })
		w.counts["shares that a cut runs"] += len(finishes)
		for _, lock := range own.Locks() {
			finishes = append(finishes, twophase.Step{Kind: twophase.Finish, Slot: lock.Slot, Attempt: lock.Attempt})
		}
		for _, finish := range finishes {
			grant := ampleGrant
			grant.StoppedAt = w.machine.Store().Partition(p.id).Settings().DiskGrant.StoppedAt
			entry := call.Entry{Time: max(w.machine.Store().Partition(p.id).Time(), finish.Turn.Time)}
			w.machine.apply(p.id, entry, call.New(call.GrantPayload(grant)), nil)
			w.machine.apply(p.id, entry, call.New(finish.AppendPayload(nil, nil)), nil)
		}
		w.history.expire(p.id, 0)
	}
}

// However many matches have the same player, none waits for another's locks, and single commands on that player take their turns among them.
func TestMatchesOfOnePlayerDoNotWaitForEachOther(t *testing.T) {
	const clients, rounds = 100, 4
	must(0, withMachine(func(m *machine) {
		play(t, m, 1, map[string]int{}, func(w *world) {
			var longest time.Duration
			draw := func() *operation {
				if w.IntN(4) == 0 {
					return w.newOperation(w.newID(), w.fill("INCRBY ben $n"))
				}
				return w.newOperation(w.newID(), w.fillAll("ZINCRBY board $n ana", "INCRBY ben $n", "INCRBY $w $n")...)
			}
			for range clients {
				w.startClient(rounds, draw, func(op *operation) { longest = max(longest, w.now-op.began) })
			}
			if w.run(settling); longest > 20*time.Millisecond || w.counts["decisions locked"]+w.counts["decisions aborted"] > 0 {
				w.fail("no progress", "an operation has taken %v of simulated time, with %v", longest, w.counts)
			}
		})
	}))
}
