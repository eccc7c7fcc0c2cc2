package goredis

import (
	"crypto/rand"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The request IDs of a call share a stem, and end with their command's number in the call.
// So the stem with everyNumber names them all, and a whole pipeline can be repeated under that.
const everyNumber = ".*"

// A stem is drawn anew for each round until one of its IDs may have been used.
type stem struct {
	date, name string
	isFixed    bool
}

func (s *stem) refresh(c *clock) {
	if !s.isFixed {
		s.date, s.name = strconv.FormatInt(c.dating(0).Time, 10), rand.Text()[:16]
	}
}

func (s *stem) id(era int64, number int) string {
	return s.date + "-~" + strconv.FormatInt(era, 10) + "~" + s.name + "." + strconv.Itoa(number)
}

// These take the ID of a command and that of a call apart. The first may end with the length of a wait's round.
// The second then lists the number and ending of each such command.
var (
	commandID = regexp.MustCompile(`^(\d+-~\d+~.*)\.(\d+)(w\d+)?$`)
	callID    = regexp.MustCompile(`^(\d+-~\d+~.*)\.\*((?:,\d+w\d+)*)$`)
)

// idOfCommand returns what a caller's ID means for one command of its call.
func idOfCommand(callersID string, number int) string {
	parts := callID.FindStringSubmatch(callersID)
	if parts == nil {
		return callersID
	}
	own := strconv.Itoa(number)
	for wait := range strings.SplitSeq(parts[2], ",") {
		if strings.HasPrefix(wait, own+"w") {
			return parts[1] + "." + wait
		}
	}
	return parts[1] + "." + own
}

// idOfCall returns the ID under which a repeat of the call gives these writes their IDs again, if there is one.
// A caller's ID can't serve unless all the call's writes have one, since the others would come to share it.
func idOfCall(effects, call []*request) string {
	lacksID := func(r *request) bool { return r.writes && len(r.slots) > 0 && !r.callersID }
	if slices.ContainsFunc(call, lacksID) && slices.ContainsFunc(effects, func(r *request) bool { return r.callersID }) {
		return ""
	}
	var ids, waits []string
	for _, r := range effects {
		id := r.id
		if parts := commandID.FindStringSubmatch(id); parts != nil && parts[2] == strconv.Itoa(r.number) {
			if id = parts[1] + everyNumber; parts[3] != "" {
				waits = append(waits, parts[2]+parts[3])
			}
		}
		ids = append(ids, id)
	}
	if ids = slices.Compact(ids); len(ids) != 1 {
		return ""
	}
	return strings.Join(append(ids, waits...), ",")
}
