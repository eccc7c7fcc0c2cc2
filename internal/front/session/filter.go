package session

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

type condition func(*Listing) bool

// A Filter picks connections for CLIENT LIST and KILL. It has a condition for each option, of which the last counts.
type Filter map[string]condition

// Matches reports whether all conditions hold.
func (f Filter) Matches(l *Listing) bool {
	for _, holds := range f {
		if !holds(l) {
			return false
		}
	}
	return true
}

// textOptions are those that compare one field.
var textOptions = map[string]func(*Listing) string{
	"addr":     func(l *Listing) string { return l.remoteAddr },
	"laddr":    func(l *Listing) string { return l.localAddr },
	"name":     func(l *Listing) string { return l.name },
	"user":     func(l *Listing) string { return l.user },
	"lib-name": func(l *Listing) string { return l.library },
	"lib-ver":  func(l *Listing) string { return l.libraryVersion },
	"ip": func(l *Listing) string {
		host, _, _ := net.SplitHostPort(l.remoteAddr)
		return host
	},
}

// ParseFilter reads Valkey's options.
func (s *Session) ParseFilter(words []string) (Filter, error) {
	filter := Filter{}
	for len(words) > 0 {
		name := strings.ToLower(words[0])
		option, negated := strings.CutPrefix(name, "not-")
		if len(words) < 2 || negated && slices.Contains([]string{"skipme", "maxage", "idle"}, option) {
			return nil, command.Error(errSyntax)
		}
		var holds condition
		var err error
		if option == "id" {
			holds, words, err = parseIDs(words[1:])
		} else {
			holds, err = s.parseCondition(option, words[1])
			words = words[2:]
		}
		if err != nil {
			return nil, err
		}
		filter[name] = func(l *Listing) bool { return holds(l) != negated }
	}
	return filter, nil
}

func parseIDs(words []string) (holds condition, rest []string, err error) {
	ids := map[uint64]bool{}
	for ; len(words) > 0; words = words[1:] {
		id, notNumber := strconv.ParseInt(words[0], 10, 64)
		if notNumber != nil {
			break
		} else if id < 1 {
			return nil, nil, command.Error("ERR client-id should be greater than 0")
		}
		ids[uint64(id)] = true
	}
	if len(ids) == 0 {
		err = command.Error(errSyntax)
	}
	return func(l *Listing) bool { return ids[l.ID] }, words, err
}

func (s *Session) parseCondition(option, value string) (condition, error) {
	switch word := strings.ToLower(value); option {
	case "skipme":
		return func(l *Listing) bool { return word == "no" || l.ID != s.id }, unless(word == "yes" || word == "no", errSyntax)
	case "type": // replicas use no client's connection
		isKnown := slices.Contains([]string{"normal", "pubsub", "master", "primary", "slave", "replica"}, word)
		return func(l *Listing) bool {
				return word == "normal" && !l.subscribes() || word == "pubsub" && l.subscribes()
			},
			unless(isKnown, "ERR Unknown client type %s", command.Quote([]byte(value)))
	case "maxage":
		return parseSeconds(option, value, func(l *Listing) time.Duration { return l.age })
	case "idle":
		return parseSeconds(option, value, func(l *Listing) time.Duration { return l.Idle })
	case "flags":
		return func(l *Listing) bool { return strings.Trim(value, l.flags()) == "" },
			unless(len(value) <= maxLabelBytes && strings.Trim(value, "OSMPxbtRBdcuAUreTIiEN") == "", "ERR Unknown flags found in the provided filter: %.128s", value)
	case "capa":
		return func(*Listing) bool { return value == "" }, unless(strings.Trim(value, "r") == "", "ERR Unknown capa found in the provided filter: %.128s", value)
	case "db":
		database, err := strconv.ParseUint(value, 10, 31)
		return func(*Listing) bool { return database == 0 }, unless(err == nil, "ERR DB is not an integer or out of range")
	}
	field := textOptions[option]
	if field == nil {
		return nil, command.Error(errSyntax)
	}
	exists := option != "user" || s.host.config.Users.Current().Table[value] != nil
	return func(l *Listing) bool { return value != "" && field(l) == value }, unless(exists, "ERR No such user %s", command.Quote([]byte(value)))
}

func parseSeconds(option, value string, field func(*Listing) time.Duration) (condition, error) {
	least, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return nil, command.Error("ERR " + option + " is not an integer or out of range")
	}
	return func(l *Listing) bool { return int64(field(l)/time.Second) >= least }, unless(least > 0, "ERR %s should be greater than 0", option)
}

func unless(isValid bool, format string, args ...any) error {
	if isValid {
		return nil
	}
	return command.Error(fmt.Sprintf(format, args...))
}
