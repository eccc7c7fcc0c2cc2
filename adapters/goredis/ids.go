package goredis

import (
	"crypto/rand"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/proto/requestid"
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

// idOfCommand returns what a caller's ID means for one command of its call.
func idOfCommand(callersID string, number int) string {
	return replaceEnding(callersID, everyNumber, "."+strconv.Itoa(number))
}

// idOfCall returns the ID under which a call gives one of its commands this one.
func idOfCall(commandID string, number int) string {
	return replaceEnding(commandID, "."+strconv.Itoa(number), everyNumber)
}

func replaceEnding(id, ending, replacement string) string {
	if rest, found := strings.CutSuffix(id, ending); found && isGenerated(id) {
		return rest + replacement
	}
	return id
}

func isGenerated(id string) bool {
	parsed, _ := requestid.Parse([]byte(id)) // a malformed one names no era
	_, named := parsed.Era()
	return named
}
