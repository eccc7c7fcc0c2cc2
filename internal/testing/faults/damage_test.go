package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Each partition has two sound copies, though no node is sound.
func TestUnrelatedDamageOnEveryNodeLosesNothing(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		const each = 5
		tags := []string{"{a}", "{b}", "{c}"} // in three partitions
		forEach := func(visit func(key string, value []byte)) {
			for number := range each * len(tags) {
				_, value := blob(number)
				visit(fmt.Sprint(tags[number/each], number), value)
			}
		}
		forEach(func(key string, value []byte) { r.expect("+OK", "SET", key, value) })
		for i, node := range r.Nodes {
			_, value := blob(i * each)
			r.await("the value is in the node's store", func() bool { return fileWith(node, value) != "" })
		}
		for _, node := range r.Nodes {
			node.Stop()
		}
		for i, node := range r.Nodes {
			_, value := blob(i * each)
			editFile(t, fileWith(node, value), func(data []byte) { data[bytes.Index(data, middleOf(value))] ^= 1 })
		}
		r.mend()
		for _, node := range r.Nodes {
			r.lead(tags[0], node)
			forEach(func(key string, want []byte) {
				reply, err := r.client.Do(t.Context(), "GET", key)
				if got, _ := reply.Bytes(); !bytes.Equal(got, want) {
					t.Fatalf("%s is wrong (error: %v)", key, err)
				}
			})
		}
	})
}

func middleOf(value []byte) []byte { return value[len(value)/2:][:32] }

// fileWith returns the newest file of a node's store that holds a value, or "".
func fileWith(node *process, value []byte) (found string) {
	paths, _ := filepath.Glob(filepath.Join(node.Dir, "store/pebble/0*"))
	for _, path := range paths {
		if data, _ := os.ReadFile(path); bytes.Contains(data, middleOf(value)) { // it may just have been compacted away
			found = path
		}
	}
	return found
}

// The log may have been trimmed to the newer store, with nothing left in it to show a gap.
func TestOlderStoreBesideANewerLogIsNotUsed(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		node := r.Primary(board)
		putBack := saveStore(t, node)
		r.mend()
		r.update(1000)
		node.Stop()
		r.mend() // a start notes the flush with which the last run ended
		node.Stop()
		putBack()
		r.mend()
		if !wasRebuilt(node) {
			t.Error("the older store passed for the node's")
		}
		r.expectBoardOnEveryReplica(1000)
	})
}

// Both clusters have written in their first epoch, so the old data's positions are in the pulled log too.
// But the log has noted the flush that deleted that data, ahead of all that it has pulled.
func TestStandbysStoreFromBeforeItFollowedIsNotUsed(t *testing.T) {
	source, standby := startRegions(t, 3, 3)
	node := standby.Nodes[0]
	putBack := saveStore(t, node)
	standby.undoFaults()
	source.update(100)
	standby.follow(source)
	standby.expectSameData(source)
	node.Kill()
	putBack()
	node.Start()
	standby.expectSameData(source)
	if !wasRebuilt(node) {
		t.Error("its own data passed for the source's")
	}
}

// saveStore stops a node, and copies its store without its log.
func saveStore(t *testing.T, node *process) (putBack func()) {
	store, old := filepath.Join(node.Dir, "store"), t.TempDir()
	node.Stop()
	if err := os.CopyFS(old, os.DirFS(store)); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(old))); err != nil {
			t.Fatal(err)
		}
	}
}

// Their logs still say how far the partition had got, so the third copy is known to be whole.
func TestTwoWreckedStoresNeedNoOperator(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		primary, backup, _ := r.replicas(board)
		for _, node := range r.Nodes {
			node.Kill()
		}
		for _, node := range []*process{primary, backup} {
			if err := os.RemoveAll(filepath.Join(node.Dir, "store", "pebble")); err != nil {
				t.Fatal(err)
			}
		}
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}
