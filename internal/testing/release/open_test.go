package release

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// acceptLongStop does what status asks for, as it does once the folders are over a day old.
func acceptLongStop(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	var asked bool
	testcluster.Eventually(t, func() error {
		var status struct{ Problems []string }
		healthy, err := cluster.Status(&status)
		asked = strings.Contains(strings.Join(status.Problems, "\n"), "a long time to have been stopped")
		if err == nil && !healthy && !asked {
			err = fmt.Errorf("the status says %q", status.Problems)
		}
		return err
	})
	if asked {
		cluster.MustRun("clock", "accept")
	}
}

// noteEnded records in a node's folder that its last process has ended, if the release recorded one. An archive's nodes
// were killed, which only the boot that made it can see. On any other, their unpacked folders would count as empty (R16).
func noteEnded(t *testing.T, dir string) {
	t.Helper()
	file := filepath.Join(dir, "map")
	data, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	check(t, err)
	saved, err := controller.DecodeMap(data)
	check(t, err)
	if saved.SavedBy.PID != 0 {
		saved.SavedBy.Stopped = true
		check(t, os.WriteFile(file, controller.EncodeMap(saved), 0o600))
	}
}

func startOnFolders(t *testing.T, dir string) *testcluster.Cluster {
	cluster := testcluster.New(t, testcluster.Options{})
	for _, p := range members(cluster) {
		check(t, os.Rename(filepath.Join(dir, p.Name), p.Dir))
	}
	for _, node := range cluster.Nodes {
		noteEnded(t, node.Dir)
	}
	cluster.StartAll()
	return cluster
}

func TestDataFoldersOpenWhole(t *testing.T) {
	eachArchive(t, func(t *testing.T, dir string, want contents) {
		cluster := startOnFolders(t, dir)
		acceptLongStop(t, cluster)
		cluster.WaitHealthy()
		c := sample.Connect(t, cluster)
		want.checkUnbackedUp(t, c, cluster)
		if versions := want.check(t, c); !maps.Equal(versions, want.Versions) {
			t.Errorf("the versions are %v, want %v", versions, want.Versions)
		}
		want.checkFeedGoesOn(t, c)
		expectNothingSetAside(t, cluster)
	})
}

func TestBackupAndHistoryRestoreWhole(t *testing.T) {
	eachArchive(t, func(t *testing.T, dir string, want contents) {
		sources := []string{backupDir}
		if len(want.Answers) > 0 {
			sources = append(sources, historyDir)
		}
		for _, source := range sources {
			t.Run(source, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions - 1, Env: lastingIDs})
				cluster.MustRun("restore", filepath.Join(dir, source))
				said := string(cluster.MustRun("restore", "--check", filepath.Join(dir, source)))
				// Only releases from 0.3 on, which have a history too, cut all partitions at one instant.
				if strings.Contains(said, "WARNING its partitions are of different instants") != (len(sources) == 1) {
					t.Errorf("the check said %q", said)
				}
				for name, version := range want.check(t, sample.Connect(t, cluster)) {
					if version <= want.Versions[name] {
						t.Errorf("key %q has version %d, and had %d", name, version, want.Versions[name])
					}
				}
			})
		}
	})
}

// The tests above say little unless the archive uses the log, the store and both encodings.
func TestArchiveCoversEveryFormat(t *testing.T) {
	eachArchive(t, func(t *testing.T, dir string, want contents) {
		core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: filepath.Join(dir, "n1", "store")})
		type encoding struct {
			kind   values.Type
			packed bool
		}
		encodings := map[encoding]bool{}
		for _, key := range want.Keys {
			core.Do(func() {
				tx := core.Store.Partition(clustermap.SlotOf(key.Name).Partition(partitions)).Read()
				defer tx.End()
				held := tx.Key([]byte(key.Name))
				if stored := held.Type() != values.TypeNone; stored == strings.HasPrefix(key.Name, logOnlyPrefix) {
					t.Errorf("key %q is in the store: %t", key.Name, stored)
				} else if stored {
					encodings[encoding{held.Type(), held.Packed()}] = true
				}
			})
		}
		if len(encodings) < 1+4*2 { // format 1 has only packed strings
			t.Errorf("the store has only these encodings: %v", encodings)
		}
	})
}

// The first node's store in each archive, as the releases stream and digest it. Replicas of two releases compare these.
var releasedContent = map[string]struct{ stream, digests uint64 }{
	"v1": {0x73a5d2885e026cfd, 0xc9b20cbd333ea04b},
	"v2": {0x22612cb8987a8258, 0xc16d115550200010},
	"v3": {0xd76b28bd267f6c65, 0xdc43419eb5816c8c},
	"v4": {0x5edea3dbf9c5b1a1, 0x4a3c5b0cfc6e1cce},
	"v5": {0x105a0d727d0aa8b3, 0xb72bc96cc3c5994},
}

func TestStoredValuesKeepTheirBytesAndDigests(t *testing.T) {
	eachArchive(t, func(t *testing.T, dir string, _ contents) {
		core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: filepath.Join(dir, "n1", "store")})
		streams, digests := xxhash.New(), xxhash.New()
		for id := range records.PartitionID(partitions) {
			_, _ = streams.Write(storetest.StreamOf(t, core, id))
			fmt.Fprintln(digests, storetest.DigestOf(t, core, id))
		}
		if want := releasedContent[path.Base(t.Name())]; streams.Sum64() != want.stream || digests.Sum64() != want.digests {
			t.Errorf("got {%#x, %#x}, want %#x", streams.Sum64(), digests.Sum64(), want)
		}
	})
}

func TestLogTailsHoldDependentEntriesAndAnOpenPop(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v4", "v5"} {
		t.Run(name, func(t *testing.T) { checkLogTails(t, name) })
	}
}

func checkLogTails(t *testing.T, name string) {
	dir, want := unpack(t, filepath.Join("testdata", name+archiveSuffix))
	tails := readLog(t, filepath.Join(dir, "n1", "log"))
	core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: filepath.Join(dir, "n1", "store")})
	for p, entries := range tails { // only what the store lacks is replayed
		core.Do(func() {
			tails[p] = slices.DeleteFunc(entries, func(e call.Entry) bool { return e.Seq <= core.Store.Partition(p).Applied().Seq })
		})
	}
	check(t, expectDependentEntries(tails))
	_, open := classify(tails[clustermap.SlotOf(want.OpenPop).Partition(partitions)])
	if !slices.Contains(slices.Collect(maps.Values(open)), want.OpenPop) {
		t.Errorf("the open pops are %q", open)
	}
}
