package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	seedFlag  = flag.Uint64("seed", 1, "seed of the random command sequences")
	stepsFlag = flag.Int("steps", 6000, "commands in each random sequence")
)

// traps returns the lines of testdata/traps*.txt. A family may add a file of its own.
func traps(t *testing.T) (lines string) {
	paths, _ := filepath.Glob("testdata/traps*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata has no traps")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		lines += string(text) + "flushall\n"
	}
	return lines
}

// pair sends the same commands to the engine and to Valkey, and compares.
type pair struct {
	*testing.T
	tallow *node
	valkey *valkey
	// pinned is the expiry that keys are given once theirs has been compared, so
	// that GT and LT do not depend on the millisecond in which each side ran.
	pinned     string
	mismatches int
	// small says that both sides keep hashes in the order of insertion.
	small bool
}

// inEveryMode runs a test in both protocols, on small and on large encodings.
func inEveryMode(t *testing.T, test func(p *pair, seed uint64, population int)) {
	small := []string{"--hash-max-listpack-value", "8192"}
	large := strings.Fields(`--hash-max-listpack-entries 0 --set-max-listpack-entries 0 --set-max-intset-entries 0
		--zset-max-listpack-entries 0 --list-max-listpack-size 4`)
	for i, mode := range []struct {
		protocol           resp.Protocol
		population, packed int
		streamed           int
		settings           []string
	}{
		{resp.RESP2, 8, 0, 0, small}, {resp.RESP3, 8, 0, 0, small}, {resp.RESP2, 8, 2, 0, large}, {resp.RESP3, 400, 2, 0, large},
		{resp.RESP3, 8, 2, 1, large}, {resp.RESP2, 400, 2, 3, large},
	} {
		t.Run(fmt.Sprintf("RESP%d,members=%d,large=%t,streamed=%d", mode.protocol, mode.population, mode.packed != 0, mode.streamed), func(t *testing.T) {
			t.Parallel()
			packing := values.Packing{Elements: mode.packed, UnorderedHashes: mode.packed != 0, StreamedElements: mode.streamed}
			p := &pair{
				T:      t,
				valkey: startValkey(t, mode.protocol, mode.settings...),
				tallow: newNode(t, engine.Options{Packing: packing}),
				small:  mode.packed == 0,
				pinned: strconv.FormatInt(time.Now().Add(48*time.Hour).UnixMilli(), 10),
			}
			p.tallow.protocol = mode.protocol
			test(p, *seedFlag<<8|uint64(i), mode.population)
		})
	}
}

func TestRandomCommandsMatchValkey(t *testing.T) {
	inEveryMode(t, func(p *pair, seed uint64, population int) {
		g := newGenerator(seed, population, func(spec *command.Spec) bool {
			return !spec.Is(command.Extension) && spec.Name != "object" && spec.Name != "memory"
		})
		g.isForValkey = true
		for range *stepsFlag {
			switch {
			case g.chance(12):
				for _, args := range g.refill() {
					p.step(args)
				}
			case g.chance(4):
				p.block(slices.DeleteFunc([][]string{g.command(), g.command(), g.command(), g.command()}, unfitForBlock))
			default:
				p.step(g.command())
			}
		}
		p.step([]string{"keys", "*"})
		p.step([]string{"scan", "0", "MATCH", "*[12]", "TYPE", "zset"})
	})
}

// TestKnownTrapsMatchValkey holds the cases that other servers have got wrong.
func TestKnownTrapsMatchValkey(t *testing.T) {
	inEveryMode(t, func(p *pair, _ uint64, _ int) {
		for line := range strings.Lines(traps(p.T)) {
			line = strings.ReplaceAll(strings.TrimSpace(line), "@", "{t}")
			switch {
			case line == "" || line[0] == '#':
			case strings.Contains(line, ";"):
				p.block(splitBlock(line))
			default:
				p.step(strings.Fields(line))
			}
		}
	})
}

func (p *pair) mismatch(about any, got, want string) {
	p.Helper()
	p.Errorf("seed %d: %.400q\ntallow: %.400s\nvalkey: %.400s", *seedFlag, fmt.Sprintf("%q", about), got, want)
	if p.mismatches++; p.mismatches == 10 {
		p.FailNow()
	}
}

// step runs one command on both sides, and compares the replies and the keys.
func (p *pair) step(args []string) {
	p.tallow.now = time.Now().UnixMilli()
	cmd, err := parse(args)
	switch {
	case err == nil && cmd.Spec.Is(command.Blocks): // by itself, it would keep Valkey waiting
		p.block([][]string{args})
		return
	case isIncomparable(args) || (usesNameOrder(args) && !p.hasEqualScores(args)) || err == nil && p.multipliesZeroByInfinity(args):
		return
	case errors.Is(err, command.ErrCrossSlot): // this Valkey is not a cluster
		return
	case err != nil:
		if want := p.valkey.call(args...); want.Kind != resp.Error || isBadNumKeys(cmd) && want.Text() != err.Error() {
			p.mismatch(args, err.Error(), want.String())
		}
		return
	case cmd.Spec.Is(command.FollowsPatterns) && !p.hasDefinedOrder(args):
		return
	case strings.HasSuffix(cmd.Spec.Name, "scan"):
		p.compareScans(args)
		return
	}
	reply := p.tallow.submit(cmd.AppendPayload(nil), cmd.Writes())
	got, wantRaw := p.tallow.finish(reply), p.valkey.callRaw(args...)
	want := p.valkey.parse(wantRaw)
	if omitsLength(args) {
		want = withoutTrimmedLag(want, p.valkey.call("xlen", args[2]).Int)
	}
	if gotRaw := resp.Render(nil, reply.Body, p.tallow.protocol); isRandom(args) && want.Kind != resp.Error && want.Kind != resp.Null {
		p.compareRandom(args, got, want)
	} else if want.Kind == resp.Null && string(gotRaw) != string(wantRaw) {
		p.mismatch(args, string(gotRaw), string(wantRaw))
	} else {
		p.compare(args, got, want)
	}
	p.compareKeys(args)
}

func isBadNumKeys(cmd command.Command) bool {
	return cmd.Spec != nil && cmd.Spec.Keys.CountAt != 0 && cmd.Spec.AcceptsCount(len(cmd.Args)) && !cmd.HasKey
}

func (p *pair) block(commands [][]string) {
	if len(commands) == 0 {
		return
	}
	for i, args := range slices.Backward(commands) {
		if omitsLength(args) {
			commands = slices.Insert(slices.Clone(commands), i+1, words("xlen", args[2]))
		}
	}
	p.tallow.now = time.Now().UnixMilli()
	got, want := p.tallow.finish(p.tallow.submitBlock(commands...)), p.valkey.block(commands...)
	if len(got.Elements) != len(commands) || len(want.Elements) != len(commands) {
		p.mismatch(commands, got.String(), want.String())
		return
	}
	for i, args := range commands {
		if omitsLength(args) {
			want.Elements[i] = withoutTrimmedLag(want.Elements[i], want.Elements[i+1].Int)
		}
		p.compare(args, got.Elements[i], want.Elements[i])
	}
	p.compareKeys(commands...)
}

func (p *pair) compare(args []string, got, want resp.Value) {
	p.Helper()
	inOrder := p.small && isNamed(args, "hgetall", "hkeys", "hvals") &&
		p.valkey.call("object", "encoding", args[1]).Text() == "listpack" // which a field's expiry ends
	if !equivalent(args, got, want) || inOrder && !slices.Equal(flatten(got), flatten(want)) {
		p.mismatch(args, got.String(), want.String())
	}
}

// compareKeys compares the content and expiry of every key that the commands wrote.
// A key with a short expiry is instead left to expire without either side
// noticing, so that the next command to name it finds an expired value.
func (p *pair) compareKeys(commands ...[]string) {
	for _, args := range commands {
		p.settleFound(args)
	}
	var lasting []string
	var expired time.Time
	for _, key := range keysWritten(commands) {
		if moment := p.tallow.call("pexpiretime", key).Int; moment > 0 && moment < p.tallow.now+2*clockSlack {
			p.both("pexpire", key, "1")
			expired = time.Now().Add(2 * time.Millisecond)
		} else {
			lasting = append(lasting, key)
		}
	}
	time.Sleep(time.Until(expired))
	for _, key := range lasting {
		p.compareKey(key, commands)
	}
}

func keysWritten(commands [][]string) (keys []string) {
	for _, args := range commands {
		if cmd, _ := parse(args); cmd.Writes() {
			for key := range cmd.Keys() {
				keys = append(keys, string(key))
			}
		}
	}
	return keys
}

func (p *pair) both(args ...string) (got, want resp.Value) {
	return p.tallow.call(args...), p.valkey.call(args...)
}

func (p *pair) compareKey(key string, after [][]string) {
	for _, args := range [][]string{dumpCommand(p.valkey.call("type", key).Text(), key), {"pexpiretime", key}} {
		if got, want := p.both(args...); !equivalent(args, got, want) {
			p.mismatch(append(slices.Clone(after), args), got.String(), want.String())
			p.both("del", key)
		}
	}
	p.both("pexpireat", key, p.pinned, "XX")
}

// hasEqualScores reports whether a range by name is defined on the command's source.
func (p *pair) hasEqualScores(args []string) bool {
	key := args[1]
	if args[0] == "zrangestore" {
		key = args[2]
	}
	flat := flatten(p.valkey.call(dumpCommand("zset", key)...))
	return len(flat) < 2 || flat[1] == flat[len(flat)-1]
}

// hasDefinedOrder reports whether SORT's result is free of Valkey's arbitrary
// choices: the order of a set left unsorted, and of ties under BY with ALPHA.
func (p *pair) hasDefinedOrder(args []string) bool {
	by := slices.Index(args, "BY")
	if by < 0 || by == len(args)-1 {
		return true
	}
	if strings.Contains(args[by+1], "*") {
		return !hasWord(args, "alpha")
	}
	return hasWord(args, "store") || p.valkey.call("type", args[1]).Text() != "set"
}

// compareRandom checks a random choice by its shape and by membership.
func (p *pair) compareRandom(args []string, got, want resp.Value) {
	ours, theirs := flatten(got), flatten(want)
	if got.Kind != want.Kind || len(got.Elements) != len(want.Elements) || len(ours) != len(theirs) {
		p.mismatch(args, got.String(), want.String())
		return
	}
	if args[0] == "spop" {
		p.valkey.call(append([]string{"sadd", args[1]}, theirs...)...)
	}
	kind := p.valkey.call("type", args[1]).Text()
	width, pickWidth := map[bool]int{true: 1, false: 2}[kind == "set"], max(len(args)-2, 1)
	available := make(map[string]bool)
	for element := range slices.Chunk(flatten(withPlainScores(p.valkey.call(dumpCommand(kind, args[1])...))), width) {
		available[strings.Join(element[:min(pickWidth, len(element))], "|")] = true
	}
	for pick := range slices.Chunk(flatten(withPlainScores(got)), pickWidth) {
		if !available[strings.Join(pick, "|")] {
			p.mismatch(args, got.String(), "only elements of the collection, and each once unless the count is negative")
		}
		if len(args) > 2 && args[2][0] != '-' {
			delete(available, strings.Join(pick, "|"))
		}
	}
	if args[0] == "spop" {
		p.valkey.call(append([]string{"srem", args[1]}, ours...)...)
	}
}

// compareScans compares whole walks, since pages and cursors are each side's own.
func (p *pair) compareScans(args []string) {
	cursorAt, width := 2, 2
	if args[0] == "scan" {
		cursorAt = 1
	}
	if args[0] == "scan" || args[0] == "sscan" || hasWord(args, "novalues", "noscores") {
		width = 1
	}
	walk := func(call func(...string) resp.Value) string {
		var items []string
		for args := slices.Clone(args); ; {
			page := call(args...)
			if page.Kind == resp.Error {
				return errorClass(page)
			}
			items = append(items, flatten(page.Elements[1])...)
			if args[cursorAt] = page.Elements[0].Text(); args[cursorAt] == "0" {
				return strings.Join(slices.Compact(sortedGroups(asNumbers(items), width)), " ")
			}
		}
	}
	if _, err := strconv.Atoi(args[cursorAt]); err == nil && args[cursorAt] != "0" {
		return
	}
	if got, want := walk(p.tallow.call), walk(p.valkey.call); got != want {
		p.mismatch(args, got, want)
	}
}
