package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// This file has the data of the test in cost_test.go.

// costliest has the arguments of each command, with "|" between its forms. In them, these words stand for as many arguments as the size:
// NAMES for members that the collections have, NUMBERS for those from 1, PAIRS for numbers and members, KEYS for keys that exist, ABSENT for others, and
// SETTINGS for keys and values. SIZE, HALF and FEW are numbers, TEXT and HUGE are long strings, and GUILDS is many small sets.
// A form of EXEC is a block that repeats one command as often, for each KEY or NAME.
var costliest = map[string]string{}

// A subject is a disk with collections of one size.
type subject struct {
	size int
	dir  string
}

const guildCount = 200

func newSubject(t *testing.T, size int) *subject {
	s := &subject{size, t.TempDir()}
	n := openNode(t, engine.Options{Store: records.Options{FS: vfs.Default, Dir: s.dir}})
	defer func() { n.check(n.engine.Close()) }() // or a compaction could change the files while they are copied
	n.apply(n.nextEntry(call.SettingsPayload(newestSettings)), nil)
	for _, kind := range valueTypes {
		kind.fill(n, s)
	}
	// Each flush adds a level. Once those have been compacted into one, the copies have nothing to compact.
	for tries := 0; tries < 32 && n.engine.Store().DiskStats().ReadAmplification != 1; tries++ {
		n.do("INCR {t}flushes")
		n.reopen()
	}
	return s
}

func (s *subject) hugeBytes() int { return 300 * s.size }

func (s *subject) expand(line string) (args []string) {
	line = strings.NewReplacer("SIZE", fmt.Sprint(s.size), "HALF", fmt.Sprint(s.size/2), "FEW", fmt.Sprint(s.size/200)).Replace(line)
	repeated := map[string]func(i int) []string{
		"NAMES":    func(i int) []string { return []string{playerName(i)} },
		"NUMBERS":  func(i int) []string { return []string{fmt.Sprint(i + 1)} },
		"PAIRS":    func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} },
		"KEYS":     func(i int) []string { return []string{"{t}" + playerName(i)} },
		"ABSENT":   func(i int) []string { return []string{"{t}absent:" + playerName(i)} },
		"SETTINGS": func(i int) []string { return []string{"{t}" + playerName(i), "1"} },
	}
	for word := range strings.FieldsSeq(line) {
		switch each := repeated[word]; {
		case each != nil:
			for i := range s.size {
				args = append(args, each(i)...)
			}
		case word == "GUILDS":
			for guild := range guildCount {
				args = append(args, fmt.Sprint("{t}guild", guild))
			}
		case word == "CATALOG": // no version, and large libraries
			packed, _ := script.Catalog{{Name: "large", Code: strings.Repeat("x", min(50*s.size, 1000<<10))}}.Pack()
			args = append(args, "", string(packed))
		case word == "TEXT":
			args = append(args, strings.Repeat("x", 50*s.size))
		case word == "HUGE":
			args = append(args, strings.Repeat("x", s.hugeBytes()))
		default:
			args = append(args, word)
		}
	}
	return args
}

// payloadOf gives a write a request ID, as the gateway and the Go client do.
func (s *subject) payloadOf(t *testing.T, line string) []byte {
	if repeated, isBlock := strings.CutPrefix(line, "exec "); isBlock {
		return s.blockOf(t, repeated)
	}
	cmd := parseWithID(t, s.expand(line), true)
	if cmd.Spec.Is(command.NamesScript) {
		pack(&cmd, "return KEYS")
	} else if cmd.Spec.CallsFunction() {
		cmd.ResolveFunction(command.FunctionScript("f", "#!lua name=l\nredis.register_function{function_name='f', flags={'no-writes'}, callback=function(keys) return keys end}"))
	}
	return cmd.AppendPayload(nil)
}

func (s *subject) blockOf(t *testing.T, line string) []byte {
	line, watched := strings.CutPrefix(strings.TrimSpace(line), "watched ")
	words := strings.Fields(line)
	var block command.Block
	for i := range s.size {
		args := slices.Clone(words)
		if at := slices.Index(args, "NAME"); at >= 0 {
			args[at] = playerName(i)
		} else {
			args[slices.Index(args, "KEY")] = "{t}" + playerName(i)
		}
		cmd := parseWithID(t, args, i == 0)
		err := block.Add(cmd)
		if watched && err == nil {
			err = block.Watch([]byte("{t}absent:"+playerName(i)), -(1 << 60))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return block.AppendPayload(nil)
}

func parseWithID(t *testing.T, args []string, wanted bool) command.Command {
	cmd, err := parse(args)
	if err != nil {
		t.Fatal(err)
	}
	if wanted && cmd.HasKey && cmd.Writes() {
		cmd.RequestID = fmt.Appendf(nil, "%d-costly", startTime)
	}
	return cmd
}
