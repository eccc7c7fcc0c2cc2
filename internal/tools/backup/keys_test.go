package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestChosenKeysAreRestoredAndNoOthers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	c, chosen := sample.Connect(t, cluster), sample.Keys(1, "chosen:", 10, 12_000)
	chosen[0].Frozen, chosen[len(chosen)-1].Frozen = true, true
	other := sample.Key{Name: "other", Type: "string", Items: []string{"old"}}
	sample.Write(t, c, append([]sample.Key{other}, chosen...))
	dir := takeBackup(t, cluster)
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	other.Items = []string{"new"}
	untouched := []sample.Key{other, {Name: "chosen:later", Type: "string", Items: []string{"new"}}}
	spoilt := sample.Key{Name: chosen[len(chosen)-2].Name, Type: "string", Items: []string{"spoilt"}, Frozen: true}
	sample.Write(t, c, append([]sample.Key{spoilt}, untouched...))
	version := integer(t, c, "VERSION", spoilt.Name)

	wantRefusal(t, cluster, fmt.Sprintf("OVERWRITE 1 key\n  %q", spoilt.Name), "restore", dir, "--match", "chosen:*")
	wantRefusal(t, cluster, "no key of that instant matches", "restore", dir, "--match", "", "--yes")
	wantRefusal(t, cluster, "--until needs an archive", "restore", dir, "--match", "*", "--until", "2027-01-08T14:03:00Z")
	wantRefusal(t, cluster, "--until needs an archive", "restore", dir, "--until", "2027-01-08 14:03:00z")
	wantRefusal(t, cluster, "with seconds and a zone", "restore", dir, "--until", "2027-01-08T14:03:00")
	wantRefusal(t, cluster, "is not a time", "restore", dir, "--until", "0001-01-01T00:00:00Z")
	wantRefusal(t, cluster, "--prefix needs --match", "restore", dir, "--prefix", "copy:")
	sample.Check(t, c, append([]sample.Key{spoilt}, untouched...))

	want := untouched
	for _, prefix := range []string{"", "copy:"} {
		cluster.MustRun("restore", dir, "--match", "chosen:*", "--prefix", prefix, "--yes")
		for _, key := range chosen {
			key.Name, key.Frozen = prefix+key.Name, key.Frozen && prefix == ""
			want = append(want, key)
		}
		sample.Check(t, c, want)
	}
	if now := integer(t, c, "VERSION", spoilt.Name); now <= version {
		t.Errorf("version %d follows %d", now, version)
	}
	if reply := askNode(t, cluster.Primary("other"), "FILLKEY", "other", "other", "new", ""); !strings.Contains(reply, "unknown command") {
		t.Errorf("a client's FILLKEY got %s", reply)
	}
}

func TestOnlyTrueDraftsAreLeftOutOfChosenKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "SET", "tallow-restore:notes", "a client's")
	sample.Do(t, c, "SET", "tallow-restore:{a}"+strings.Repeat("A", 26)+":1", "unfinished")
	dir := takeBackup(t, cluster)
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster.MustRun("restore", dir, "--match", "*", "--yes")
	sample.Check(t, c, []sample.Key{{Name: "tallow-restore:notes", Type: "string", Items: []string{"a client's"}}})
}

func TestDraftThatAClientHasReplacedIsNotFilled(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, draft := sample.Connect(t, cluster), sample.Key{Name: "{key}draft", Type: "string", Items: []string{"a client's"}}
	sample.Write(t, c, []sample.Key{draft})
	var items transfer.Builder
	items.Start(transfer.Place{})
	items.Key(nil, values.TypeList)
	items.Element(values.Element{})
	items.EndKey(0, false)
	piece := command.Command{Spec: command.FillKey, Args: [][]byte{nil, []byte("key"), []byte(draft.Name), []byte("more"), items.Payload()}}
	testcluster.Eventually(t, func() error {
		reply, err := askPeerPort(t, cluster.Primary("key"), transfer.Request{Verb: transfer.VerbRun, Batches: [][]byte{piece.AppendPayload(nil)}})
		if err == nil && reply.Reason != "0" {
			err = fmt.Errorf("the piece got %+v", reply)
		}
		return err
	})
	sample.Check(t, c, []sample.Key{draft})
}

func TestLargeKeyIsRestoredInOneStepThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, list := sample.Connect(t, cluster), longList()
	sample.Write(t, c, []sample.Key{list})
	dir := takeBackup(t, cluster)
	sample.Do(t, c, "LTRIM", list.Name, 0, 0)

	restore := launch(cluster, "restore", dir, "--match", list.Name, "--yes")
	testcluster.Eventually(t, func() error {
		restore.Pause()
		if integer(t, c, "LLEN", list.Name) > 1 || strings.Contains(askNode(t, cluster.Primary(list.Name), "KEYS", "*"), "tallow-restore:") {
			return nil
		}
		restore.Resume()
		return errors.New("it has no draft yet")
	})
	cluster.Primary(list.Name).Kill()
	if length := integer(t, c, "LLEN", list.Name); length != 1 && length != int64(len(list.Items)) {
		t.Errorf("a reader saw %d elements", length)
	}
	restore.Resume()
	awaitOutput(t, restore, "restored 1 key")
	sample.CheckEach(t, c, []sample.Key{list})
}

func TestKeyWhoseOldValueHasExpiredIsKept(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, dir := sample.Connect(t, cluster), ""
	var expiry time.Time
	for life := 2 * time.Second; !time.Now().Before(expiry); life *= 2 { // until a backup is taken in time
		expiry = time.Now().Add(life)
		writeExpiringKeys(t, c, expiry.Add(time.Second).UnixMilli())
		dir = takeBackup(t, cluster)
	}
	time.Sleep(time.Until(expiry) + 2*time.Second)
	live := overwriteExpiringKeys(t, c)
	wantRefusal(t, cluster, "leave out 3 keys", "restore", dir, "--match", "*")
	cluster.MustRun("restore", dir, "--match", "*", "--yes")
	sample.Check(t, c, live)
}

func TestKeyWhoseOldValueExpiresAtTheQuestionIsKept(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	for life, inTime := 3*time.Second, false; !inTime; life *= 2 {
		expiry := time.Now().Add(life)
		writeExpiringKeys(t, c, expiry.UnixMilli())
		dir := takeBackup(t, cluster)
		live := overwriteExpiringKeys(t, c)
		sample.Do(t, c, "SET", "clock", 1, "PXAT", expiry.UnixMilli())
		restore := exec.CommandContext(t.Context(), testcluster.Binary(t), "restore", dir, "--match", "*", "--controllers", cluster.ControllerList())
		var said bytes.Buffer
		restore.Env, restore.Stdout, restore.Stderr = testcluster.Environ(), &said, &said
		keyboard, err := restore.StdinPipe()
		if err := errors.Join(err, restore.Start()); err != nil {
			t.Fatal(err)
		}
		for integer(t, c, "EXISTS", "clock") == 1 {
			time.Sleep(100 * time.Millisecond)
		}
		_, err = fmt.Fprintln(keyboard, "yes")
		if err := errors.Join(err, restore.Wait()); err != nil {
			t.Fatalf("%v: %s", err, &said)
		}
		sample.Check(t, c, live)
		if !strings.Contains(said.String(), "restored 1 key ") {
			t.Errorf("it said: %s", &said)
		}
		inTime = strings.Contains(said.String(), "OVERWRITE 4 keys")
		if err := c.FlushAll(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

// writeExpiringKeys writes three keys that are gone at some time, and one that then has a field left.
func writeExpiringKeys(t *testing.T, c *client.Client, at int64) {
	t.Helper()
	sample.Do(t, c, "SET", "text", "old", "PXAT", at)
	for name, count := range map[string]int{"small": 1, "large": 300, "mixed": 300} {
		set := []any{"HSETEX", name, "PXAT", at, "FIELDS", count}
		for field := range count {
			set = append(set, field, strings.Repeat("v", 1000))
		}
		sample.Do(t, c, set...)
	}
	sample.Do(t, c, "HSET", "mixed", "lasting", 1)
}

// overwriteExpiringKeys returns what a restore must leave once that time has passed.
func overwriteExpiringKeys(t *testing.T, c *client.Client) (live []sample.Key) {
	t.Helper()
	for _, name := range []string{"mixed", "text", "small", "large"} {
		sample.Do(t, c, "SET", name, "live")
		live = append(live, sample.Key{Name: name, Type: "string", Items: []string{"live"}})
	}
	return append(live[1:], sample.Key{Name: "mixed", Type: "hash", Items: []string{"lasting", "1"}})
}

func TestChosenHashNeverLosesAFieldInSilence(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, hash := sample.Connect(t, cluster), []sample.Key{{Name: "h", Type: "hash", Items: []string{string(transfer.UnfinishedField), "1"}}}
	sample.Write(t, c, hash)
	wantRefusal(t, cluster, "needs for itself", "restore", takeBackup(t, cluster), "--match", "h", "--yes")
	sample.Check(t, c, hash)
}
