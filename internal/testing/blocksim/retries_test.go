package blocksim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// In these blocks, @ stands for the key that a rehearsal gives a script. Those on two hot boards can run only without a watch.
var (
	purchases = [][]string{
		{"INCRBY $w $n", "ZINCRBY " + hotBoard + " $n ana"},
		{"INCRBY $w $n", "INCRBY $w $n"},
		{"INCRBY $w $n", "EVAL return(7) @", "ZINCRBY " + hotBoard + " $n ana"},
		{"ZINCRBY board $n ana", "EVAL return(7) @", "INCRBY $w $n"},
		{"EVAL return(redis.call('incr',KEYS[1])+redis.call('incr',KEYS[2])+redis.call('zincrby',ARGV[1],1,'ana')) 2 max eve " + hotBoard, "ECHO done"},
	}
	purchasesOnTwoBoards = [][]string{
		{"ZINCRBY " + hotBoard + " $n ana", "STRICT ZINCRBY " + weekBoard + " $n ana"},
		{"INCRBY max $n", "ZINCRBY " + weekBoard + " $n ana", "ZINCRBY " + hotBoard + " $n ana"},
	}
)

// A purchase is an operation under a kept ID that is sent again and again, each time after all but its request has changed.
type purchase struct {
	*operation
	forms    []string
	mayWatch bool
	// left is how much longer its ID must last at least, once it has run.
	left time.Duration
}

// alone runs an operation to its end, with faults of some roughness.
func (w *world) alone(op *operation, roughness float64) {
	op.began, op.keepsOrder = w.now, true
	w.faultsEnd, w.roughness = w.now+30*time.Millisecond, roughness
	w.startClient(1, func() *operation { return op }, func(*operation) {})
	w.run(settling)
}

// stepClocks has every partition follow a step forward, as if it had logged each of the world's steps so far.
func (w *world) stepClocks(step, total time.Duration) {
	w.now += step
	stepped := settings
	stepped.ClockEpoch, stepped.ClockStepped = clustermap.Version(1+total/time.Hour), total.Milliseconds()
	for _, p := range w.partitions {
		w.machine.apply(p.id, call.Entry{Time: p.clock()}, call.New(call.SettingsPayload(stepped)), nil)
	}
}

// vary changes all that may differ between a request's attempts, and returns its KEEP.
func (w *world) vary(p *purchase) (keep time.Duration) {
	lines := slices.Clone(p.forms)
	for i := range lines {
		lines[i] = strings.Replace(lines[i], "@", pick(w, "0", "AT board", "AT:5 queue", "AT {ana}rate"), 1)
	}
	keep = pick(w, time.Minute, 3*time.Hour, 100*time.Hour)
	p.commands = w.newOperation(requestid.Kept([]byte("receipt"), int64(keep.Seconds())), lines...).commands
	p.watches, p.guards, p.user = nil, nil, pick(w, "", "game", "shop")
	if p.mayWatch && w.IntN(2) == 0 {
		key := pick(w, hotBoard, "ben", string(p.commands[0].Key))
		p.watches, p.guards = []command.Watch{{Key: []byte(key), Token: math.MaxInt64}}, []guard{{key, -1}}
	}
	return keep
}

func retryingAfterChanges(w *world) {
	p := &purchase{mayWatch: w.IntN(3) > 0}
	if p.forms = w.fillAll(pick(w, purchasesOnTwoBoards...)...); p.mayWatch {
		p.forms = w.fillAll(pick(w, purchases...)...)
	}
	p.operation, w.processes = w.newOperation(nil, p.forms...), make([]*process, w.IntN(2))
	var stepped time.Duration
	w.stepClocks(0, 0)
	for round := range 6 {
		board := pick(w, hotBoard, weekBoard)
		w.alone(w.newOperation(nil, pick(w, "DEL "+board, "ZINCRBY "+board+" 1 bo", "ZINCRBY "+board+" 1 bo")), 0)

		began, hadRun, keep := w.now, len(p.runs) > 0, w.vary(p)
		roughness, before := pick(w, 0, 0, 1.0), w.counts["decisions aborted"]
		w.alone(p.operation, roughness)
		mostDecisions := 2 + 2*3*(round+1) // two for each referral, of which a transaction may add three
		if aborted := w.counts["decisions aborted"] - before; roughness == 0 && aborted > mostDecisions {
			w.fail("no progress", "%v has taken %d decisions", p.operation, aborted)
		}
		if !hadRun {
			p.left = keep
		}
		wait := (p.left - time.Minute) * 9 / 10 // the minute is for the attempts themselves
		if p.left -= w.now - began; len(p.runs) > 0 && p.left < 30*time.Second {
			return
		} else if w.IntN(3) == 0 {
			stepped += 200 * time.Hour
			w.stepClocks(200*time.Hour, stepped)
		} else if wait > 0 {
			w.now, p.left = w.now+wait, p.left-wait
		}
	}
}

func TestRetriesAfterAllButTheRequestHasChanged(t *testing.T) { search(t, retryingAfterChanges) }
