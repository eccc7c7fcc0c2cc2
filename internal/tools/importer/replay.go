package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/tools/importer/rdb"
)

// A source sends its replicas only commands that took effect, with chance and time taken out:
// SPOP comes as SREM, a script as its writes, and an expiry as Unix time.

var (
	errResharding    = errors.New("slots are moving between the source's masters, which an import cannot follow")
	errStrayKey      = errors.New("this master has a key of another's slot, which no client sees and which would overwrite the true one; delete it there with CLUSTER FLUSHSLOT")
	errOtherDatabase = errors.New("it brings in data from another database")
)

// replay does in Tallow what one of the source's commands did there. Its name is in upper case.
func (s *shard) replay(ctx context.Context, args []string) (err error) {
	switch args[0] {
	case "PING", "REPLCONF", "PUBLISH", "SPUBLISH", "SCRIPT", "FUNCTION", "PFCOUNT":
		return nil
	case "SELECT":
		s.selected, err = strconv.Atoi(args[len(args)-1])
		return err
	case "RESTORE-ASKING", "CLUSTER":
		return errResharding
	}
	if args, err = s.withinDatabase(args); err != nil || args == nil {
		return err
	}
	isExpiry := s.isExpiry(args)
	if s.thinned = nil; !isExpiry {
		s.writes.Add(1)
		s.lastWrite.Store(s.in.offset)
	} else if args[0] == "HDEL" {
		s.thinned = args[1:2]
	}
	switch args[0] {
	case "FLUSHALL", "FLUSHDB":
		return s.clear(ctx)
	case "RESTORE":
		return refusal(args, s.restore(ctx, args))
	case "SET":
		args = withoutComparison(args)
	case "DELEX": // Redis's DEL with a comparison, if any
		args = append([]string{"DEL"}, args[1:min(len(args), 2)]...)
	}
	parsed, err := parse(args)
	var keys []string
	for key := range parsed.Keys() {
		if err := s.checkOwns(string(key)); err != nil {
			return refusal([]string{args[0], string(key)}, err)
		}
		delete(s.untouched, string(key))
		if keys = append(keys, string(key)); !canHold(parsed.Spec, args) {
			s.doubt(string(key))
		}
	}
	if isLeftOut, err := s.noteDoubts(ctx, args, keys); isLeftOut || err != nil {
		return err
	}
	switch {
	case errors.Is(err, command.ErrCrossSlot):
		return s.replayAcrossSlots(ctx, s.adapt(args))
	case err != nil:
		return refusal(args, err)
	case s.mayKeepEmptyHash(args):
		return s.batch.addAll(ctx, [][]string{s.adapt(args), {"EXISTS", args[1]}})
	}
	return s.batch.add(ctx, s.adapt(args)...)
}

// withinDatabase returns what a command does to the imported database, or nil if that is nothing.
func (s *shard) withinDatabase(args []string) ([]string, error) {
	own, isSelected := strconv.Itoa(s.source.database), s.selected == s.source.database
	name, db := args[0], 0
	if name == "COPY" {
		db = optionAt(args, 3, "DB")
	}
	switch {
	case db > 0 && args[db+1] != own:
		return nil, nil
	case db > 0 && isSelected:
		return slices.Delete(args, db, db+2), nil
	case db > 0, name == "SWAPDB" && slices.Contains(args, own), name == "MOVE" && len(args) > 2 && args[2] == own:
		return nil, refusal(args, errOtherDatabase)
	case name == "MOVE" && len(args) > 2 && isSelected:
		return []string{"DEL", args[1]}, nil
	case name == "FLUSHALL", isSelected && name != "SWAPDB":
		return args, nil
	}
	return nil, nil
}

// optionAt finds a word that a value follows, from a position on. It returns 0 if there is none.
func optionAt(args []string, from int, word string) int {
	for i := from; i < len(args)-1; i++ {
		if strings.EqualFold(args[i], word) {
			return i
		}
	}
	return 0
}

// isExpiry reports whether a command only deletes what is due.
func (s *shard) isExpiry(args []string) bool {
	var expiries map[string]int64
	switch {
	case args[0] == "DEL", args[0] == "UNLINK":
		if slices.Equal(args[1:], s.thinned) {
			return true
		}
		expiries, args = s.holds.keys, args[1:]
	case args[0] == "HDEL" && len(args) > 2:
		expiries, args = s.holds.fields[args[1]], args[2:]
	default:
		return false
	}
	return !slices.ContainsFunc(args, func(name string) bool {
		at, expires := expiries[name]
		return !expires || !s.isDue(at)
	})
}

func (s *shard) isDue(at int64) bool { return s.source.deadlines.isDue(at, s.clockLead()) }

// adapt tells holds of a command's expiries, and removes the options that only a replica would accept.
func (s *shard) adapt(args []string) []string {
	switch args[0] {
	case "PEXPIREAT": // any condition was met, and might not be by a held expiry
		return []string{args[0], args[1], s.holds.ofKeys(number(args[2]), args[1])}
	case "SET":
		replaceExpiry(args[3:], func(at int64) string { return s.holds.ofKeys(at, args[1]) })
	case "MSETEX":
		options := 2 + 2*number(args[1])
		replaceExpiry(args[options:], func(at int64) string { return s.holds.ofKeys(at, fieldsOf(args[2:options])...) })
		// Any condition was met, and might not be by a key whose expiry is held.
		isCondition := func(word string) bool { return strings.EqualFold(word, "NX") || strings.EqualFold(word, "XX") }
		return append(args[:options], slices.DeleteFunc(args[options:], isCondition)...)
	case "HPEXPIREAT":
		args[2] = s.holds.ofFields(args[1], number(args[2]), args[optionAt(args, 3, "FIELDS")+2:]...)
	case "HSETEX":
		pairs := optionAt(args, 2, "FIELDS") + 2
		replaceExpiry(args[2:pairs], func(at int64) string { return s.holds.ofFields(args[1], at, fieldsOf(args[pairs:])...) })
	case "PERSIST":
		delete(s.holds.keys, args[1])
	case "DEL", "UNLINK":
		for _, key := range args[1:] {
			s.holds.forget(key)
		}
	case "COPY":
		s.holds.copy(args[1], args[2])
	case "RENAME", "RENAMENX":
		s.holds.copy(args[1], args[2])
		s.holds.forget(args[1])
	case "HDEL":
		for _, field := range args[2:] {
			delete(s.holds.fields[args[1]], field)
		}
	case "XADD", "XTRIM":
		return withoutTrimLimit(args)
	}
	return args
}

// canHold reports whether adapt knows each expiry that a command may set. Otherwise the key must be fetched,
// or Tallow would expire it by itself, and holds would give it back its earlier expiry.
func canHold(spec *command.Spec, args []string) bool {
	switch args[0] {
	case "PEXPIREAT":
		return true
	case "HPEXPIREAT":
		return endsInFields(args, 3, 1)
	case "SET":
		return !isRelative(args[3:])
	case "MSETEX":
		return !isRelative(args[2+2*number(args[1]):])
	case "HSETEX":
		return endsInFields(args, 2, 2) && !isRelative(args[2:optionAt(args, 2, "FIELDS")])
	}
	return !spec.Is(command.SetsExpiry | command.OptionsSetExpiry)
}

// endsInFields is false for the other orders of words that Redis accepts. Each field takes up so many.
func endsInFields(args []string, from int, width int64) bool {
	at := optionAt(args, from, "FIELDS")
	return at > 0 && int64(len(args)-at-2) == width*number(args[at+1])
}

// expiryOptions returns the places of the words that precede a time. A client may repeat one.
func expiryOptions(options []string) (places []int) {
	for i := 0; i < len(options)-1; i++ {
		switch strings.ToUpper(options[i]) {
		case "EX", "PX", "EXAT", "PXAT":
			places = append(places, i)
		}
	}
	return places
}

func isRelative(options []string) bool {
	return slices.ContainsFunc(expiryOptions(options), func(i int) bool {
		return strings.EqualFold(options[i], "EX") || strings.EqualFold(options[i], "PX")
	})
}

// replaceExpiry takes options that are not relative, and leaves them in milliseconds.
func replaceExpiry(options []string, replace func(at int64) string) {
	for _, i := range expiryOptions(options) {
		at := number(options[i+1])
		if strings.EqualFold(options[i], "EXAT") {
			at *= 1000
		}
		options[i], options[i+1] = "PXAT", replace(at)
	}
}

// number reads one that the source has checked.
func number(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// withoutComparison drops what a SET asks of the old value. That was met, and Tallow lacks some of Redis's comparisons.
func withoutComparison(args []string) []string {
	for i := 3; i < len(args)-1; i++ {
		switch strings.ToUpper(args[i]) {
		case "IFEQ", "IFNE", "IFDEQ", "IFDNE":
			return withoutComparison(slices.Delete(args, i, i+2))
		}
	}
	return args
}

// withoutTrimLimit drops the LIMIT that is left over when the source makes a trim exact.
func withoutTrimLimit(args []string) []string {
	for i := 2; i < len(args)-1; i++ {
		switch strings.ToUpper(args[i]) {
		case "LIMIT":
			return slices.Delete(args, i, i+2)
		case "MAXLEN", "MINID":
			if i++; args[i] == "=" {
				i++
			}
		case "NOMKSTREAM":
		default:
			return args
		}
	}
	return args
}

// split returns commands of one key each that do what a command has done, or nil if that depends on the data.
func split(args []string) (parts [][]string) {
	switch args[0] {
	case "DEL", "UNLINK":
		for _, key := range args[1:] {
			parts = append(parts, []string{"DEL", key})
		}
	case "MSET", "MSETNX":
		for pair := range slices.Chunk(args[1:], 2) {
			parts = append(parts, append([]string{"SET"}, pair...))
		}
	case "SMOVE":
		return [][]string{{"SREM", args[1], args[3]}, {"SADD", args[2], args[3]}}
	}
	return parts
}

func (s *shard) replayAcrossSlots(ctx context.Context, args []string) error {
	if parts := split(args); parts != nil {
		return s.batch.addAll(ctx, parts)
	}
	if err := s.batch.flush(ctx); err != nil {
		return err
	}
	replies, err := s.block(ctx, client.Command{args})
	return refusal(args, cmp.Or(err, firstError(replies)))
}

// restore takes RESTORE key expiry payload.
func (s *shard) restore(ctx context.Context, args []string) error {
	if len(args) < 4 {
		return command.WrongArity("restore")
	}
	return s.replace(ctx, args[1], args[3], number(args[2]))
}

// replace gives a key the value in a payload of DUMP.
func (s *shard) replace(ctx context.Context, key, payload string, expiresAt int64) error {
	value, typeName, err := rdb.OpenDump(payload)
	if err := cmp.Or(err, s.checkOwns(key)); err != nil {
		return err
	}
	if err := s.drop(ctx, key); err != nil {
		return err
	}
	return s.loadKey(ctx, rdb.Key{Name: key, Type: typeName, ExpiresAt: expiresAt}, value)
}

func (s *shard) drop(ctx context.Context, key string) error {
	s.holds.forget(key)
	delete(s.untouched, key)
	delete(s.gone, key)
	return s.batch.add(ctx, "DEL", key)
}
