package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A low disk refuses a write and the requests behind it. If that write is a retry, it stays in doubt.

var lowDiskText = regexp.MustCompile(`OOM .*disk`)

func (s *step) metLowDisk() bool {
	return s.reply.Kind == resp.Error && lowDiskText.MatchString(s.reply.Text())
}

// excuseLowDisk takes the refusals and doubts from a pipeline that met a low disk, and returns the writes in doubt.
// Elsewhere such a reply stays, and differs from Valkey's.
func (w *twin) excuseLowDisk(steps []*step) (doubtful []*step) {
	first := slices.IndexFunc(steps, (*step).metLowDisk)
	if first < 0 || !steps[first].writes {
		return nil
	}
	w.metLowDisk.Store(true)
	for _, s := range steps[first:] {
		if s.reply.Kind != resp.Error {
			continue
		}
		if err := errors.New(s.reply.Text()); hasCode(err, "UNKNOWN") && s.writes {
			s.reply, doubtful = resp.Value{}, append(doubtful, s)
		} else if s.metLowDisk() || hasCode(err, "TRYAGAIN", "UNKNOWN") { // a brief read shares the doubt of the write behind it
			s.reply = resp.Value{}
		}
	}
	w.doubts += len(doubtful)
	return doubtful
}

// settle requires that the replies and all values of the group are those that
// Valkey has if the writes in doubt ran up to some point, each whole and once.
func (w *twin) settle(ctx context.Context, steps, doubtful []*step) error {
	keys, values, err := w.readGroup(ctx)
	if err != nil {
		return err
	}
	for _, key := range keys {
		w.ask("DEL", key+":before")
		w.ask("COPY", key, key+":before")
	}
	var objections error
	for ran := 0; ran <= len(doubtful); ran++ {
		objection := w.replay(slices.Concat(steps, values), doubtful[:ran], values)
		if objection == nil {
			return nil
		}
		objections = errors.Join(objections, fmt.Errorf("if %d ran: %w", ran, objection))
		for _, key := range keys {
			w.ask("DEL", key)
			w.ask("COPY", key+":before", key)
		}
	}
	return breached("nothing explains %d writes in doubt: %v", len(doubtful), objections)
}

// readGroup reads every key of the group, behind a write that follows any doubtful one in the log.
func (w *twin) readGroup(ctx context.Context) (keys []string, reads []*step, err error) {
	for _, f := range families {
		for number := range keysInFamily {
			key := w.keyOf(f.letter, number)
			dump := strings.Fields(f.dump)
			dump[1] = key
			keys, reads = append(keys, key), append(reads, &step{commands: [][]string{dump}}, &step{commands: [][]string{{"PEXPIRETIME", key}}})
		}
	}
	fence := &step{commands: [][]string{{"DEL", w.group + "absent"}}, writes: true}
	for _, batch := range [][]*step{{fence}, reads} {
		unanswered := func(s *step) bool { return s.reply.Kind == 0 || s.reply.Kind == resp.Error }
		if err := w.send(ctx, batch); err != nil || slices.ContainsFunc(batch, unanswered) {
			return nil, nil, breached("%s could not be read after a doubt (error: %v)", w.group, err)
		}
	}
	return keys, reads, nil
}

// replay judges the steps that were answered, and runs the assumed ones in their places.
func (w *twin) replay(steps, assumed, values []*step) error {
	for _, s := range steps {
		if slices.Contains(assumed, s) {
			for _, command := range s.commands {
				w.assume(command, values)
			}
		} else if err := w.judgeStep(s); err != nil {
			return err
		}
	}
	return nil
}

// assume runs a command whose reply was lost. SPOP takes members that the cluster's set lacks.
func (w *twin) assume(command []string, values []*step) {
	if command[0] != "SPOP" {
		w.ask(command...)
		return
	}
	key := command[1]
	left := texts(values[slices.IndexFunc(values, func(s *step) bool { return s.commands[0][1] == key })].reply)
	gone := slices.DeleteFunc(w.ask("SMEMBERS", key), func(member string) bool { return slices.Contains(left, member) })
	count, _ := strconv.Atoi(command[2])
	w.ask(append([]string{"SREM", key}, gone[:min(count, len(gone))]...)...)
}

// A second Valkey stands in for a cluster that leaves three pushes in doubt.
func TestTwinExplainsOnlyDoubtsThatRanInOrder(t *testing.T) {
	t.Parallel()
	const doubt, refusal = "UNKNOWN the write may or may not take effect: OOM the disk is low", "OOM the disk is low"
	for _, c := range []struct {
		reply string
		ran   []int
		right bool
	}{
		{doubt, nil, true}, {doubt, []int{0, 1}, true}, {doubt, []int{0, 1, 2}, true}, {refusal, nil, true},
		{doubt, []int{1}, false}, {doubt, []int{0, 0}, false}, {doubt, []int{1, 0}, false}, {refusal, []int{0}, false},
		{"UNKNOWN for another reason", nil, false},
	} {
		cluster := newTwin(t, nil, author{})
		w := newTwin(t, func(_ context.Context, steps []*step) error {
			pushes := steps[0].commands[0][0] == "RPUSH"
			for _, s := range steps {
				if s.reply = (resp.Value{Kind: resp.Error, Bytes: []byte(c.reply)}); !pushes {
					replies, err := exchange(cluster.valkey, cluster.replies, testcluster.Patience, s.commands)
					if err != nil {
						return err
					}
					s.reply = replies[0]
				}
			}
			for _, i := range c.ran {
				if pushes {
					cluster.ask(steps[i].commands[0]...)
				}
			}
			return nil
		}, author{Rand: rand.New(rand.NewPCG(1, 1))})
		w.focus("{g}", families[0], 0)
		var steps []*step
		for _, element := range []string{"a", "b", "c"} {
			steps = append(steps, &step{commands: [][]string{{"RPUSH", w.key, element}}, writes: true})
		}
		if err := errors.Join(w.run(t.Context(), steps...), w.inspect(t.Context())); (err == nil) != c.right {
			t.Errorf("%q, with pushes %v run: the verdict was %v", c.reply, c.ran, err)
		}
	}
}
