package goredis

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// tableLife is how often a busy client asks again for the commands and the time.
	tableLife = time.Minute
	// unknownNameDelay is how soon it does so for a name that it lacks, which an upgrade may have brought.
	unknownNameDelay = time.Second
)

// A table is the server's reply to COMMAND.
type table struct {
	specs     map[string]*spec // by name, or name|subcommand
	learnedAt time.Time
}

type spec struct {
	first, last, step                       int
	movable, readOnly, fast, hasSubcommands bool
	writes, grows, blocks, publishes        bool
	// staging has this release's flags for the command, since the table does not say what hands over work, or pops.
	staging command.Flags
}

// returnsRemoved reports whether a command may return what it removes or overwrites.
func (s *spec) returnsRemoved(args []any) bool {
	if s.staging&command.OptionReturnsData != 0 {
		return slices.ContainsFunc(args[min(len(args), 3):], func(option any) bool { return strings.EqualFold(text(option), "get") })
	}
	return s.staging&command.ReturnsData != 0
}

func (t *table) add(entries []resp.Value) {
	for _, entry := range entries {
		fields := entry.Elements
		if len(fields) < 10 {
			continue
		}
		has := func(flag string) bool {
			return slices.ContainsFunc(fields[2].Elements, func(v resp.Value) bool { return v.Text() == flag })
		}
		s := &spec{readOnly: has("readonly"), fast: has("fast"), hasSubcommands: len(fields[9].Elements) > 0}
		s.writes, s.grows, s.blocks, s.publishes = has("write"), has("denyoom"), has("blocking"), strings.HasSuffix(fields[0].Text(), "publish")
		if !has("pubsub") { // a channel is no key
			s.first, s.last, s.step, s.movable = int(fields[3].Int), int(fields[4].Int), int(fields[5].Int), has("movablekeys")
		}
		if own := command.Lookup(fields[0].Bytes); own != nil {
			s.staging = own.Flags
		}
		t.specs[fields[0].Text()] = s
		t.add(fields[9].Elements)
	}
}

// lookup returns a command's spec, or nil, and its arguments without the wrappers.
func (t *table) lookup(args []any) (*spec, []any) {
	for len(args) > 0 {
		name := strings.ToLower(text(args[0]))
		if width := wrapperWidths[name]; width > 0 && len(args) > width {
			args = args[width:]
			continue
		}
		s := t.specs[name]
		if s != nil && s.hasSubcommands && len(args) > 1 {
			s = t.specs[name+"|"+strings.ToLower(text(args[1]))]
		}
		return s, args
	}
	return nil, nil
}

// changesSettings finds the commands that could undo a later one, although no flag says that they write.
func changesSettings(args []any) bool {
	changes := []string{"acl setuser", "acl deluser", "script flush", "function load", "function delete", "function flush", "function restore"}
	return len(args) > 1 && slices.Contains(changes, strings.ToLower(text(args[0])+" "+text(args[1])))
}

var wrapperWidths = map[string]int{"once": 2, "ifversion": 2, "strict": 1}

// keys returns a command's keys. Where some are fixed and others movable the fixed ones stand for them.
func (s *spec) keys(args []any) (keys []any) {
	first, last, step := s.first, s.last, max(s.step, 1)
	switch {
	case first == 0 && s.movable:
		first, last, step = movableKeyPositions(args)
	case last < 0:
		last += len(args)
	}
	if first == last && 0 < first && first < len(args) {
		return args[first : first+1]
	}
	for i := first; 0 < i && i <= last && i < len(args); i += step {
		keys = append(keys, args[i])
	}
	return keys
}

// movableKeyPositions finds the keys that follow their count, or STREAMS. First is 0 if there is none.
func movableKeyPositions(args []any) (first, last, step int) {
	name, countAt, step := strings.ToLower(text(args[0])), 1, 1
	switch {
	case strings.HasPrefix(name, "xread"):
		first = optionAt(args, "streams") + 1
		return first, (first+len(args))/2 - 1, step
	case strings.HasPrefix(name, "eval"), strings.HasPrefix(name, "fcall"), strings.HasPrefix(name, "b"):
		countAt = 2 // behind a script or a timeout
	case name == "msetex":
		step = 2
	}
	if countAt >= len(args) {
		return 0, 0, step
	}
	count, _ := strconv.Atoi(text(args[countAt]))
	return countAt + 1, countAt + count*step, step
}

// optionAt returns the position of an option of XREAD or XREADGROUP, or else the end. A group or a consumer may have its name too.
func optionAt(args []any, option string) (at int) {
	for at = 1; at < len(args) && !strings.EqualFold(text(args[at]), option); at++ {
		if strings.EqualFold(text(args[at]), "group") {
			at += 2
		}
	}
	return at
}

// table returns the server's commands. It waits for them only if it has none, or none with one of these names.
func (a *adapter) table(ctx context.Context, cmds []redis.Cmder) (*table, error) {
	known := a.commands.Load()
	learn := func() (any, error) { return a.learn(context.WithoutCancel(ctx)) }
	if known != nil {
		age := time.Since(known.learnedAt)
		isUnknown := func(cmd redis.Cmder) bool { s, _ := known.lookup(cmd.Args()); return s == nil }
		if age < unknownNameDelay || !slices.ContainsFunc(cmds, isUnknown) {
			if age > tableLife && a.commands.CompareAndSwap(known, &table{known.specs, time.Now()}) {
				a.learning.DoChan("", learn)
			}
			return known, nil
		}
	}
	for {
		select {
		case learned := <-a.learning.DoChan("", learn):
			if _, hasDeadline := ctx.Deadline(); hasDeadline && verdictOf(learned.Err).isTransient() {
				continue
			}
			return learned.Val.(*table), learned.Err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// learn asks any server for its commands, and for what the user may know of the cluster.
func (a *adapter) learn(ctx context.Context) (*table, error) {
	commands, err := a.askAny(ctx, "COMMAND")
	if err != nil {
		return nil, err
	}
	if now, err := a.askAny(ctx, "TALLOW", "TIME"); err == nil && now.Int > 0 {
		a.clock.set(now.Int)
	}
	if info, err := a.askAny(ctx, "INFO", "tallow", "gateway"); err == nil {
		a.takeInfo(info.Text())
	}
	if a.cluster != nil {
		_, _ = a.partitionCount(ctx) // a walk reports the error
	}
	t := &table{specs: map[string]*spec{}, learnedAt: time.Now()}
	t.add(commands.Elements)
	a.commands.Store(t)
	return t, nil
}

var infoField = regexp.MustCompile(`(?m)^cluster_(id_retention_milliseconds|partitions):([1-9]\d{0,11})\r`)

func (a *adapter) takeInfo(info string) {
	for _, field := range infoField.FindAllStringSubmatch(info, -1) {
		value, _ := strconv.ParseInt(field[2], 10, 64) // it has few digits
		if field[1] == "partitions" {
			a.partitionTotal.Store(value)
		} else {
			a.retention.Store(value * int64(time.Millisecond))
		}
	}
}
