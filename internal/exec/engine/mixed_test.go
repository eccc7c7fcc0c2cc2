package engine_test

// This test mixes the features: values of every type in each encoding, expiring keys and fields, copies, scripts, limits and
// blocks across slots. Its model is an engine that has every key in one slot and one record, and runs each block at one instant.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	mixedSeeds = flag.Uint64("mixed-seeds", 24, "how many seeds TestMixedFeaturesFollowTheModel runs, from -first-seed")
	traceFlag  = flag.Bool("mixed-trace", false, "print each of its blocks")
)

func TestMixedFeaturesFollowTheModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			newMixture(t, seed).play()
		})
	}
}

func (m *mixture) play() {
	for range 400 {
		if m.runBlock(m.drawBlock()); m.percent(2) {
			m.cluster.failOver()
		}
	}
	m.cluster.failOver()
	m.settle(nil, resp.Value{}, m.keys)
	if m.t.Logf("%d blocks were refused, and %d depended on their instant", m.refused, m.timed); m.refused > 200 {
		m.t.Error("most blocks were refused")
	}
}

type mixture struct {
	*commandMaker
	t       *testing.T
	cluster *smallCluster
	// The clock moves once during a block. One model runs it before that and one after, and the cluster must agree with either.
	early, late *node
	// tags has the cluster's hash tag for each last byte of a key, modulo its length. The model's is always {t}.
	tags      string
	favourite func(*commandMaker) []string
	keys      []string // that have been used
	copied    string   // the destination of the last command, if that was a copy

	refused, timed int
}

func newMixture(t *testing.T, seed uint64) *mixture {
	r := rand.New(rand.NewPCG(seed, 59))
	m := &mixture{t: t, tags: oneOf(r, "aab", "aab", "abc")}
	m.commandMaker = &commandMaker{Rand: r, population: oneOf(r, 8, 60, 400), padding: oneOf(r, 0, 90, 3000)}
	m.favourite = oneOf(r, commandFamilies...)
	if seed%2 == 1 {
		m.favourite = func(*commandMaker) []string { return m.onExpiringFields() }
	}
	if seed%4 == 1 { // Names this long send the results of jobs through files.
		m.population, m.padding = 400, 12_000
	}
	m.cluster = newSmallCluster(t, rand.New(rand.NewPCG(seed, 60)))
	whole := engine.Options{Packing: values.Packing{Elements: 1 << 30, Bytes: 1 << 30, UnorderedHashes: true}}
	m.early, m.late = newNode(t, whole), newNode(t, whole)
	return m
}

// deadline is likely to fall within this block or one of the next few, and to be that of other keys too.
func (m *mixture) deadline() string {
	period := oneOf[int64](m.Rand, 10, 50, 200, 3000)
	return fmt.Sprint((m.cluster.now/period + 1) * period)
}

func (m *mixture) onExpiringFields() []string {
	key, fields := m.key("h"), m.repeat(nil, m.member)
	counted := words("fields", strconv.Itoa(len(fields)))
	switch m.IntN(8) {
	case 0, 1:
		for _, field := range fields {
			counted = append(counted, field, m.value())
		}
		return slices.Concat(words("hsetex", key, "pxat", m.deadline()), counted)
	case 2:
		return slices.Concat(words("hpexpireat", key, m.deadline()), counted, fields)
	case 3:
		return slices.Concat(words(m.pick("hpersist", "hpexpiretime"), key), counted, fields)
	case 4, 5:
		return words("copy", key, m.key("h"), "replace")
	default:
		return m.onHash()
	}
}

// drawCommand mostly follows a copy with a command on its result.
func (m *mixture) drawCommand() []string {
	args := m.drawAnyCommand()
	for m.copied != "" && args[1] != m.copied && m.percent(95) {
		args = m.drawAnyCommand()
	}
	if m.copied = ""; args[0] == "copy" {
		m.copied = args[2]
	}
	return args
}

// drawAnyCommand leaves out those whose replies depend on the slot: random picks, versions, times of delivery, and SORT, which takes one slot.
func (m *mixture) drawAnyCommand() []string {
	args := oneOf(m.Rand, m.favourite, m.favourite, oneOf(m.Rand, commandFamilies...), (*commandMaker).onKey)(m.commandMaker)
	switch {
	case slices.Contains(words("spop", "srandmember", "hrandfield", "version", "xinfo", "sort"), args[0]):
		return m.drawAnyCommand()
	case args[0] == "pexpire":
		return words("pexpireat", args[1], m.deadline())
	}
	return args
}

// runEach runs the commands in ARGV, of which each follows its number of words.
const runEach = `local replies, at = {}, 1
while at <= #ARGV do
	replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
	at = at + 1 + ARGV[at]
end
return replies`

func (m *mixture) drawScript() []string {
	var commands [][]string
	var args []string
	for range 1 + m.IntN(4) {
		next := m.drawCommand()
		commands, args = append(commands, next), slices.Concat(args, words(strconv.Itoa(len(next))), next)
	}
	keys := m.keysOf(commands)
	return slices.Concat(words("eval", runEach, strconv.Itoa(len(keys))), keys, args)
}

func (m *mixture) drawBlock() [][]string {
	block := make([][]string, 1+m.IntN(2)*m.IntN(5))
	for i := range block {
		if block[i] = m.drawCommand(); m.percent(10) {
			block[i] = m.drawScript()
		}
	}
	return block
}

func (m *mixture) keysOf(commands [][]string) (keys []string) {
	for _, args := range commands {
		cmd, err := parse(args)
		m.early.check(err)
		for key := range cmd.Keys() {
			keys = append(keys, string(key))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

var clusterTag = regexp.MustCompile(`\{[abc]\}`)

// inCluster runs a block with the cluster's tags in place of the model's.
func (m *mixture) inCluster(id []byte, block [][]string) resp.Value {
	commands := make([]command.Command, len(block))
	for i, args := range block {
		args = slices.Clone(args)
		for j, arg := range args {
			if name, isKey := strings.CutPrefix(arg, "{t}"); isKey {
				args[j] = fmt.Sprintf("{%c}%s", m.tags[int(arg[len(arg)-1])%len(m.tags)], name)
			}
		}
		commands[i], _ = parse(args) // its keys may span slots
	}
	commands[0].RequestID = id
	return m.early.finish(&call.Reply{Body: clusterTag.ReplaceAll(m.cluster.run(commands), []byte("{t}"))})
}

func (m *mixture) runBlock(block [][]string) {
	c := m.cluster
	m.early.now, m.late.now = c.now, c.now+m.Int64N(20)
	stepsBefore := m.IntN(5)
	c.beforeStep = func() {
		if stepsBefore--; stepsBefore < 0 {
			c.now = m.late.now
		}
		if c.IntN(200) == 0 {
			c.failOver()
		}
	}
	reply, keys := m.underSomeLimits(block), m.keysOf(block)
	if *traceFlag {
		m.t.Logf("%d to %d: %s: %.300s", m.early.now, m.late.now, abridge(block), reply)
	}
	c.now, m.keys = m.late.now, slices.Compact(slices.Sorted(slices.Values(append(m.keys, keys...))))
	if reply.Kind == resp.Error && strings.HasPrefix(reply.Text(), "OOM") {
		block = nil
		m.refused++
	}
	m.settle(block, reply, keys)
}

func (m *mixture) underSomeLimits(block [][]string) resp.Value {
	if m.percent(20) {
		tight := newestSettings
		tight.CallBytes, tight.CallVisits = 500+m.Int64N(1000<<m.IntN(8)), 10<<m.IntN(10)
		m.cluster.logEverywhere(call.SettingsPayload(tight))
		defer m.cluster.logEverywhere(call.SettingsPayload(newestSettings))
	}
	return m.inCluster(oneOf(m.Rand, nil, m.cluster.NewID(0)), block)
}

// settle runs a block, if any, in both models. It keeps the one whose reply and keys are the cluster's.
func (m *mixture) settle(block [][]string, reply resp.Value, keys []string) {
	outcomeIn := func(model *node) []string {
		own := reply
		if block != nil {
			own = model.finish(model.submitBlock(block...))
		}
		model.now = m.cluster.now
		return append(words(own.String()), dumpKeys(model.call, keys)...)
	}
	got := append(words(reply.String()), dumpKeys(m.readCluster, keys)...)
	early, late := outcomeIn(m.early), outcomeIn(m.late)
	switch isEarly, isLate := slices.Equal(got, early), slices.Equal(got, late); {
	case !isEarly && !isLate:
		m.t.Fatalf("after %s\nbefore the clock moves: %s\nafter it: %s", abridge(block), difference(got, early), difference(got, late))
	case !isLate:
		m.late.installFrom(m.early)
		m.late.log = slices.Clone(m.early.log)
		m.timed++
	case !isEarly:
		m.early.installFrom(m.late)
		m.early.log = slices.Clone(m.late.log)
		m.timed++
	}
}

func (m *mixture) readCluster(args ...string) resp.Value {
	reply := m.inCluster(nil, [][]string{args})
	if reply.Kind == resp.Error {
		return reply
	}
	return reply.Elements[0]
}

// A slot dates a delivery by its vote, which may be a moment before the block's instant.
var timeOfDelivery = regexp.MustCompile(`:\d{13}`)

func dumpKeys(run func(...string) resp.Value, keys []string) (lines []string) {
	for _, key := range keys {
		kind := run("type", key).Text()
		reads := [][]string{dumpCommand(kind, key), words("pexpiretime", key)}
		switch kind {
		case "hash":
			reads = append(reads, words("hlen", key), words("hexpiries", key))
		case "stream":
			lines = append(lines, timeOfDelivery.ReplaceAllString(run("xinfo", "stream", key, "full", "count", "0").String(), ""))
		}
		for _, read := range reads {
			lines = append(lines, fmt.Sprint(read, run(read...)))
		}
	}
	return lines
}

func abridge(block [][]string) (text string) {
	for _, args := range block {
		text += fmt.Sprintf("%.16s ", args[:min(len(args), 40)])
	}
	return text
}

// difference shows where the first of some lines departs from the model's.
func difference(got, want []string) string {
	for i, line := range got {
		if line == want[i] {
			continue
		}
		at := 0
		for at < min(len(line), len(want[i])) && line[at] == want[i][at] {
			at++
		}
		at = max(at-40, 0)
		return fmt.Sprintf("%.40s\n  cluster: %.200s\n    model: %.200s", line, line[at:], want[i][at:])
	}
	return "none"
}
