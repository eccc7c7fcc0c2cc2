package blocksim

import (
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// Each form has the commands of one slot, so that its share holds its keys alone.
var formsOfLoneShares = []string{
	"GET ben; DEL ben", "GET max; SET max $n", "GET {ana}ticket; INCR {ana}ticket", "GET {ben}ticket; SET {ben}ticket $n PX 4",
	"RENAME {ana}gold {ana}gems", "RENAMENX {ana}gems {ana}gold", "DELIFEQ $w 1", "GETEX $w", "BITCOUNT $w",
	"LRANGE queue 0 -1; LTRIM queue 1 -1", "LPOS $q 1", "LREM $q 0 1", "LINSERT $q BEFORE 1 $n",
	"ZREMRANGEBYRANK " + weekBoard + " 0 -2",
}

// TestMatchesWithLoneShares mixes such matches with all that TestMatches has.
func TestMatchesWithLoneShares(t *testing.T) {
	search(t, func(w *world) {
		w.faultsEnd, w.roughness, w.processes = w.upTo(time.Second), pick(w, 0, 0.05, 0.2, 1), make([]*process, w.IntN(3))
		w.pipelines = w.IntN(2) == 0
		boards := pick(w, []string{"board"}, []string{hotBoard, weekBoard})
		draw := func() *operation {
			if w.IntN(2) == 0 {
				return w.drawAmidMatches(boards)
			}
			var forms []string
			for _, board := range boards {
				forms = append(forms, "ZINCRBY "+board+" $n ana")
			}
			forms = append(append(forms, strings.Split(pick(w, formsOfLoneShares[:len(formsOfLoneShares)-2+len(boards)]...), ";")...), pick(w, formsOfPlayers...))
			op := w.newOperation(pick(w, nil, w.newID(), requestid.Kept(w.newID(), requestid.MaxKeepSeconds)), w.fillAll(forms...)...)
			op.keepsOrder = true
			return op
		}
		for range 4 + w.IntN(6) {
			w.startClient(4, draw, func(*operation) { w.counts["operations"]++ })
		}
		w.run(settling)
	})
}
