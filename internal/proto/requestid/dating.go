package requestid

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// eraMark surrounds the era in an ID that a Generator made: <unix-milliseconds>-~<era>~<text>.
const eraMark = '~'

// Dating is what the maker of an ID needs to know for a partition to accept it.
type Dating struct {
	// Time is the cluster's, in Unix milliseconds.
	Time int64
	// Era is zero unless the partition's time has been set back. Some dates then come twice, and
	// naming the era shows that an ID is not one that was run and forgotten the first time round.
	Era int64
}

// Era returns the era that the ID names. Only a Generator's IDs name one.
func (id ID) Era() (era int64, named bool) {
	dash := bytes.IndexByte(id.Text, '-')
	text := id.Text[dash+1:]
	if dash < 0 || len(text) == 0 || text[0] != eraMark {
		return 0, false
	}
	if len(text) > 2 && text[1] == '0' && text[2] == eraMark { // as nearly always
		return 0, true
	}
	digits, _, closed := bytes.Cut(text[1:], []byte{eraMark})
	era, err := strconv.ParseInt(string(digits), 10, 64)
	return era, closed && err == nil
}

// These errors refuse an ID for its date before anything is logged. Each ends with the Dating
// for another ID, which may take its place only if no earlier attempt can have run.
const (
	tooLate      = "ERR this request ID is more than a minute ahead of the server's clock"
	tooEarly     = "IDEXPIRED this request ID's date is forgotten; this attempt changed nothing, but an earlier one may have run"
	datingFormat = " (time %d, era %d)"
)

// RefuseAhead returns the error for an ID that is dated too late.
func (d Dating) RefuseAhead() string { return tooLate + fmt.Sprintf(datingFormat, d.Time, d.Era) }

// RefuseExpired returns the error for an ID whose date is forgotten.
func (d Dating) RefuseExpired() string { return tooEarly + fmt.Sprintf(datingFormat, d.Time, d.Era) }

// ParseRefusal returns the Dating in an error of RefuseAhead or RefuseExpired.
func ParseRefusal(reply string) (d Dating, ok bool) {
	for _, refusal := range [...]string{tooLate, tooEarly} {
		if rest, found := strings.CutPrefix(reply, refusal); found {
			_, err := fmt.Sscanf(rest, datingFormat, &d.Time, &d.Era)
			return d, err == nil
		}
	}
	return d, false
}
