package backup_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestBackupHoldsNoDeletedValueInAStoredReply(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	kept, secret := rand.Text(), rand.Text()
	sample.Do(t, c, "MSET", "{a}kept", kept, "{a}1", secret, "{a}2", secret)
	sample.Do(t, c, "GETDEL", "{a}1")
	if _, err := c.Multi(t.Context(), client.Command{"GET", "{a}2"}, client.Command{"DEL", "{a}2"}); err != nil {
		t.Fatal(err)
	}
	sample.Do(t, c, "RPUSH", "{a}list", secret)
	sample.Do(t, c, "SORT", "{a}list", "ALPHA")
	if _, err := c.Multi(t.Context(), client.Command{"SORT", "{a}list", "ALPHA"}, client.Command{"DEL", "{a}list"}); err != nil {
		t.Fatal(err)
	}
	sample.Do(t, c, "SET", "{a}long", strings.Repeat(secret, 100))
	sample.Do(t, c, "GETDEL", "{a}long")
	own, reply := []any{"ONCE", client.NewRequestID(time.Now(), "own"), "GETDEL", "{a}own"}, strings.Repeat("reply", 1000)
	sample.Do(t, c, "SET", "{a}own", reply)
	sample.Do(t, c, own...)
	archive := t.TempDir()
	cluster.MustRun("archive", archive, "--once")
	for _, path := range []string{filepath.Join(takeBackup(t, cluster), "partition-00000.zst"), filesIn(t, archive, "bases", "*")[0]} {
		packed, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		content, err := zstd.DecodeTo(nil, packed)
		if err != nil || !bytes.Contains(content, []byte(kept)) || bytes.Contains(content, []byte(secret)) {
			t.Errorf("%s should hold %s, and not %s: %.2000q, %v", path, kept, secret, content, err)
		}
	}
	sample.Do(t, c, "DEL", "{a}kept")
	cluster.MustRun("restore", archive)
	if again, _ := sample.Do(t, c, own...).Text(); again != reply {
		t.Errorf("a retry under the caller's own ID got %.80q", again)
	}
}
