package values

// A stream numbers its pages as it grows, so a command that goes through entries or deliveries meets nearby numbers in turn.
// It may do so in a few trees at once. Once it has waited twice in one neighbourhood, the next pages there are loaded together.
const (
	mostTrails                  = 6
	nearPages                   = 16
	firstWindow, greatestWindow = 16, 256
)

// A trail is where a command has been waiting for pages.
type trail struct {
	// latest is the last page that it has waited for, and window how many were loaded beyond that.
	latest, window int64
}

// loadAhead follows a wait for a page.
func (k *streamPages) loadAhead(number int64) {
	for i := range min(k.trailCount, mostTrails) {
		t := &k.trails[i]
		step := int64(1)
		if number < t.latest {
			step = -1
		}
		if (number-t.latest)*step > t.window+nearPages {
			continue
		}
		t.latest, t.window = number, min(max(4*t.window, firstWindow), greatestWindow)
		k.tx.loadItems(1, int(t.window)+1, func(i int, batch *Batch) {
			if next := number + int64(i)*step; next >= 0 {
				batch.AddMember(k.Key, pageName(uint64(next)))
			}
		})
		return
	}
	k.trails[k.trailCount%mostTrails] = trail{latest: number}
	k.trailCount++
}
