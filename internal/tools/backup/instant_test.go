package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

const (
	travellers, towns = 6, 16
	// purse is the gold that each traveller carries from town to town.
	purse = 100
)

// A ledger has travellers go round the towns, which are keys in many partitions. Each step is written
// once the last is acknowledged: an arrival with the purse, then the departure from the town before.
// So at any instant a traveller's gold is in one town or two neighbouring ones, and the visits are a beginning of the journey.
type ledger struct {
	arrivals [travellers]atomic.Int64
	stop     func()
}

func town(traveller int, visit int64) (gold, visits string) {
	tag := fmt.Sprintf("{%d:%d}", traveller, visit%towns)
	return tag + "gold", tag + "visits"
}

func startLedger(t *testing.T, cluster *testcluster.Cluster) *ledger {
	ctx, cancel := context.WithCancel(t.Context())
	c := sample.Connect(t, cluster)
	var travelling sync.WaitGroup
	l := &ledger{stop: func() { cancel(); travelling.Wait() }}
	t.Cleanup(l.stop)
	write := func(commands ...client.Command) bool {
		id := client.NewRequestID(time.Now(), rand.Text())
		for ctx.Err() == nil {
			if _, err := c.Once(id).Multi(ctx, commands...); err == nil {
				return true
			}
		}
		return false
	}
	for traveller := range travellers {
		travelling.Go(func() {
			for visit := int64(0); ; visit++ {
				gold, visits := town(traveller, visit)
				if !write(client.Command{"INCRBY", gold, purse}, client.Command{"INCR", visits}) {
					return
				}
				l.arrivals[traveller].Add(1)
				if left, _ := town(traveller, visit-1); visit > 0 && !write(client.Command{"DECRBY", left, purse}) {
					return
				}
			}
		})
	}
	l.awaitRound(t)
	return l
}

// awaitRound returns once every town has been written to.
func (l *ledger) awaitRound(t *testing.T) {
	before := l.acknowledged()
	testcluster.Eventually(t, func() error {
		for traveller, arrivals := range l.acknowledged() {
			if arrivals < before[traveller]+towns {
				return errors.New("a traveller has yet to go round")
			}
		}
		return nil
	})
}

func (l *ledger) acknowledged() (arrivals []int64) {
	for i := range l.arrivals {
		arrivals = append(arrivals, l.arrivals[i].Load())
	}
	return arrivals
}

// checkInstant restores a backup, which must have at least the given arrivals.
func checkInstant(t *testing.T, target *testcluster.Cluster, dir string, least []int64, flags ...string) (restored []int64) {
	t.Helper()
	c := sample.Connect(t, target)
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	if said := string(target.MustRun(append([]string{"restore", dir}, flags...)...)); strings.Contains(said, "WARNING") {
		t.Errorf("the restore said %q", said)
	}
	for traveller := range travellers {
		var gold, visits, wantGold, wantVisits [towns]int64
		var arrivals int64
		for i := range int64(towns) {
			goldKey, visitsKey := town(traveller, i)
			gold[i], visits[i] = integer(t, c, "INCRBY", goldKey, 0), integer(t, c, "INCRBY", visitsKey, 0)
			arrivals += visits[i]
		}
		for visit := range arrivals {
			wantVisits[visit%towns]++
		}
		wantGold[(arrivals-1)%towns] = purse
		if left := (arrivals - 2) % towns; gold[left] == purse {
			wantGold[left] = purse
		}
		if gold != wantGold || visits != wantVisits || arrivals < least[traveller] {
			t.Errorf("traveller %d has gold %v and visits %v, and had made %d before the backup", traveller, gold, visits, least[traveller])
		}
		restored = append(restored, arrivals)
	}
	return restored
}

// addBulk stores so many MiB under a key, which keeps a backup at a low copy rate busy.
func addBulk(t *testing.T, cluster *testcluster.Cluster, name string, mebibytes int) sample.Key {
	bulk := sample.Key{Name: name, Type: "list"}
	for range mebibytes << 10 {
		bulk.Items = append(bulk.Items, strings.Repeat(rand.Text(), 40))
	}
	sample.Write(t, sample.Connect(t, cluster), []sample.Key{bulk})
	return bulk
}

func partitionFile(cluster *testcluster.Cluster, dir, key string) string {
	return filepath.Join(dir, fmt.Sprintf("partition-%05d.zst", cluster.Locate(key).Partition))
}

func awaitFile(t *testing.T, path string) {
	t.Helper()
	testcluster.Eventually(t, func() error { _, err := os.Stat(path); return err })
}

func TestBackupIsOfOneInstantUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 16, Env: []string{"TALLOW_COPY_RATE=1MiB"}})
	addBulk(t, cluster, "bulk", 1)
	l := startLedger(t, cluster)
	moved, _ := town(0, 0)
	faults := []func(){
		func() {},
		func() {
			killed := cluster.Primary("bulk")
			killed.Kill()
			cluster.Locate("bulk", killed)
			killed.Start()
		},
		func() {
			for _, node := range cluster.Nodes {
				cluster.MustRun("move", "--key", moved, "--to", node.Name)
			}
		},
		func() {
			paused := cluster.Primary(moved)
			paused.Pause()
			cluster.Locate(moved, paused)
			paused.Resume()
		},
	}
	least := map[string][]int64{}
	for _, fault := range faults {
		dir := filepath.Join(t.TempDir(), "backup")
		least[dir] = l.acknowledged()
		wait := inBackground(cluster, "backup", dir)
		awaitFile(t, partitionFile(cluster, dir, "bulk"))
		fault()
		if err := wait(); err != nil {
			t.Fatal(err)
		}
		if files, err := os.ReadDir(dir); err != nil || len(files) != 16+1 {
			t.Errorf("the folder holds %v: %v", files, err)
		}
		cluster.WaitHealthy()
	}
	l.stop()
	for dir, arrivals := range least {
		checkInstant(t, cluster, dir, arrivals)
	}
}

func folderBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // files come and go
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// overwrite logs so many MiB, and stores hardly any.
func overwrite(t *testing.T, c *client.Client, key string, mebibytes int) (last string) {
	for range mebibytes << 4 {
		var value strings.Builder
		for value.Len() < 64<<10 {
			value.WriteString(rand.Text())
		}
		last = value.String()
		sample.Do(t, c, "SET", key, last)
	}
	return last
}

func awaitShortLogs(t *testing.T, cluster *testcluster.Cluster, most int64) {
	t.Helper()
	for _, node := range cluster.Nodes {
		testcluster.Eventually(t, func() error {
			if bytes := folderBytes(filepath.Join(node.Dir, "log")); bytes > most {
				return fmt.Errorf("%s keeps %d bytes of log", node.Name, bytes)
			}
			return nil
		})
	}
}

func TestStoppedBackupLosesItsLogAndTakesNewBases(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_COPY_RATE=1MiB", "TALLOW_KEEP_LOG=1MiB"}})
	bulk, c := addBulk(t, cluster, "bulk", 5), sample.Connect(t, cluster)
	dir := filepath.Join(t.TempDir(), "backup")
	backup := launch(cluster, "backup", dir, "--resume-within", "15s")
	testcluster.Eventually(t, func() error {
		sample.Do(t, c, "INCR", "counter")
		_, err := os.Stat(filepath.Join(dir, "scratch", "entries-00000.zst"))
		return err
	})
	backup.Pause()
	const logged = 32
	last := overwrite(t, c, "churn", logged)
	awaitShortLogs(t, cluster, logged<<20/2)
	backup.Resume()
	awaitOutput(t, backup, "backed up")
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.MustRun("restore", dir)
	sample.Do(t, c, "DEL", "counter")
	sample.Check(t, c, []sample.Key{bulk, {Name: "churn", Type: "string", Items: []string{last}}})
}

func TestEntriesThatOutgrowTheirBaseAreDropped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Env: []string{"TALLOW_COPY_RATE=1MiB"}})
	addBulk(t, cluster, "bulk", 48) // which keeps the first round going
	key := "churn"
	for cluster.Locate(key).Partition == cluster.Locate("bulk").Partition {
		key += "+"
	}
	c, dir := sample.Connect(t, cluster), filepath.Join(t.TempDir(), "backup")
	launch(cluster, "backup", dir)
	spool := filepath.Join(dir, "scratch", fmt.Sprintf("entries-%05d.zst", cluster.Locate(key).Partition))
	testcluster.Eventually(t, func() error {
		sample.Do(t, c, "INCR", key)
		_, err := os.Stat(spool)
		return err
	})
	testcluster.Eventually(t, func() error {
		if _, err := os.Stat(spool); err != nil {
			return nil //nolint:nilerr // it is gone
		}
		overwrite(t, c, key, 1)
		return errors.New("the spool is kept")
	})
	if _, err := os.Stat(filepath.Join(dir, "scratch")); err != nil {
		t.Errorf("the spool lasted as long as the backup: %v", err)
	}
}

func TestHoldEndsWithoutARelease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	reply, err := askPeerPort(t, cluster.Primary("key"), transfer.Request{Verb: transfer.VerbEnds, Hold: time.Hour})
	if err != nil || len(reply.Ends) != 1 {
		t.Fatalf("the primary answered %+v, %v", reply, err)
	}
	sample.Do(t, sample.Connect(t, cluster), "SET", "key", "value")
}
