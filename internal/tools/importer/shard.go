package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/importer/rdb"
)

const (
	// maxSnapshots bounds the forks that an import costs one server.
	maxSnapshots = 5
	// loading stands for the offset of a shard that has not got to the end of its snapshot.
	loading = -1
	// arrived stands for the offset up to which the source's commands can be read without a wait.
	arrived = -2
)

// A shard follows one master of the source. One goroutine makes all its writes to Tallow.
type shard struct {
	*importer
	name string
	// slots are as CLUSTER NODES lists them. Outside a cluster that is empty, and the shard owns all.
	slots string
	owns  *slotSet
	lead  atomic.Pointer[time.Duration]
	// psyncNames are those that PSYNC may have at the shard's servers.
	psyncNames []string

	batch *batch
	spool *spool
	in    *wireReader
	// selected is the database that the source's commands are for.
	selected int
	// queued has the commands since MULTI, or is nil.
	queued [][]string

	keyNotes
	// hasDoubts lasts until all of those changes are committed.
	hasDoubts atomic.Bool
	// hollowKeys is how many more keys the source has than Tallow: see holds.
	hollowKeys atomic.Int64

	history atomic.Pointer[string]
	// applied is the offset up to which Tallow has committed everything.
	applied atomic.Int64
	// writes counts the source's changes, apart from expiries, and lastWrite is the offset at which the last one ended.
	writes, lastWrite atomic.Int64
	down              atomic.Bool
	// shuttingDown says that the source waits for its replicas, and will then exit.
	shuttingDown atomic.Bool
	// audited says that every key has been compared since the last snapshot.
	audited atomic.Bool
	lag     lagMeter
}

// keyNotes are all that a shard remembers of single keys. They are true of one snapshot and the commands after it, so the next snapshot replaces them whole.
type keyNotes struct {
	holds *holds
	// thinned names the hash of which the last command expired fields, if any. If those were all, the source deletes it next.
	thinned []string

	// untouched has the keys that an audit or a fetch has read, until a command names them.
	untouched map[string]bool
	// doubted has the keys that may differ from the source's. Those that the source turns out to lack move to gone.
	// They are deleted only once no other is in doubt, since one may have been renamed to a key that is yet to be fetched.
	doubted, gone map[string]bool
}

func newKeyNotes(to *batch, now func() time.Time) keyNotes {
	return keyNotes{holds: newHolds(to, now), doubted: map[string]bool{}, gone: map[string]bool{}}
}

// server returns the one that now has the shard.
func (s *shard) server(ctx context.Context) (*redis.Client, error) {
	if cluster, isCluster := s.source.UniversalClient.(*redis.ClusterClient); isCluster {
		return cluster.MasterForKey(ctx, s.owns.first().Tag())
	}
	return s.source.single(), nil
}

// run follows until stop ends. Writes to Tallow go by ctx, so that none is left in doubt.
func (s *shard) run(ctx, stop context.Context) error {
	l, err := s.dial(stop, "", 0)
	for snapshots := 1; err == nil; snapshots++ {
		s.history.Store(&l.history)
		if err = s.follow(ctx, stop, l, snapshots > 1); (errors.Is(err, errGap) || errors.Is(err, errBrokenSnapshot)) && snapshots < maxSnapshots {
			s.progress(fmt.Sprintf("%s: %s. Copying its keys again", s.name, err))
			l, err = s.redial(stop, "", 0)
		}
	}
	if stop.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// follow applies a snapshot and then the commands after it. It always ends with an error.
func (s *shard) follow(ctx, stop context.Context, l *link, again bool) error {
	stop, hangUp := context.WithCancel(stop)
	defer l.close()
	defer hangUp()
	spool, hasSnapshot := newSpool(), make(chan error, 1)
	defer spool.close()
	s.spool, s.in, s.queued = spool, newWireReader(spool, 0), nil
	s.applied.Store(loading)
	s.audited.Store(false)
	go func() {
		err := receiveSnapshot(stop, l, spool)
		if hasSnapshot <- err; err == nil {
			err = s.receiveCommands(stop, l, spool)
		}
		spool.end(err)
	}()
	if again {
		if err := s.reload(ctx, hasSnapshot); err != nil {
			return err
		}
	}
	context.AfterFunc(stop, spool.close)
	if !again {
		if err := s.load(ctx); err != nil {
			return err
		}
	}
	s.in.offset = l.offset
	s.lastWrite.Store(l.offset)
	err := s.audit(ctx)
	for err == nil {
		if err = s.catchUp(ctx, arrived); err == nil {
			err = s.settleDoubts(ctx)
		}
		if !s.hasInput() && !s.hasDoubts.Load() {
			spool.await(pollInterval)
		}
	}
	return err
}

// reload replaces the shard's keys by those of a later snapshot. Tallow's may be the only copy if the source is lost now.
// So they go only once all of the snapshot has arrived, and it is then loaded to its end whatever becomes of the source.
func (s *shard) reload(ctx context.Context, hasSnapshot <-chan error) error {
	if err := <-hasSnapshot; err != nil {
		return err
	}
	if err := s.clear(ctx); err != nil {
		return err
	}
	if err := s.load(ctx); err != nil {
		return err
	}
	return s.batch.flush(ctx)
}

func (s *shard) load(ctx context.Context) error {
	header, err := s.in.line()
	if err != nil {
		return err
	}
	for snapshot := rdb.NewReader(s.in); ; {
		key, err := snapshot.Next()
		switch {
		case errors.Is(err, io.EOF):
			s.selected = snapshot.Selected
			_, err = s.in.Discard(len(endMark(header)))
			return err
		case err != nil:
			return err
		case key.Database == s.source.database:
			err = s.loadKey(ctx, key, snapshot)
			s.report.Copied.add(key.Name)
			s.keys.Add(1)
		default:
			err = snapshot.Elements(func([]string) error { return nil })
		}
		if err != nil {
			return fmt.Errorf("at key %.80q of the snapshot: %w", key.Name, err)
		}
	}
}

// checkOwns refuses a key outside the shard's slots. An abandoned move leaves such keys, and Valkey 9.1 runs MSETEX at any master.
func (s *shard) checkOwns(key string) error {
	if slot := clustermap.SlotOf(key); s.source.isCluster && !s.owns[slot] {
		return fmt.Errorf("%w %d", errStrayKey, slot)
	}
	return nil
}

// loadKey writes a key that Tallow does not have.
func (s *shard) loadKey(ctx context.Context, key rdb.Key, value *rdb.Reader) error {
	if err := s.checkOwns(key.Name); err != nil {
		return err
	}
	fill, isEmpty := filler{to: s.batch, kind: kindNamed(key.Type), name: key.Name}, true
	err := value.Elements(func(element []string) error {
		isEmpty = false
		if fill.bytes == 0 || fill.bytes+sizeOf(element) > pieceBytes { // a sweep must come after the expiries that holds knows of
			if err := cmp.Or(fill.flush(ctx), s.holds.sweep(ctx)); err != nil {
				return err
			}
		}
		if fill.kind.Type == values.TypeHash && len(element) > 2 {
			element[2] = s.holds.ofFields(key.Name, number(element[2]), element[0])
		}
		s.elements.Add(1)
		return fill.add(ctx, element)
	})
	if err == nil && isEmpty && fill.kind.Type == values.TypeHash {
		s.holds.hollow[key.Name] = true
		return nil
	} else if err == nil {
		err = fill.flush(ctx)
	}
	if err != nil || key.ExpiresAt == 0 {
		return err
	}
	return s.batch.add(ctx, "PEXPIREAT", key.Name, s.holds.ofKeys(key.ExpiresAt, key.Name))
}

func (s *shard) hasInput() bool { return s.in.Buffered() > 0 || s.spool.ready() }

// catchUp applies the source's commands up to an offset.
func (s *shard) catchUp(ctx context.Context, offset int64) error {
	for s.in.offset < offset || offset == arrived && s.hasInput() || s.queued != nil {
		if err := s.step(ctx); err != nil {
			return err
		}
		if isLarge := s.batch.bytes > batchBytes*3/4 || s.in.offset-s.applied.Load() > batchBytes; isLarge && s.queued == nil {
			if err := s.commit(ctx); err != nil {
				return err
			}
		}
	}
	return s.commit(ctx)
}

// catchUpWith applies the source's commands up to just the point at which it gave some INFO.
func (s *shard) catchUpWith(ctx context.Context, source serverInfo) error {
	if source["master_replid"] == *s.history.Load() {
		if err := s.catchUp(ctx, source.offset()); err != nil {
			return err
		}
	}
	if source["master_replid"] != *s.history.Load() || s.in.offset != source.offset() {
		return fmt.Errorf("%w: it has failed over", errUnread)
	}
	return nil
}

// pausesFor reports whether an error is a failed read that is worth repeating, and if so says that and waits a moment.
func (s *shard) pausesFor(ctx context.Context, err error) bool {
	if !errors.Is(err, errUnread) || redis.IsPermissionError(err) {
		return false
	}
	s.progress(fmt.Sprintf("%s: %v; trying again", s.name, err))
	pause(ctx, statusInterval)
	return true
}

func (s *shard) commit(ctx context.Context) error {
	if err := s.batch.flush(ctx); err != nil {
		return err
	}
	if err := s.holds.sweep(ctx); err != nil {
		return err
	}
	s.hasDoubts.Store(len(s.doubted)+len(s.gone) > 0)
	s.hollowKeys.Store(int64(len(s.holds.hollow)))
	s.applied.Store(s.in.offset)
	return nil
}

// step takes one command. Those of a block wait for its end, so a source that dies leaves none half done.
func (s *shard) step(ctx context.Context) error {
	count, err := s.in.header('*')
	if err != nil || count == 0 {
		return err
	}
	args, err := s.in.texts(count)
	if err != nil {
		return err
	}
	switch args[0] = strings.ToUpper(args[0]); {
	case args[0] == "MULTI":
		s.queued = [][]string{}
	case args[0] == "EXEC":
		for _, queued := range s.queued {
			if err := s.replay(ctx, queued); err != nil {
				return err
			}
		}
		s.queued = nil
	case s.queued != nil:
		s.queued = append(s.queued, args)
	default:
		return s.replay(ctx, args)
	}
	return nil
}

// clear deletes the shard's keys from Tallow. FLUSHALL has no request ID, so after a failover it could be neither repeated nor left.
func (s *shard) clear(ctx context.Context) error {
	if err := s.batch.flush(ctx); err != nil {
		return err
	}
	s.keyNotes = newKeyNotes(s.batch, s.target.Now)
	for names, err := range s.target.ScanAll(ctx, "COUNT", "1000") {
		for _, name := range names {
			if err == nil && (!s.source.isCluster || s.owns[clustermap.SlotOf(name)]) {
				err = s.batch.add(ctx, "DEL", name)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
