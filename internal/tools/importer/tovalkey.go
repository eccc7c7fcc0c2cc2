package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

const exportAfresh = "stop Tallow's writers, run FLUSHDB in the Valkey, and export again"

// Export copies Tallow, which is options.Target, into the empty Valkey or Redis at options.From, and
// counts the keys. It fails unless the two then compare equal, and Tallow was not written to meanwhile.
func Export(ctx context.Context, options Options) (keys int64, err error) {
	im, err := start(ctx, options)
	if err != nil {
		return 0, err
	}
	defer im.source.Close()
	if im.expected > 0 {
		return 0, fmt.Errorf("an export needs an empty database, and %s has keys (%d); if they are out of date, run FLUSHDB there", options.From, im.expected)
	}
	to := &valkeySink{batch: im.source.batch(), census: newCensus()}
	if err := cmp.Or(im.export(ctx, to, im.source.leavesOut), to.batch.flush(ctx)); err != nil {
		return 0, fmt.Errorf("%w; the copy is incomplete", err)
	}
	if im.source.hasMetFeed.Load() {
		im.progress("WARNING " + feedsStayBehind)
	}
	im.warnOfLibraries(ctx)
	if to.frozen.Count > 0 {
		im.progress(fmt.Sprintf("WARNING Valkey has no freezes, and %s had one: %s", to.frozen.count(), to.frozen.examples()))
	}
	im.source.fieldsExpire = im.source.hasFieldExpiry
	if err := im.pass(ctx, "verifying", im.verifyKey); err != nil {
		return 0, err
	}
	if err := im.findExtraKeys(ctx); err != nil {
		return 0, err
	}
	if err := im.recountTarget(ctx, to.census); err != nil {
		return 0, err
	}
	if to.census.activity(&im.source.deadlines) != still {
		return 0, errors.New("the copy is out of date, since Tallow was written to meanwhile; " + exportAfresh)
	}
	advice := exportAfresh
	if im.source.deadlines.skewed.Load() {
		advice = "set the Valkey's clock, which differs from Tallow's, " + advice
	}
	for _, wrong := range []*Keys{&im.report.Differing, &im.report.Extra} {
		if wrong.Count > 0 {
			return 0, fmt.Errorf("the copy differs in %s (%s); %s", wrong.count(), wrong.examples(), advice)
		}
	}
	return im.report.Verified.Count, nil
}

// batch returns one that writes to the server or cluster. go-redis may repeat a write, which the comparison would show.
func (s *source) batch() *batch {
	return &batch{send: func(ctx context.Context, commands [][]string) error {
		results, err := s.Pipelined(ctx, func(pipe redis.Pipeliner) error {
			for _, texts := range commands {
				args := make([]any, len(texts))
				for i, text := range texts {
					args[i] = text
				}
				write := redis.NewCmd(ctx, args...)
				if texts[0] == "XGROUP" {
					write.SetFirstKeyPos(2)
				}
				_ = pipe.Process(ctx, write) // this only queues it
			}
			return nil
		})
		if at := slices.IndexFunc(results, func(result redis.Cmder) bool { return result.Err() != nil }); at >= 0 {
			return refusal(commands[at], results[at].Err())
		}
		return err
	}}
}

type valkeySink struct {
	batch  *batch
	frozen Keys
	census *census
}

func (s *valkeySink) drop(ctx context.Context, name string) error {
	return s.batch.add(ctx, "UNLINK", name)
}

func (s *valkeySink) write(ctx context.Context, key *exportedKey, read func(visitor) error) error {
	var fill interface {
		add(context.Context, []string) error
		flush(context.Context) error
	} = &filler{to: s.batch, kind: key.kind, name: key.name}
	if key.kind == streamKind {
		fill = &streamFiller{to: s.batch, name: key.name}
	}
	if err := read(func(element []string) error { return fill.add(ctx, element) }); err != nil {
		return err
	}
	if s.census.note(key.name, key.version, sooner(key.expiresAt, key.emptyAt)); key.frozen {
		s.frozen.add(key.name)
	}
	if err := fill.flush(ctx); err != nil || key.expiresAt == never {
		return err
	}
	return s.batch.add(ctx, "PEXPIREAT", key.name, decimal(key.expiresAt))
}

// A streamFiller builds a stream without XLOAD. Its entries come after all its other parts.
type streamFiller struct {
	to   *batch
	name string
	// groups has the commands that make them, for which the pending IDs must exist.
	pending []string
	groups  [][]string
	state   []string
}

// compareIDs orders numbers without leading zeros by their length first.
func compareIDs(a, b string) int {
	return slices.CompareFunc(strings.Split(a, "-"), strings.Split(b, "-"), func(a, b string) int {
		return cmp.Or(len(a)-len(b), strings.Compare(a, b))
	})
}

func (f *streamFiller) add(ctx context.Context, part []string) error {
	switch part[0] {
	case "GROUP":
		f.groups = append(f.groups, []string{"XGROUP", "CREATE", f.name, part[1], part[2], "ENTRIESREAD", part[3]})
	case "CONSUMER":
		f.groups = append(f.groups, []string{"XGROUP", "CREATECONSUMER", f.name, part[1], part[2]})
	case "PENDING":
		f.pending = append(f.pending, part[3])
		f.groups = append(f.groups, []string{"XCLAIM", f.name, part[1], part[2], "0", part[3], "TIME", part[4], "RETRYCOUNT", part[5], "FORCE", "JUSTID"})
	case "STATE":
		f.state = []string{"XSETID", f.name, part[1], "MAXDELETEDID", part[2], "ENTRIESADDED", part[3]}
		return f.makeGroups(ctx, part[3])
	case "ENTRY":
		return f.to.add(ctx, append([]string{"XADD", f.name, part[1]}, part[3:]...)...)
	}
	return nil
}

// makeGroups leaves an empty stream that takes any ID. Valkey can make only an entry that exists pending, so each has a stand-in for a while.
// Those are trimmed, since XDEL leaves a mark that XSETID cannot clear. The count of entries added bounds the groups' counters.
func (f *streamFiller) makeGroups(ctx context.Context, added string) error {
	slices.SortFunc(f.pending, compareIDs)
	commands := [][]string{
		{"XGROUP", "CREATE", f.name, "", "0", "MKSTREAM"}, {"XGROUP", "DESTROY", f.name, ""}, {"XSETID", f.name, "0-0", "ENTRIESADDED", added},
	}
	for _, id := range slices.Compact(f.pending) {
		commands = append(commands, []string{"XADD", f.name, id, "", ""})
	}
	return f.to.addAll(ctx, slices.Concat(commands, f.groups, [][]string{{"XTRIM", f.name, "MAXLEN", "0"}, {"XSETID", f.name, "0-0"}}))
}

func (f *streamFiller) flush(ctx context.Context) error {
	if f.state == nil { // the key has gone
		return nil
	}
	return f.to.add(ctx, f.state...)
}
