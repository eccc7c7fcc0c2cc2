package command

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func words(line string) [][]byte { return bytes.Fields([]byte(line)) }

func mustParse(t testing.TB, line string) Command {
	t.Helper()
	c, err := Parse(words(line))
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return c
}

func TestTableIsConsistent(t *testing.T) {
	for _, spec := range All() {
		if Lookup([]byte(strings.ToUpper(spec.Name))) != spec || (spec.Opcode != 0 && byOpcode[spec.Opcode] != spec) {
			t.Errorf("%s shares its name or its opcode", spec.Name)
		}
		if problem := contradictionIn(spec); problem != "" {
			t.Errorf("%s %s", spec.Name, problem)
		}
	}
	for _, f := range families {
		for _, r := range f.rows {
			if r.Opcode != 0 && (r.Opcode < f.first || r.Opcode > f.last) {
				t.Errorf("%s has opcode %d, and its family has %d to %d", r.Name, r.Opcode, f.first, f.last)
			}
		}
		for name := range strings.FieldsSeq(f.leftOut.Names) {
			if Lookup([]byte(name)) != nil {
				t.Errorf("%s is both in the table and listed as left out", name)
			}
		}
	}
}

func contradictionIn(spec *Spec) string {
	const (
		kinds    = Read | Write | Local | Wrapper
		ofReads  = Brief | ReturnsRange
		ofLocals = CarriesWatch | BeforeAuth | Stateless | NeverQueued | RunsBlock
		ofWrites = MayGrow | IgnoresFreeze | AddsScores | StreamsResult | ReplacesFirstKey | SetsExpiry | OptionsSetExpiry | ReturnsData |
			OptionReturnsData | KeepsReturned | WritesIfStoring | OnlyDeletes | DeletesKeys | Renames | MovesElement | AddsMembers | AddsFields
	)
	keys := spec.Keys
	switch {
	case bits.OnesCount64(uint64(spec.Flags&kinds)) != 1:
		return "must be one of Read, Write, Local and Wrapper"
	case spec.Is(Read|Write) && (spec.Opcode == 0) != spec.Is(CarriesStep):
		return "needs an opcode, unless it carries a payload"
	case spec.Is(ofReads) && !spec.Is(Read), spec.Is(ofWrites) && !spec.Is(Write), spec.Is(ofLocals) && !spec.Is(Local):
		return "has a flag for another kind of command"
	case keys.CountAt != 0 && keys.First == 0 && keys.badCount == countErrors{}:
		return "has no errors for a bad numkeys"
	case spec.Complexity == "" || spec.Summary == "":
		return "lacks text for the reference"
	}
	return ""
}

// A new command at a released level would reach replicas that cannot apply it.
func TestReleasedLevelsGainNoCommand(t *testing.T) {
	const releasedLevel, releasedOpcodes = clustermap.Level3, 149
	count := 0
	for _, spec := range All() {
		if spec.Opcode != 0 && spec.Level <= releasedLevel {
			count++
		}
		if spec.Level > clustermap.NewestLevel {
			t.Errorf("%s could never run", spec.Name)
		}
	}
	if count != releasedOpcodes {
		t.Errorf("%d opcodes claim a released level, and %d were released", count, releasedOpcodes)
	}
}

func TestKeysAreFound(t *testing.T) {
	for line, want := range map[string]string{
		"GET a":                       "a",
		"MSET {t}a 1 {t}b 2":          "{t}a {t}b",
		"MSETEX 2 {t}a 1 {t}b 2 EX 5": "{t}a {t}b",
		"ZUNIONSTORE {t}d 2 {t}a {t}b WEIGHTS 1 2":    "{t}d {t}a {t}b",
		"LMPOP 2 {t}a {t}b LEFT":                      "{t}a {t}b",
		"SORT {t}a GET store LIMIT 0 1 STORE {t}d":    "{t}a {t}d",
		"OBJECT ENCODING a":                           "a",
		"ONCE 1799145600000-x IFVERSION 3 HSET a f v": "a",
	} {
		c := mustParse(t, line)
		keys := slices.Collect(c.Keys())
		if got := string(bytes.Join(keys, []byte(" "))); got != want || !bytes.Equal(c.Key, keys[0]) {
			t.Errorf("%s: keys %q routed by %q, want %q", line, got, c.Key, want)
		}
	}
}

func TestBadCommandsGetClearErrors(t *testing.T) {
	const id = "1799145600000-x"
	for line, want := range map[string]string{
		"":                                      "ERR unknown command",
		"NO\x1bSUCH":                            `ERR unknown command 'NO\x1bSUCH'`,
		"SWAPDB a b":                            "ERR unknown command 'SWAPDB': Tallow does not support numbered databases",
		"GET":                                   "ERR wrong number of arguments for 'get' command",
		"MGET a b":                              "CROSSSLOT",
		"ZUNION 9223372036854775807 a":          "ERR syntax error",
		"ZUNION -1 a":                           "ERR at least 1 input key is needed for 'zunion'",
		"ONCE match42 INCR a":                   "ERR invalid request ID: use <unix-milliseconds>-",
		"ONCE " + id + " PING x":                "ERR ONCE and IFVERSION need a command that acts on a key",
		"ONCE " + id + " FLUSHALL SYNC":         "ERR ONCE and IFVERSION need a command that acts on a key",
		"ONCE " + id + " ONCE " + id + " GET a": "ERR ONCE may wrap IFVERSION",
		"IFVERSION 1 ONCE " + id + " GET a":     "ERR ONCE may wrap IFVERSION",
		"IFVERSION -1 GET a":                    "ERR IFVERSION needs a version",
		"GET " + strings.Repeat("k", MaxKeyBytes+1):     "ERR key exceeds",
		"SET a " + strings.Repeat("v", MaxValueBytes+1): "ERR string exceeds",
	} {
		if _, err := Parse(words(line)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %s", line, err, want)
		}
	}
}

// TestPayloadFormatIsStable guards logs that earlier releases wrote.
func TestPayloadFormatIsStable(t *testing.T) {
	c := mustParse(t, "ONCE 17-x ZINCRBY z 25 al")
	if got, want := string(c.AppendPayload(nil)), "\x01\x07\x0417-x\xa1\x01\x06\x01z\x0225\x02al"; got != want {
		t.Errorf("payload %q, want %q", got, want)
	}
}

func TestEveryOpcodeSurvivesEncoding(t *testing.T) {
	last := *Lookup([]byte("get"))
	last.Opcode = OpcodeLimit - 1
	defer func(was *Spec) { byOpcode[last.Opcode] = was }(byOpcode[last.Opcode])
	byOpcode[last.Opcode] = &last
	var call Call
	if err := call.Decode((&Command{Spec: &last, Args: words("get k")}).AppendPayload(nil)); err != nil || call.Commands[0].Spec != &last {
		t.Errorf("got %+v, %v", call.Commands, err)
	}
}

func TestBlockSurvivesEncoding(t *testing.T) {
	var block Block
	for _, line := range []string{"IFUNCHANGED {t}w -9", "ONCE 17-x IFVERSION 0 SET {t}a 1", "PING", "GET {t}b"} {
		if err := block.Add(mustParse(t, line)); err != nil {
			t.Fatal(err)
		}
	}
	for line, want := range map[string]string{
		"GET elsewhere": "CROSSSLOT", "ONCE 17-y GET {t}a": "ERR ONCE must wrap the first", "KEYS *": "ERR 'keys' is not allowed",
	} {
		if err := block.Add(mustParse(t, line)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", line, err, want)
		}
	}
	var call Call
	if err := call.Decode(block.AppendPayload(nil)); err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprintf("%s %t %t %s=%d", call.RequestID, call.Writes, call.MayGrow, call.Watches[0].Key, call.Watches[0].Token)
	for _, c := range call.Commands {
		got += fmt.Sprintf(" %s:%t", c.Args, c.HasVersion)
	}
	if want := "17-x true true {t}w=-9 [set {t}a 1]:true [ping]:false [get {t}b]:false"; got != want {
		t.Errorf("decoded %s, want %s", got, want)
	}
}

func TestBlockIsBounded(t *testing.T) {
	var block Block
	large := mustParse(t, "SET a "+strings.Repeat("v", MaxValueBytes))
	if first, second := block.Add(large), block.Add(large); first != nil || !errors.Is(second, errCallTooLarge) || block.Len() != 1 {
		t.Errorf("two of the largest values gave %v and %v", first, second)
	}
}

func TestParsingAndDecodingDoNotAllocate(t *testing.T) {
	args := words("ONCE 1799145600000-match42-alice ZINCRBY season:7 25 alice")
	var payload []byte
	var call Call
	allocations := testing.AllocsPerRun(100, func() {
		c, err := Parse(args)
		if payload = c.AppendPayload(payload[:0]); err != nil || call.Decode(payload) != nil {
			t.Fatal("the command was refused")
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzParseThenDecode(f *testing.F) {
	f.Add([]byte("PUBSUB NUMPAT"))
	f.Add([]byte("ONCE 17-x IFVERSION 3 ZUNIONSTORE {t}d 2 {t}a {t}b"))
	f.Add([]byte("\x01\x08\x00\x01\x28\x02\x01k"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var call Call
		_ = call.Decode(input) // any bytes may be refused, but none may panic
		ScoredMember(input)
		c, err := Parse(bytes.Fields(input))
		if err != nil || c.Spec.Opcode == 0 {
			return
		}
		if err := call.Decode(c.AppendPayload(nil)); (err == nil) != c.Spec.RunsInBlocks() {
			t.Fatalf("decoding %q: %v", c.Args, err)
		} else if err != nil {
			return
		}
		if got := call.Commands[0]; got.Spec != c.Spec || got.Version != c.Version ||
			fmt.Sprintf("%q", got.Args[1:]) != fmt.Sprintf("%q", c.Args[1:]) {
			t.Errorf("%q came back as %q", c.Args, got.Args)
		}
	})
}

func TestOnlyMembersAndFieldsHaveTheLowerLimit(t *testing.T) {
	long := strings.Repeat("m", MaxMemberBytes+1)
	for line, refused := range map[string]bool{
		"SADD s a _": true, "ZADD z NX 1 _": true, "ZINCRBY z 1 _": true, "HSET h a 1 _ 2": true, "HINCRBY h _ 1": true,
		"HSET h a _": false, "RPUSH l _": false, "SET k _": false, "SISMEMBER s _": false, "HDEL h _": false,
	} {
		if _, err := Parse(words(strings.Replace(line, "_", long, 1))); (err != nil) != refused {
			t.Errorf("%s with a long _: %v", line, err)
		}
		if _, err := Parse(words(strings.Replace(line, "_", long[1:], 1))); err != nil {
			t.Errorf("%s at the limit: %v", line, err)
		}
	}
}

func TestEveryCommandThatSpansPartitionsSaysHowToMerge(t *testing.T) {
	for _, spec := range All() {
		if spec.Is(PerPartition) && spec.Merge == NoMerge {
			t.Errorf("%s runs on every partition, but has no merge", spec.Name)
		}
		if !spec.Is(PerPartition) && spec.Merge != NoMerge && spec.Keys.Last != -1 {
			t.Errorf("%s has a merge, but no list of keys to split", spec.Name)
		}
	}
}
