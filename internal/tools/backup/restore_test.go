package backup_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestRestoreKeepsOnlyTheBackupsRequestIDs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	kept, lost := client.NewRequestID(time.Now(), "kept"), client.NewRequestID(time.Now(), "lost")
	buy := func(id string, want int64) {
		t.Helper()
		if gold, err := c.Once(id).IncrBy(t.Context(), "gold", 50); err != nil || gold != want {
			t.Errorf("%s got %d, %v; want %d", id, gold, err, want)
		}
	}
	buy(kept, 50)
	dir := takeBackup(t, cluster)
	buy(lost, 100)
	sample.Do(t, c, "DEL", "gold")
	cluster.MustRun("restore", dir)

	buy(kept, 50)
	buy(lost, 100)
	sample.Check(t, c, []sample.Key{{Name: "gold", Type: "string", Items: []string{"100"}}})
}

func TestFullBoardFitsItsTwinAndIsRefusedEarlyElsewhere(t *testing.T) {
	t.Parallel()
	withMemory := func(memory string) testcluster.Options {
		return testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=" + memory}}
	}
	source := testcluster.Start(t, withMemory("160MiB"))
	c := sample.Connect(t, source)
	members := fillBoard(t, c)
	dir := takeBackup(t, source)
	source.KillAll()

	twin := testcluster.Start(t, withMemory("160MiB"))
	twin.MustRun("restore", dir)
	if restored := integer(t, sample.Connect(t, twin), "ZCARD", "board"); restored != members {
		t.Errorf("%d of %d members were restored", restored, members)
	}
	twin.KillAll()

	smaller := testcluster.Start(t, withMemory("100MiB"))
	wantRefusal(t, smaller, `OOM: sorted set "board"`, "restore", dir)
	sample.Do(t, sample.Connect(t, smaller), "SET", "still", "open")

	// Three large nodes are enough, wherever the partition is.
	smaller.MustRun("move", "--partition", "0", "--to", "n1")
	sample.Do(t, sample.Connect(t, smaller), "DEL", "still")
	large := []string{"n4", "n5", "n6"}
	for _, name := range large {
		node := smaller.NewNode(name)
		node.Env = append(node.Env, "TALLOW_MEMORY=160MiB")
		node.Start()
	}
	testcluster.Eventually(t, func() error {
		_, err := smaller.Run("restore", dir)
		return err
	})
	at := smaller.Locate("board")
	if holders := append(at.Backups, at.Primary); !slices.Equal(slices.Sorted(slices.Values(holders)), large) {
		t.Errorf("the board is on %v", holders)
	}
	if restored := integer(t, sample.Connect(t, smaller), "ZCARD", "board"); restored != members {
		t.Errorf("%d of %d members were restored beside small nodes", restored, members)
	}
}

func TestRestoreWaitsForTheControllers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	list := longList()
	sample.Write(t, c, []sample.Key{list})
	dir := takeBackup(t, cluster)
	sample.Do(t, c, "DEL", list.Name)

	restore := startRestore(t, cluster, dir, list.Name)
	for _, controller := range cluster.Controllers {
		controller.Pause()
	}
	restore.Resume()
	awaitLog(t, restore, "no controller answers")
	for _, controller := range cluster.Controllers {
		controller.Resume()
	}
	awaitOutput(t, restore, "restored ")
	sample.Check(t, c, []sample.Key{list})
}

func TestRestoreKeepsEachHashsOrderAndLongStrings(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "HSET", "small", "z", 1, "a", 1)
	sample.Do(t, c, "HSET", "shrunk", "z", 1, "a", 1, "large", strings.Repeat("x", 10_000))
	sample.Do(t, c, "HDEL", "shrunk", "large")
	long := sample.Key{Name: "long", Type: "string", Items: []string{strings.Join(longList().Items[:3001], "")}, ExpiresAt: sample.FarFuture, Frozen: true}
	sample.Write(t, c, []sample.Key{long})
	dir := takeBackup(t, cluster)
	grow := func() (fields string) {
		for _, hash := range []string{"small", "shrunk"} {
			for field := range 20 {
				sample.Do(t, c, "HSET", hash, field, 1)
			}
			fields += fmt.Sprintln(sample.Do(t, c, "HKEYS", hash))
			sample.Do(t, c, "DEL", hash)
		}
		return fields
	}
	want := grow()
	sample.Do(t, c, "THAW", long.Name)
	sample.Do(t, c, "DEL", long.Name)
	cluster.MustRun("restore", dir)
	if got := grow(); got != want {
		t.Errorf("the restored hashes grew into\n%swhere the originals grew into\n%s", got, want)
	}
	sample.Check(t, c, []sample.Key{long})
}

func TestRestoreOntoFullDisksWritesNothingAndCanBeAbandoned(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Partitions: 1})
	sample.Do(t, sample.Connect(t, source), "SET", "gold", 1)
	dir := takeBackup(t, source)
	source.KillAll()

	full := testcluster.New(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_DISK_RESERVE=1000TiB"}})
	full.StartAll()
	full.Init()
	c := sample.Connect(t, full)
	testcluster.Eventually(t, func() error {
		if _, err := c.Do(t.Context(), "SETRANGE", "probe", 0, ""); !errors.Is(err, client.ErrOutOfMemory) {
			return fmt.Errorf("a write got %w", err)
		}
		return nil
	})
	// So little patience may also run out in the failover with which a restore begins.
	testcluster.Eventually(t, func() error {
		_, err := full.Run("restore", dir, "--patience", "2s")
		if err == nil {
			t.Fatal("the restore used the disks' reserve")
		} else if strings.Contains(err.Error(), "disk") && strings.Contains(err.Error(), "--abandon") {
			return nil
		}
		return err
	})
	full.MustRun("restore", "--abandon")
	sample.Check(t, c, nil)
}

func TestRestoreLeavesOutAStoredReplyThatItsNodesCannotHold(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=1GiB"}})
	c, id := sample.Connect(t, source), client.NewRequestID(time.Now(), "pop")
	for range 10 {
		sample.Do(t, c, "RPUSH", "jobs", make([]byte, 1<<20))
	}
	if _, err := c.Once(id).Do(t.Context(), "LPOP", "jobs", 9); err != nil {
		t.Fatal(err)
	}
	target := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=256MiB"}})
	target.MustRun("restore", takeBackup(t, source))
	c = sample.Connect(t, target)
	if _, err := c.Once(id).Do(t.Context(), "LPOP", "jobs", 9); !errors.Is(err, client.Error("DROPPED")) {
		t.Errorf("the retry got %v", err)
	}
	if left, _ := sample.Do(t, c, "LLEN", "jobs").Int(); left != 1 {
		t.Errorf("%d jobs are left", left)
	}
}

func TestRestoreDoesNotOpenWithoutItsScripts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	fillShelf := func() { // more than half
		var script strings.Builder
		for script.WriteString("return 1 --"); script.Len() < 450_000; {
			script.WriteString(rand.Text())
		}
		for _, args := range [][]string{{"SCRIPT", "FLUSH"}, {"SCRIPT", "LOAD", script.String()}} {
			if reply := askNode(t, cluster.Nodes[0], args...); strings.HasPrefix(reply, "-") {
				t.Fatal(reply)
			}
		}
	}
	fillShelf()
	dir := takeBackup(t, cluster)
	fillShelf()
	wantRefusal(t, cluster, "too many scripts", "restore", dir)
	wantRefusal(t, cluster, "a restore has not finished", "status")

	// The refusal's advice works while the cluster is closed.
	if reply := askNode(t, cluster.Nodes[0], "SCRIPT", "FLUSH"); strings.HasPrefix(reply, "-") {
		t.Fatal(reply)
	}
	cluster.MustRun("restore", dir)
}

// fillBoard ends with a write that passes the limit. That is admitted, and takes the board megabytes beyond it.
func fillBoard(t *testing.T, c *client.Client) (members int64) {
	t.Helper()
	for full := false; !full; {
		add := client.Command{"ZADD", "board"}
		for i := range int64(1000) {
			add = append(add, i, fmt.Sprintf("%08000d", members+i))
		}
		_, err := c.Do(t.Context(), add...)
		full = errors.Is(err, client.ErrOutOfMemory)
		if err != nil && !full {
			t.Fatal(err)
		}
		members = integer(t, c, "ZCARD", "board")
	}
	return members
}
