package faults

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

func TestNearlyFullDisksRefuseGrowth(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		r.expect("+OK", "SET", "{board}spare", "x")
		for _, node := range r.Nodes {
			r.inject(node, inject.Faults{DiskLow: true})
		}
		accepted := 0
		r.await("a write is refused", func() bool {
			_, err := r.client.Do(t.Context(), "RPUSH", "{board}list", "x")
			if err == nil {
				accepted++
			}
			return errors.Is(err, client.ErrOutOfMemory)
		})
		r.expect(fmt.Sprint(":", accepted), "LLEN", "{board}list")
		r.expect(":1", "DEL", "{board}spare")
		// A stream puts a brief read that a write follows under a request ID.
		var steps []*step
		for _, name := range slices.Repeat([]string{"GET", "DEL", "EXISTS", "DEL"}, 5) {
			steps = append(steps, &step{commands: [][]string{{name, "{board}spare"}}})
		}
		if err := stream(t.Context(), r.client.Stream(), steps); err != nil || slices.ContainsFunc(steps, (*step).metLowDisk) {
			t.Errorf("a stream of reads and deletes was refused (error: %v)", err)
		}
		r.expectBoard(1000)
		r.mend()
		r.update(1000)
		r.expectBoardOnEveryReplica(2000)
	})
}

func TestRefusalNamesTheNodeWhoseDiskIsFull(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		for _, node := range r.Nodes { // the primary and each backup in turn
			r.inject(node, inject.Faults{DiskLow: true})
			r.await("a write is refused in the name of "+node.Name, func() bool {
				_, err := r.client.Do(t.Context(), "SET", "{board}key", "x")
				return errors.Is(err, client.ErrOutOfMemory) && strings.Contains(err.Error(), "node "+node.Name+" is nearly full, down to its --disk-reserve")
			})
			r.inject(node, inject.Faults{})
		}
	})
}

// Something else takes the last byte, so the node's reserve is no help.
func TestNodeWithAFullDiskStepsAside(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		primary.MayExit = true
		pending := r.sendUpdates(10_000)
		r.inject(primary, inject.Faults{DiskFull: true})
		r.Primary(board, primary)
		r.awaitUpdates(pending)
		r.writeBlobs(blobs)
		r.mend()
		if wasRebuilt(primary) {
			t.Error("a full disk was taken for damage")
		}
		r.lead(board, primary)
		r.expectBlobs(blobs)
		r.expectBoard(10_000)
	})
}

// Free space looks ample under a quota, so only the log can tell that it is running out.
func TestLogThatCannotGrowRefusesGrowth(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		for _, node := range r.Nodes {
			r.inject(node, inject.Faults{LogQuota: true})
		}
		accepted := 0
		r.await("a write is refused", func() bool {
			key, value := blob(accepted)
			_, err := r.client.Do(t.Context(), "SET", key, value)
			if err == nil {
				accepted++
			}
			return errors.Is(err, client.ErrOutOfMemory)
		})
		r.mend()
		r.expectBlobs(accepted)
	})
}

func TestEveryDiskFillsAtOnce(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.writeBlobs(blobs)
		pending := r.sendUpdates(10_000)
		for _, node := range r.Nodes {
			node.MayExit = true
			r.inject(node, inject.Faults{DiskFull: true})
		}
		awaitExits := func() {
			r.await("every node has stopped", func() bool { return !slices.ContainsFunc(r.Nodes, (*process).Running) })
		}
		awaitExits()
		// A supervisor starts them again before anyone has made room.
		for _, node := range r.Nodes {
			node.Launch()
		}
		awaitExits()

		r.mend()
		if slices.ContainsFunc(r.Nodes, wasRebuilt) {
			t.Error("a full disk was taken for damage")
		}
		r.awaitUpdates(pending)
		r.expectBlobs(blobs)
		r.expectBoardOnEveryReplica(10_000)
	})
}

func TestPrimaryWithAStalledSyncIsReplaced(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		r.inject(primary, inject.Faults{SyncStalls: true})
		r.Primary(board, primary)
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

// The core must not wait for the disk, since it has to report it and to redirect its clients.
func TestPrimaryOnAFrozenFileSystemIsReplacedAndNamed(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		r.inject(primary, inject.Faults{LogFrozen: true})
		r.Primary(board, primary)
		r.awaitHungDisk(primary)
		r.await("the frozen node sends its clients on", func() bool {
			reply, _ := ask(primary, time.Second, "ZCARD", board)
			return strings.HasPrefix(reply.Text(), "MOVED")
		})
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

// The log still syncs, so the node could go on committing until the store's buffers were full.
func TestPrimaryWithAHungStoreIsReplaced(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		r.inject(primary, inject.Faults{StoreSyncStalls: true})
		r.Primary(board, primary)
		r.awaitHungDisk(primary)
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

// Until the map is saved, the node could follow no change that it must save first.
func TestPrimaryThatCannotSaveTheMapIsReplaced(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		r.inject(primary, inject.Faults{SmallFileStalls: true})
		time.Sleep(inject.Delay)
		backup := r.Node(r.Locate(board).Backups[0])
		backup.Kill() // so that the map changes
		backup.Start()
		r.awaitHungDisk(primary)
		r.Primary(board, primary)
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

func TestPrimaryWithAHungReadIsReplaced(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.writeBlobs(blobs)
		primary := r.Primary(board)
		primary.Stop() // so that it has the blobs only on its disk
		r.mend()
		r.lead(board, primary)
		r.inject(primary, inject.Faults{ReadStalls: true})
		time.Sleep(inject.Delay)
		r.expectBlobs(blobs)
		r.Primary(board, primary)
	})
}

func (r *rig) awaitHungDisk(node *process) {
	r.t.Helper()
	r.awaitStatus("naming the hung disk", func(s *admin.Status) bool {
		return !s.Healthy && strings.Contains(strings.Join(s.Problems, "\n"), node.Name+": a read or sync of its disk has hung")
	})
}

func TestNoWriteIsAcknowledgedUntilABackupSyncs(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary, first, second := r.replicas(board)
		r.inject(first, inject.Faults{SyncStalls: true})
		r.update(1000)
		r.inject(second, inject.Faults{SyncStalls: true})
		r.await("the stall has begun", func() bool { _, err := ask(primary, time.Second, "INCR", "{board}probe"); return err != nil })
		r.expectNoService(primary, "INCR", "{board}probe")
	})
}

// After a failed fsync the kernel may have dropped the data, so trying again proves nothing.
func TestNodeStopsWhenASyncFails(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		primary.MayExit = true
		pending := r.sendUpdates(10_000)
		r.inject(primary, inject.Faults{SyncFails: true})
		r.await("the node stops", func() bool { return !primary.Running() })
		r.awaitLog(primary, "input/output error")
		r.awaitUpdates(pending)
		r.mend()
		r.expectBoardOnEveryReplica(10_000)
	})
}

// eraseRing removes the copies of the last writes from the end of a segment's file, and returns the row before them.
func eraseRing(data []byte) (row []byte) {
	row = data[:len(data)-min(max(len(data)/8, 48<<10), 1<<20)]
	clear(data[len(row):])
	return row
}

func TestBothHoldersOfAWriteHaveItsBlockGarbled(t *testing.T) {
	t.Parallel()
	const value, blockSize = "written just before the power failed", 4 << 10
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.expect("+OK", "SET", board, "old")
	primary, backup, absent := r.replicas(board)
	for _, p := range append([]*process{absent}, r.Controllers...) {
		p.Kill()
	}
	r.expect("+OK", "SET", board, value)
	r.KillAll()
	for _, p := range []*process{primary, backup} {
		r.loseMarks(p)
		editFile(t, writtenSegments(t, p)[0], func(data []byte) {
			copy(data[bytes.Index(data, []byte(value))/blockSize*blockSize:], bytes.Repeat([]byte{0x55}, blockSize))
		})
	}
	r.StartAll()
	r.awaitWhole()
	r.expect(strconv.Quote(value), "GET", board)
}

func TestTornLogTailIsCutOff(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		primary := r.Primary(board)
		primary.Kill()
		for segments, end := writtenSegments(t, primary), 0; end == 0; segments = segments[:len(segments)-1] { // the last may have no row yet
			editFile(t, segments[len(segments)-1], func(data []byte) {
				if end = len(bytes.TrimRight(eraseRing(data), "\x00")); end > 0 {
					copy(data[end-5:], "half of a record that never reached the disk")
				}
			})
		}
		r.mend()
		if wasRebuilt(primary) {
			t.Error("a torn write was taken for damage")
		}
		r.expectBoardOnEveryReplica(1000)
	})
}

func TestFlippedBitInTheLogIsRepaired(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(10_000)
		primary := r.Primary(board)
		primary.Kill()
		editFile(t, writtenSegments(t, primary)[0], func(data []byte) {
			eraseRing(data)                                                 // a copy might mend it
			data[len(data)-len(bytes.TrimLeft(data[20_000:], "\x00"))] ^= 1 // the zeroes before a seal hold nothing
		})
		r.mend()
		if !wasRebuilt(primary) {
			t.Error("the damage went unnoticed")
		}
		r.expectBoardOnEveryReplica(10_000)
	})
}

// The damage lies in wait until a client reads that very block from this replica.
func TestFlippedBitInATableIsRepaired(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.writeBlobs(blobs)
		primary := r.Primary(board)
		r.await("the store has written a table", func() bool {
			r.writeBlobs(blobs)
			tables, _ := filepath.Glob(filepath.Join(primary.Dir, "store/*/*.sst"))
			return len(tables) > 0
		})
		primary.Stop()
		tables := files(t, primary, "store/*/*.sst")
		editFile(t, slices.MaxFunc(tables, func(a, b string) int { return cmp.Compare(len(readFile(t, a)), len(readFile(t, b))) }),
			func(data []byte) { data[len(data)/2] ^= 1 })
		r.mend()
		r.lead(board, primary)
		r.expectBlobs(blobs)
		r.await("the node sets its data aside", func() bool { return wasRebuilt(primary) })
		r.mend()
		r.lead(board, primary)
		r.expectBlobs(blobs)
	})
}

// Pebble panics on this damage, where it reports any other.
func TestDamagedBlobFileIsRepaired(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.writeBlobs(blobs)
		primary := r.Primary(board)
		primary.Stop()
		for _, file := range files(t, primary, "store/*/*.blob") {
			editFile(t, file, func(data []byte) { data[len(data)-1] ^= 1 })
		}
		primary.MayExit = true
		r.await("the node sets its data aside", func() bool {
			if !primary.Running() {
				primary.Restart()
			}
			_, _ = r.Run("move", "--key", board, "--to", primary.Name) // it may crash at any time
			r.expectBlobs(blobs)
			return wasRebuilt(primary)
		})
		r.mend()
		r.lead(board, primary)
		r.expectBlobs(blobs)
	})
}

func TestDamagedNodeWithNoRoomForACopyKeepsItsSoundPartitions(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		for number := range 200 {
			r.expect("+OK", "SET", fmt.Sprint("small", number), number)
		}
		r.writeBlobs(blobs)
		primary := r.Primary(board)
		primary.Stop()
		damageABlob(t, primary)
		r.inject(primary, inject.Faults{DiskCramped: true})
		primary.Launch()
		r.await("the node sets its store aside", func() bool { return strings.Contains(primary.Log(), "partitions_to_refill=") })
		if !strings.Contains(primary.Log(), "partitions_to_refill=1\n") {
			t.Error("the node gave up more than the board's partition")
		}
		r.mend()
		r.lead(board, primary)
		r.expectBlobs(blobs)
		r.lead("small7", primary)
		r.expect(`"7"`, "GET", "small7")
	})
}

func TestDamagedNodesWithNoRoomGiveUpOnlyWhatTwoRunningNodesHave(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.writeBlobs(blobs)
		first, second := r.Nodes[0], r.Nodes[1]
		launchDamaged := func(node *process) {
			damageABlob(t, node)
			r.inject(node, inject.Faults{DiskLow: true})
			node.Launch()
		}
		first.Stop()
		launchDamaged(first)
		r.awaitLog(first, "partitions_to_refill=8")

		first.Kill()
		second.Stop()
		r.awaitStatus("with both nodes down", func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.State != "down" && n.Name != r.Nodes[2].Name })
		})
		launchDamaged(second)
		r.awaitLog(second, "waiting for room")
		r.mend()
		r.expectBlobs(blobs)
	})
}

func damageABlob(t *testing.T, node *process) {
	for _, file := range files(t, node, "store/*/*.blob") {
		editFile(t, file, func(data []byte) {
			_, value := blob(blobs / 2)
			if at := bytes.Index(data, value[1000:1032]); at >= 0 {
				data[at] ^= 1
			}
		})
	}
}

const blobs = 200

// blob returns the key and value of one of a series of incompressible strings beside the board.
func blob(number int) (key string, value []byte) {
	value = make([]byte, 16<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(value)
	return fmt.Sprint("{board}blob", number), value
}

func (r *rig) writeBlobs(count int) {
	r.t.Helper()
	for number := range count {
		key, value := blob(number)
		r.expect("+OK", "SET", key, value)
	}
}

func (r *rig) expectBlobs(count int) {
	r.t.Helper()
	for number := range count {
		key, want := blob(number)
		reply, err := r.client.Do(r.t.Context(), "GET", key)
		if got, _ := reply.Bytes(); !bytes.Equal(got, want) {
			r.t.Fatalf("%s is wrong (error: %v)", key, err)
		}
	}
}

func wasRebuilt(node *process) bool {
	_, err := os.Stat(filepath.Join(node.Dir, "damaged"))
	return err == nil
}

// writtenSegments returns a node's log files in order, without the spares.
func writtenSegments(t *testing.T, node *process) []string {
	t.Helper()
	return slices.DeleteFunc(files(t, node, "log/*.wal"), func(path string) bool {
		return len(bytes.TrimRight(readFile(t, path), "\x00")) == 0
	})
}

func files(t *testing.T, p *process, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(p.Dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("%s has no %s (error: %v)", p.Name, pattern, err)
	}
	return paths
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func editFile(t *testing.T, path string, edit func(data []byte)) {
	t.Helper()
	data := readFile(t, path)
	edit(data)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOneBackupsLowDiskRefusesGrowth(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.expect("+OK", "SET", "{board}spare", "x")
		_, backup, _ := r.replicas(board)
		setFails := func() bool {
			_, err := r.client.Do(t.Context(), "SET", "{board}probe", "x")
			return errors.Is(err, client.ErrOutOfMemory)
		}
		r.inject(backup, inject.Faults{DiskLow: true})
		r.await("a write is refused", setFails)
		r.expect(":1", "DEL", "{board}spare")
		r.inject(backup, inject.Faults{})
		r.await("writes work again", func() bool { return !setFails() })
	})
}

// Refusing writes cannot save a backup whose disk has no byte left, so the partition goes on without it.
func TestBackupsDiskFills(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		_, backup, _ := r.replicas(board)
		fillTheDisk.hit(r, backup, nil)
		r.writeBlobs(blobs * 8)
		r.awaitDropped(board, backup)
		r.update(1000)
		r.mend()
		r.lead(board, backup)
		r.expectBlobs(blobs * 8)
		r.expectBoard(1000)
	})
}
