package serve

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A gateway's or Go client's waiter leaves its primary when the node ends its round, and when the partition is handed over. It comes
// back by itself, and takes its place by the time at which it began. Until then its place is kept: writes to its keys are held.
// A round names no earlier one, so a place is only a count on a key, and whoever returns there with the same deadline fills it.

const (
	// placePatience bounds how long a place is kept, and a write held. Its waiter's client may have gone.
	placePatience = time.Second
	// longestHandover bounds how long a backup remembers the places that it may inherit.
	longestHandover = 5 * time.Second
	// deadlineSlack is how much later a deadline may seem, for the time that a round has spent on its way.
	deadlineSlack = 250 * time.Millisecond
	// placesPerEntry is in bytes.
	placesPerEntry = 256 << 10
)

// A place has, on the core's clock, when its waiter's own time is over, and when it is given up in any case.
type place struct{ deadline, until time.Duration }

func (p place) end() time.Duration { return min(p.deadline, p.until) }

// keptPlaces are those of one partition.
type keptPlaces struct {
	places places
	// isHeir says that it has had some from another primary, and has not served since. inheritedAt is when it last began to.
	isHeir      bool
	inheritedAt time.Duration
}

// places has those of each key. It is nil while there are none.
type places map[string][]place

func (ps *places) add(key string, p place) {
	if *ps == nil {
		*ps = places{}
	}
	(*ps)[key] = append((*ps)[key], p)
}

// popsInRounds reports whether a request's client comes back, if its wait is ended for it.
func popsInRounds(request *call.Request) bool {
	return request.Write && request.Wait != nil && request.Wait.Mode == call.WaitOneRound && !request.Abandoned.Load()
}

// keepPlace is told of a sleeper whose round has ended. One that has just filled a place gives it back,
// since a client also cancels the rounds that have overtaken one which was refused, and sends them again.
func (a *admission) keepPlace(w *waiter) {
	now, kept := a.replica.host.now, place{w.Wait.Deadline, w.Wait.PlacedUntil}
	if popsInRounds(w.Request) && w.Wait.IsCutShort.Load() {
		kept.until = now + placePatience
	}
	if kept.end() <= now {
		return
	}
	for _, l := range w.sources {
		a.places.add(l.key, kept)
	}
	a.replica.Watch()
}

// fillPlace is told of each request that is about to start.
func (a *admission) fillPlace(p *pending) {
	if a.startKeepingPlaces(); !popsInRounds(p.Request) || p.Wait.Since == 0 || p.Wait.HasArrived || !mayWait(p.Request) || !isCommand(p.Call) {
		return
	}
	p.Wait.HasArrived = true
	isOwn := func(kept place) bool { return (min(p.Wait.Deadline, kept.until) - kept.end()).Abs() <= deadlineSlack }
	for cmd, i := &p.Call.Commands[0], 0; a.places != nil && i < cmd.SourceCount(); i++ {
		key := string(cmd.KeyAt(i))
		if kept := a.places[key]; len(kept) > 0 {
			if at := slices.IndexFunc(kept, isOwn); at >= 0 {
				p.Wait.PlacedUntil, kept[at] = kept[at].until, kept[0]
				a.setPlaces(key, kept[1:])
			}
		}
	}
}

func (a *admission) setPlaces(key string, kept []place) {
	if a.places[key] = kept; len(kept) > 0 {
		return
	}
	if delete(a.places, key); len(a.places) == 0 {
		a.places = nil
	}
	a.retry()
}

// yieldsToPlaces reports whether a request must be held, since a waiter for one of its keys is on its way back.
func (a *admission) yieldsToPlaces(p *pending) bool {
	if a.places == nil || !p.Write || p.Wait != nil || !isCommand(p.Call) || a.replica.host.now-max(p.arrived, a.inheritedAt) >= placePatience {
		return false
	}
	for key := range p.Call.Keys() {
		if len(a.places[string(key)]) > 0 && !settles(p.Request) && !a.hasOwnLock(p) {
			a.currentGate() // which reviews the held requests
			return true
		}
	}
	return false
}

// tickPlaces gives up the places that are overdue, and reports whether any are left.
func (a *admission) tickPlaces() bool {
	if a.places == nil {
		return false
	}
	a.startKeepingPlaces()
	for key, kept := range a.places {
		a.setPlaces(key, slices.DeleteFunc(kept, func(p place) bool { return p.end() <= a.replica.host.now }))
	}
	if a.held.locked.Len() > 0 { // a write's own patience may be over
		a.retry()
	}
	return a.places != nil
}

// handOverPlaces logs the places of all who wait, once in each attempt to hand the partition over. Such an entry is varints and strings:
//
//	| tag | ( key | milliseconds until the deadline ) ... |
func (a *admission) handOverPlaces() {
	r := a.replica
	switch {
	case r.lead == nil:
		return
	case !r.Draining() || r.host.Closed():
		r.lead.hasLoggedPlaces = false
		return
	case r.lead.hasLoggedPlaces || !r.MayPropose() || r.LoggedLevel() < clustermap.Level7:
		return
	}
	r.lead.hasLoggedPlaces = true
	all := a.allPlaces()
	payload := call.PlacesPayload()
	for _, key := range slices.Sorted(maps.Keys(all)) {
		for _, kept := range all[key] {
			if len(payload) >= placesPerEntry {
				r.Propose(payload)
				payload = call.PlacesPayload()
			}
			payload = wire.AppendUint(wire.AppendBytes(payload, key), uint64(max(kept.deadline-r.host.now, 0).Milliseconds()))
		}
	}
	if len(all) > 0 {
		r.Propose(payload)
	}
}

// allPlaces returns those that are kept, and those of the waiters who would come back.
func (a *admission) allPlaces() (all places) {
	for key, kept := range a.places {
		for _, p := range kept {
			all.add(key, p)
		}
	}
	if a.waiters == nil {
		return all
	}
	for _, w := range slices.SortedFunc(maps.Keys(a.waiters.all), bySeniority) {
		for i := 0; w.state != running && popsInRounds(w.Request) && i < len(w.sources); i++ {
			all.add(w.sources[i].key, place{deadline: w.Wait.Deadline})
		}
	}
	return all
}

// inheritPlaces follows the applying of another primary's entry of places.
func (a *admission) inheritPlaces(e *call.Entry, payload []byte) {
	r, h := a.replica, a.replica.host
	age := time.Duration(max(h.Now()-e.Time, 0)) * time.Millisecond
	if age >= longestHandover || r.lead != nil && e.Epoch == r.Epoch() {
		return
	}
	a.isHeir = true
	for in := wire.NewReader(payload[1:]); in.Len() > 0; {
		key, left := in.Bytes(), time.Duration(in.Uint())*time.Millisecond
		a.places.add(string(key), place{h.now - age + left, h.now - age + longestHandover})
	}
	r.Watch()
}

// startKeepingPlaces starts the wait for the inherited places' waiters, once they can return.
func (a *admission) startKeepingPlaces() {
	if !a.isHeir || !a.replica.Serving() {
		return
	}
	a.isHeir, a.inheritedAt = false, a.replica.host.now
	for _, kept := range a.places {
		for i := range kept {
			kept[i].until = a.inheritedAt + placePatience
		}
	}
}
