package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/client"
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
	to := &valkeySink{batch: im.source.batch(), versions: digest{}, fading: map[string]int64{}}
	if err := cmp.Or(im.export(ctx, to), to.batch.flush(ctx)); err != nil {
		return 0, fmt.Errorf("%w; the copy is incomplete", err)
	}
	if to.frozen.Count > 0 {
		im.progress(fmt.Sprintf("WARNING Valkey has no freezes, and %s had one: %s", to.frozen.count(), to.frozen.examples()))
	}
	im.source.fieldsExpire = len(to.fading) > 0
	if err := im.pass(ctx, "verifying", im.verifyKey); err != nil {
		return 0, err
	}
	if err := im.findExtraKeys(ctx); err != nil {
		return 0, err
	}
	after, err := im.digestVersions(ctx, to.fading)
	switch now := im.target.Now().Add(expirySlack).Unix(); {
	case err != nil:
		return 0, err
	case to.versions.lasting(now) != after.lasting(now):
		return 0, errors.New("the copy is out of date, since Tallow was written to meanwhile; " + exportAfresh)
	}
	for _, wrong := range []*Keys{&im.report.Differing, &im.report.Extra} {
		if wrong.Count > 0 {
			return 0, fmt.Errorf("the copy differs in %s (%s); %s", wrong.count(), wrong.examples(), exportAfresh)
		}
	}
	return im.report.Verified.Count, nil
}

// A digest sums hashes of keys with their versions, by the second in which they or a field first expire. That is 0 for never.
type digest map[int64]uint64

func (d digest) add(name string, version, expiresAt int64) {
	d[time.UnixMilli(expiresAt).Unix()] += xxh3.HashStringSeed(name, uint64(version))
}

func (im *importer) digestVersions(ctx context.Context, fading map[string]int64) (digest, error) {
	sums := digest{}
	var mutex sync.Mutex
	return sums, im.eachPageOfKeys(ctx, func(ctx context.Context, names []string) error {
		var questions []client.Command
		for _, name := range names {
			questions = append(questions, client.Command{"VERSION", name}, client.Command{"PEXPIRETIME", name})
		}
		results := im.target.Pipeline(ctx, questions...)
		mutex.Lock()
		defer mutex.Unlock()
		for i, name := range names {
			if err := cmp.Or(results[2*i].Err, results[2*i+1].Err); err != nil {
				return err
			}
			version, _ := results[2*i].Reply.Int()
			if expiresAt, _ := results[2*i+1].Reply.Int(); expiresAt != absentExpiry {
				sums.add(name, version, sooner(max(expiresAt, 0), fading[name]))
			}
		}
		return nil
	})
}

// lasting sums the keys that outlive a second.
func (d digest) lasting(second int64) (total uint64) {
	for expiry, sum := range d {
		if expiry == 0 || expiry > second {
			total += sum
		}
	}
	return total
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
	batch    *batch
	frozen   Keys
	versions digest
	// fading has the first expiry of a field, for each hash with one.
	fading map[string]int64
}

func (s *valkeySink) write(ctx context.Context, key *exportedKey, read func(visitor) error, again bool) (err error) {
	if again {
		if err := s.batch.add(ctx, "UNLINK", key.name); err != nil {
			return err
		}
	} else if key.frozen {
		s.frozen.add(key.name)
	}
	var fill interface {
		add(context.Context, []string) error
		flush(context.Context) error
	} = &filler{to: s.batch, kind: key.kind, name: key.name}
	if key.kind == streamKind {
		fill = &streamFiller{to: s.batch, name: key.name}
	}
	if err = read(func(element []string) error { return fill.add(ctx, element) }); err == nil {
		err = fill.flush(ctx)
	}
	if key.fadesAt != 0 {
		s.fading[key.name] = key.fadesAt
	}
	if err == nil {
		s.versions.add(key.name, key.version, sooner(key.expiresAt, key.fadesAt))
	}
	if err != nil || key.expiresAt == 0 {
		return err
	}
	return s.batch.add(ctx, "PEXPIREAT", key.name, decimal(key.expiresAt))
}

// A streamFiller builds a stream without XLOAD. Valkey can make only an entry that exists pending,
// so one that has been deleted gets a stand-in for a while.
type streamFiller struct {
	to   *batch
	name string
	// pending has the IDs that the entries have not reached yet, and last the commands that follow the entries.
	pending []string
	last    [][]string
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
		f.last = append(f.last, []string{"XGROUP", "CREATE", f.name, part[1], part[2], "ENTRIESREAD", part[3]})
	case "CONSUMER":
		f.last = append(f.last, []string{"XGROUP", "CREATECONSUMER", f.name, part[1], part[2]})
	case "PENDING":
		f.pending = append(f.pending, part[3])
		f.last = append(f.last, []string{"XCLAIM", f.name, part[1], part[2], "0", part[3], "TIME", part[4], "RETRYCOUNT", part[5], "FORCE", "JUSTID"})
	case "STATE":
		f.state = []string{"XSETID", f.name, part[1], "MAXDELETEDID", part[2], "ENTRIESADDED", part[3]}
		slices.SortFunc(f.pending, compareIDs)
		f.pending = slices.Compact(f.pending)
		return cmp.Or(f.to.add(ctx, "XGROUP", "CREATE", f.name, "", "0", "MKSTREAM"), f.to.add(ctx, "XGROUP", "DESTROY", f.name, ""))
	case "ENTRY":
		if err := f.addStandIns(ctx, part[1]); err != nil {
			return err
		}
		return f.to.add(ctx, append([]string{"XADD", f.name, part[1]}, part[3:]...)...)
	}
	return nil
}

// addStandIns adds those that come before an entry, or all that are left if next is empty.
func (f *streamFiller) addStandIns(ctx context.Context, next string) error {
	for ; len(f.pending) > 0 && (next == "" || compareIDs(f.pending[0], next) <= 0); f.pending = f.pending[1:] {
		if id := f.pending[0]; id != next {
			f.last = append(f.last, []string{"XDEL", f.name, id})
			if err := f.to.add(ctx, "XADD", f.name, id, "", ""); err != nil {
				return err
			}
		}
	}
	return nil
}

// flush sets the state before the groups, whose counters it bounds, and again after the stand-ins have gone.
func (f *streamFiller) flush(ctx context.Context) error {
	if f.state == nil { // the key has gone
		return nil
	}
	return cmp.Or(f.addStandIns(ctx, ""), f.to.addAll(ctx, slices.Concat([][]string{f.state}, f.last, [][]string{f.state})))
}
