package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestHugeCommandsSetOffNoFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	before := cluster.Locate("{big}")
	client := redis.NewClient(&redis.Options{Addr: cluster.Node(before.Primary).Addr, ReadTimeout: time.Minute, MaxRetries: -1})
	t.Cleanup(func() { _ = client.Close() })

	members := make([]redis.Z, 300_000)
	for i := range members {
		members[i] = redis.Z{Score: float64(i % 1000), Member: "player" + strconv.Itoa(i)}
	}
	if added, err := client.ZAdd(t.Context(), "{big}board", members...).Result(); err != nil || added != int64(len(members)) {
		t.Fatalf("ZADD = %d, %v", added, err)
	}
	value := bytes.Repeat([]byte("0123456789abcdef"), 2<<20)
	if err := client.Set(t.Context(), "{big}blob", value, 0).Err(); err != nil {
		t.Fatal(err)
	}
	if got, err := client.Get(t.Context(), "{big}blob").Bytes(); err != nil || !bytes.Equal(got, value) {
		t.Fatalf("GET returned %d bytes, %v", len(got), err)
	}
	cluster.WaitHealthy()
	if after := cluster.Locate("{big}"); after.Epoch != before.Epoch {
		t.Fatalf("the epoch went from %d to %d", before.Epoch, after.Epoch)
	}
}

func TestForeignFoldersAreRefusedUntouched(t *testing.T) {
	cluster := testcluster.New(t, testcluster.Options{})
	for _, c := range []struct{ file, content, want string }{
		{"notes.txt", "mine", `holds "notes.txt"`},
		{"node.json", `{"format": 5, "name": "n1"}`, "from a newer Tallow"},
		{"node.json", `{"format": 1, "name": "n7", "cluster": "5", "disk": "1"}`, `belongs to node "n7"`},
		{"node.json", `[]`, "was not written by a Tallow node"},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, c.file), []byte(c.content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := cluster.Run("node", "--name", "n1", "--dir", dir, "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0")
		if err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(err.Error(), dir) {
			t.Errorf("with %s %s: got %v, want the folder's name and %q", c.file, c.content, err, c.want)
		}
		entries, _ := os.ReadDir(dir)
		content, _ := os.ReadFile(filepath.Join(dir, c.file))
		if len(entries) != 1 || string(content) != c.content {
			t.Errorf("with %s %s: the folder was changed", c.file, c.content)
		}
	}
}
