package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Large collections are changed by random pipelines while nodes fail and partitions move. Each has
// a twin in Valkey, which is sent the same commands afterwards and must give the same replies.
func TestLargeCollectionsMatchValkeyUnderRandomFaults(t *testing.T) {
	seed, rounds := uint64(setting(t, "TALLOW_TEST_SEED", 1)), setting(t, "TALLOW_TEST_ROUNDS", 2)
	elements, groups := setting(t, "TALLOW_TEST_ELEMENTS", 2500), setting(t, "TALLOW_TEST_GROUPS", 1)
	testcluster.Program(t, "valkey-server")
	// It runs alone, for the reason that scenarioAlone gives.
	r := startScenario(t, testcluster.Options{Nodes: 5, Env: []string{
		"TALLOW_DROP_AFTER=1s", "TALLOW_AUDIT_INTERVAL=5s", "TALLOW_REQUEST_TIMEOUT=" + testcluster.Patience.String(),
		fmt.Sprintf("TALLOW_MEMORY=%dMiB", setting(t, "TALLOW_TEST_MEMORY_MIB", 512)),
	}}, seed)
	var twins []*twin
	var witnesses []witness
	couriers := r.couriers()
	for _, name := range slices.Sorted(maps.Keys(couriers)) {
		// The smaller collections keep crossing the line between one record and many.
		for _, a := range []author{{size: 500}, {size: 800, gentle: true}, {size: elements}} {
			a.Rand = rand.New(rand.NewPCG(seed, uint64(len(twins))))
			w := newTwin(t, couriers[name], a)
			for group := range groups {
				w.groups = append(w.groups, fmt.Sprintf("{twin-%d-%d}", len(twins), group))
			}
			twins, witnesses = append(twins, w), append(witnesses, witness{fmt.Sprintf("%d elements through %s", a.size, name), w.churn})
		}
	}
	forAll := func(check func(*twin, context.Context) error) {
		for _, w := range twins {
			if err := w.eachKey(func() error { return check(w, t.Context()) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	forAll((*twin).refill)

	dismiss := r.summon(witnesses)
	// The gateway stays up, since a plain client can't tell how far its pipeline got.
	r.strikeDuringMoves(rounds, strikesWithout("restart the gateway"), rand.New(rand.NewPCG(seed, 2)))
	r.crashOnLowDisks(twins)
	dismiss()
	if t.Failed() {
		return
	}
	r.KillAll()
	r.mend()
	held := 0
	forAll(func(w *twin, ctx context.Context) error {
		held += len(strings.Join(w.ask(w.expand(w.family.dump)...), ""))
		return w.inspect(ctx)
	})
	if err := r.verdict(); err != nil {
		t.Error(err)
	}
	r.expectAuditsAgreed()
	compared, doubts := 0, 0
	for _, w := range twins {
		compared, doubts = compared+w.compared, doubts+w.doubts
	}
	t.Logf("%d replies matched Valkey's, %d writes in doubt were explained, and the values came to %d MiB", compared, doubts, held>>20)
}

// crashOnLowDisks kills every process with writes unanswered, whose retries are then refused.
func (r *rig) crashOnLowDisks(twins []*twin) {
	for _, node := range r.Nodes {
		r.inject(node, inject.Faults{DiskLow: true})
	}
	awaitRefusals := func() {
		for _, w := range twins {
			w.metLowDisk.Store(false)
		}
		r.await("every twin meets a low disk", func() bool {
			return r.t.Failed() || !slices.ContainsFunc(twins, func(w *twin) bool { return !w.metLowDisk.Load() })
		})
	}
	awaitRefusals()
	r.KillAll()
	r.StartAll()
	awaitRefusals()
	r.mend()
}

// A twin keeps groups of keys alike in the cluster and in a Valkey of its own.
type twin struct {
	author
	groups  []string
	send    courier
	valkey  net.Conn
	replies *resp.Reader
	// compared counts replies, and doubts the writes that were left in doubt.
	compared, doubts int
	metLowDisk       atomic.Bool
}

func newTwin(t *testing.T, send courier, a author) *twin {
	conn := testcluster.Valkey(t)
	return &twin{author: a, send: send, valkey: conn, replies: resp.NewReader(conn)}
}

func (w *twin) focus(group string, f family, number int) {
	w.group, w.family = group, f
	w.key = w.keyOf(f.letter, number)
}

func (w *twin) eachKey(visit func() error) error {
	for _, group := range w.groups {
		for _, f := range families {
			for number := range keysInFamily {
				w.focus(group, f, number)
				if err := visit(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// churn sends one key some pipelines, and then reads all of it.
func (w *twin) churn(ctx context.Context) error {
	w.focus(anyOf(&w.author, w.groups), anyOf(&w.author, families), w.IntN(keysInFamily))
	if w.IntN(4) == 0 {
		if err := w.refill(ctx); err != nil {
			return err
		}
	}
	for range 1 + w.IntN(12) {
		steps := []*step{{commands: [][]string{{"PEXPIRETIME", w.key}}}}
		for range w.IntN(40) {
			s := new(step)
			for range anyOf(&w.author, []int{1, 1, 1, 1, 1, 1, 1, 2, 6}) {
				command, writes := w.command()
				s.commands, s.writes = append(s.commands, command), s.writes || writes
			}
			steps = append(steps, s)
		}
		if err := w.run(ctx, steps...); err != nil {
			return err
		}
	}
	return w.inspect(ctx)
}

func (w *twin) refill(ctx context.Context) error {
	steps := []*step{{commands: [][]string{{"TYPE", w.key}}}}
	for range max(w.size/2000, 2) {
		steps = append(steps, &step{commands: [][]string{w.expand(w.family.fill)}, writes: true})
	}
	return w.run(ctx, steps...)
}

// inspect compares the whole value, as one read and as a scan.
func (w *twin) inspect(ctx context.Context) error {
	dump := &step{commands: [][]string{w.expand(w.family.dump)}}
	if err := w.run(ctx, dump); err != nil || w.family.scan == "" {
		return err
	}
	var scanned []string
	count := w.word("C")
	for cursor := "0"; ; {
		page := &step{commands: [][]string{{w.family.scan, w.key, cursor, "COUNT", count}}}
		if err := w.send(ctx, []*step{page}); err != nil || len(page.reply.Elements) != 2 {
			return breached("%q gave %v (error: %v)", page.commands, page.reply, err)
		}
		scanned = append(scanned, texts(page.reply.Elements[1])...)
		if cursor = page.reply.Elements[0].Text(); cursor == "0" {
			break
		}
	}
	width := map[bool]int{true: 1, false: 2}[w.family.scan == "SSCAN"]
	return difference([]string{w.family.scan, w.key}, slices.Compact(sorted(scanned, width)), sorted(texts(dump.reply), width))
}

// run sends steps to the cluster, and then has Valkey judge each reply.
func (w *twin) run(ctx context.Context, steps ...*step) error {
	if err := w.send(ctx, steps); err != nil {
		return breached("a pipeline for %s was not settled: %v", w.key, err)
	}
	if doubtful := w.excuseLowDisk(steps); len(doubtful) > 0 {
		return w.settle(ctx, steps, doubtful)
	}
	return w.replay(steps, nil, nil)
}

func (w *twin) judgeStep(s *step) error {
	replies := []resp.Value{s.reply}
	if s.reply.Kind == 0 {
		return nil
	} else if len(s.commands) > 1 {
		replies = s.reply.Elements
	}
	if len(replies) != len(s.commands) {
		return breached("a block for %s gave %.200s", w.key, s.reply)
	}
	for i, command := range s.commands {
		if err := w.judge(command, texts(replies[i])); err != nil {
			return err
		}
		w.compared++
	}
	return nil
}

func (w *twin) judge(command, got []string) error {
	name, key := command[0], command[1]
	if check, random := randomPicks[name]; random {
		wanted, _ := strconv.Atoi(command[2])
		size, _ := strconv.Atoi(w.ask(check.size, key)[0])
		present := []string{}
		for _, pick := range slices.Compact(slices.Sorted(slices.Values(got))) {
			if answer := w.ask(check.has, key, pick)[0]; answer != absent && (answer != "0" || check.has == "ZSCORE") {
				present = append(present, pick)
			}
		}
		if len(got) != min(wanted, size) || len(present) != len(got) {
			return breached("%q picked %d of %d elements, and %d of those are distinct members", command, len(got), size, len(present))
		}
		return nil
	}
	want := w.ask(command...)
	if width := unordered[name]; width > 0 {
		got, want = sorted(got, width), sorted(want, width)
	}
	return difference(command, got, want)
}

// randomPicks has the commands that check a random choice. SREM also makes the twin follow SPOP.
var randomPicks = map[string]struct{ size, has string }{
	"SPOP": {"SCARD", "SREM"}, "SRANDMEMBER": {"SCARD", "SISMEMBER"}, "HRANDFIELD": {"HLEN", "HEXISTS"}, "ZRANDMEMBER": {"ZCARD", "ZSCORE"},
}

// unordered has the replies whose order is each side's own, with the width of their items.
var unordered = map[string]int{"SMEMBERS": 1, "SUNION": 1, "SINTER": 1, "SDIFF": 1, "HKEYS": 1, "HVALS": 1, "HGETALL": 2}

func (w *twin) ask(command ...string) []string {
	replies, err := exchange(w.valkey, w.replies, testcluster.Patience, [][]string{command})
	if err != nil {
		return []string{"no reply from Valkey: " + err.Error()}
	}
	return texts(replies[0])
}

const absent = "(nil)"

// texts flattens a reply, so that it reads alike in both protocols. Numbers get one spelling.
func texts(reply resp.Value) (all []string) {
	switch reply.Kind {
	case resp.Null:
		return []string{absent}
	case resp.Int:
		return []string{strconv.FormatInt(reply.Int, 10)}
	case resp.Array, resp.Set, resp.Map:
		for _, element := range reply.Elements {
			all = append(all, texts(element)...)
		}
		return all
	}
	text := reply.Text()
	if text == "-0" {
		text = "0"
	} else if len(text) < 30 && strings.Contains(text, ".") {
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			text = fmt.Sprint(number)
		}
	}
	return []string{text}
}

func sorted(texts []string, width int) (items []string) {
	for item := range slices.Chunk(texts, width) {
		items = append(items, strings.Join(item, " "))
	}
	slices.Sort(items)
	return items
}

func difference(command, got, want []string) error {
	if slices.Equal(got, want) {
		return nil
	}
	i := 0
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	few := func(texts []string) []string { return texts[:min(len(texts), 8)] }
	return breached("%.40q gave %d items, want %d. From item %d on it has %.80q, want %.80q", few(command), len(got), len(want), i, few(got[i:]), few(want[i:]))
}
