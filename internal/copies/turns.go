package copies

import (
	"bytes"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// ErrBusy is the reply to a filler whose turn it is not.
const ErrBusy command.Error = "BUSY another copy of this key is being filled from here; ask elsewhere, or later"

const (
	// turnSilence ends the turn of a filler that has gone without a Farewell. It outlasts a hitch, since a turn that is lost breaks a chain.
	turnSilence = 2 * time.Second
	farewell    = "."
	// mostTurns bounds the keys that a process gives out at once.
	mostTurns = 16
)

// Turns lets a process serve one filler of a key at a time. Two dozen at once would take all of its time, and each would end
// only when all do, with as many times the backlog. It concerns only speed. The zero value is ready, and any goroutine may use it.
type Turns struct {
	mutex sync.Mutex
	byKey map[string]*turn
}

type turn struct {
	filler  string
	heardAt time.Duration
}

// Auditor is the filler of a lone page, which needs no turn.
const Auditor = "0"

// FillerName names a filler that can use a board in any phase, if that has some number of members. Any other name asks for an exact one.
func FillerName(random uint64, members int64) string {
	return fmt.Sprintf("%x:%x", uint32(random), members)
}

// Farewell returns the name with which a filler ends its turn. That request is refused.
func Farewell(filler string) string { return filler + farewell }

// IsFarewell reports whether a name is such a one.
func IsFarewell(filler []byte) bool { return bytes.HasSuffix(filler, []byte(farewell)) }

// MembersWanted returns the number in such a name.
func MembersWanted(filler []byte) (members int64, isNamed bool) {
	_, number, _ := bytes.Cut(filler, []byte(":"))
	members, err := strconv.ParseInt(string(number), 16, 64)
	return members, err == nil
}

// Admits reports whether a command may run. Only ZPAGE may not.
func (t *Turns) Admits(parsed *command.Command, now time.Duration) bool {
	if parsed.Spec != command.ZPage || string(parsed.Args[4]) == Auditor {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byKey, func(_ string, held *turn) bool { return now-held.heardAt >= turnSilence })
	const longestFiller = 32
	filler, held := parsed.Args[4][:min(len(parsed.Args[4]), longestFiller)], t.byKey[string(parsed.Key)]
	if IsFarewell(parsed.Args[4]) {
		if held != nil && Farewell(held.filler) == string(filler) {
			delete(t.byKey, string(parsed.Key))
		}
		return false
	}
	if held == nil && len(t.byKey) < mostTurns {
		if t.byKey == nil {
			t.byKey = map[string]*turn{}
		}
		held = &turn{filler: string(filler)}
		t.byKey[string(parsed.Key)] = held
	}
	if held == nil || held.filler != string(filler) {
		return false
	}
	held.heardAt = now
	return true
}
