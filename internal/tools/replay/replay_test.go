package replay_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/tools/replay"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// testLog is a partition's entries, whose outcomes depend on versions, time, seeds and request IDs.
func testLog(t *testing.T, count int) (log []call.Entry) {
	random, now := rand.New(rand.NewPCG(1, 2)), int64(1_800_000_000_000)
	add := func(payload []byte) {
		now += random.Int64N(50)
		log = append(log, call.Entry{Position: clustermap.Position{Epoch: 1, Seq: clustermap.Seq(len(log) + 1)}, Time: now, Seed: random.Uint32(), Payload: payload})
	}
	add(call.SettingsPayload((&clustermap.Map{Level: clustermap.NewestLevel, Nodes: []*clustermap.Node{{Memory: 1 << 30}}}).Settings()))
	walletVersion := uint64(0)
	for i := 0; len(log) < count; i++ {
		k := random.IntN(500)
		line := []string{
			fmt.Sprintf("ZINCRBY board 5 player%d", i), fmt.Sprintf("SADD set%d %d %d", k%9, i, -i), fmt.Sprint("SPOP set", k%9),
			fmt.Sprintf("SET timed%d 0 PX 900 NX", k%9), fmt.Sprint("INCR timed", k%9), fmt.Sprintf("APPEND text%d %08000d", k, i),
			fmt.Sprintf("IFVERSION %d INCR wallet", walletVersion),
		}[random.IntN(7)]
		cmd, err := command.Parse(bytes.Fields(fmt.Appendf(nil, "ONCE %d-%d %s", now, i, line)))
		check(t, err)
		add(cmd.AppendPayload(nil))
		if strings.HasPrefix(line, "IFVERSION") {
			walletVersion = log[len(log)-1].KeyVersion()
		}
		if i%3 == 0 {
			add(cmd.AppendPayload(nil)) // a retry
		}
	}
	return log
}

func emptyBase(t *testing.T) []byte {
	var base bytes.Buffer
	stream := snapshot.NewWriter(&base)
	check(t, stream.Begin(values.PartitionInfo{}), stream.Close())
	return base.Bytes()
}

// run returns the result as a base, and its digest. Its store is far smaller than the data.
func run(t *testing.T, base []byte, entries []call.Entry, until clustermap.Position) (result []byte, digest uint64, err error) {
	dir := filepath.Join(t.TempDir(), "store")
	store, err := replay.Open(replay.Options{Dir: dir, Memory: 2 << 20, IDRetention: 30 * time.Second})
	check(t, err)
	job := replay.Job{Base: bytes.NewReader(base), Until: until, Entries: func(yield func([]call.Entry, error) bool) {
		for chunk := range slices.Chunk(entries, 100) {
			if !yield(chunk, nil) {
				return
			}
		}
	}}
	var stream bytes.Buffer
	err = store.Replay(t.Context(), job, func(s *snapshot.Snapshot) (err error) {
		if digest, err = s.Digest(); err == nil {
			_, err = s.WriteTo(&stream)
		}
		return err
	})
	check(t, store.Close())
	if _, err := os.Stat(dir); err == nil {
		t.Error("the store's folder is left")
	}
	return stream.Bytes(), digest, err
}

func TestAnyBaseLeadsToTheSameState(t *testing.T) {
	t.Parallel()
	log := testLog(t, 8000)
	const until = 7550
	whole, want, err := run(t, emptyBase(t), log[:until], log[until-1].Position)
	if check(t, err); len(whole) < 4<<20 {
		t.Fatalf("the entries left only %d bytes", len(whole))
	}
	for _, from := range []int{4000, until} {
		base, _, err := run(t, emptyBase(t), log, log[from-1].Position)
		check(t, err)
		if _, digest, err := run(t, base, log[from:], log[until-1].Position); err != nil || digest != want {
			t.Errorf("from entry %d, the digest is %x, want %x: %v", from, digest, want, err)
		}
	}
}

func TestWrongHistoryIsRefused(t *testing.T) {
	t.Parallel()
	log := testLog(t, 20)
	for name, test := range map[string]struct {
		entries []call.Entry
		until   clustermap.Position
	}{
		"a gap":         {slices.Concat(log[:5], log[6:]), log[10].Position},
		"a short log":   {log[:5], log[10].Position},
		"another epoch": {log, clustermap.Position{Epoch: 2, Seq: 10}},
	} {
		if _, _, err := run(t, emptyBase(t), test.entries, test.until); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

// The base gives no sign of these boards, as when a season rolls over during a backup.
func TestBoardsThatTheNodesHeldAreLoadedOnce(t *testing.T) {
	t.Parallel()
	const boards, members = 3, 40_000
	var fill strings.Builder
	for i := range members {
		fmt.Fprintf(&fill, " %d player%d", i, i)
	}
	lines := []string{"ZADD {s}0" + fill.String(), "COPY {s}0 {s}1", "COPY {s}0 {s}2"}
	for i := range 20 * boards {
		lines = append(lines, fmt.Sprintf("ZINCRBY {s}%d 1 player0", i%boards))
	}
	log := testLog(t, 1)
	for _, line := range lines {
		cmd, err := command.Parse(bytes.Fields([]byte(line)))
		check(t, err)
		entry := log[len(log)-1]
		entry.Seq, entry.Payload = entry.Seq+1, cmd.AppendPayload(nil)
		log = append(log, entry)
	}
	store, err := replay.Open(replay.Options{Dir: filepath.Join(t.TempDir(), "store"), Memory: 2 << 20, NodeMemory: 1 << 30})
	check(t, err)
	job := replay.Job{
		Base: bytes.NewReader(emptyBase(t)), Until: log[len(log)-1].Position,
		Entries: func(yield func([]call.Entry, error) bool) { yield(log, nil) },
	}
	check(t, store.Replay(t.Context(), job, func(*snapshot.Snapshot) error { return nil }))
	if loads := store.SortedSetLoads(); loads == 0 || loads > boards {
		t.Errorf("%d loads of %d boards", loads, boards)
	}
	check(t, store.Close())
}
