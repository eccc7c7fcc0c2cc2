package backup_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func flipByte(path string) error {
	whole, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	whole[len(whole)/2] ^= 1
	return os.WriteFile(path, whole, 0o600)
}

func TestArchiverIsReadyOnlyWithSoundFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	for name, spoil := range map[string]func(string) error{"missing": os.Remove, "damaged": flipByte} {
		for _, files := range []string{"bases/*", "segments/*/0*"} {
			t.Run(name+" "+files, func(t *testing.T) {
				dir := t.TempDir()
				archive := func() {
					sample.Do(t, c, "INCR", "gold")
					cluster.MustRun("archive", dir, "--once")
				}
				archive()
				archive()
				needed := filesIn(t, dir, files)
				archive()
				if err := spoil(needed[len(needed)-1]); err != nil {
					t.Fatal(err)
				}
				archive()
				if _, err := cluster.Run("restore", dir, "--check"); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestStatusCoversNoInstantThatHasLostAFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	archiver, dir := startArchive(t, cluster)
	checkCoverAfter := func(lost time.Time) {
		t.Helper()
		covered := awaitReport(t, cluster, func(r control.ArchiveReport) bool { return r.Restorable.From > lost.UnixMilli() }).Restorable
		for _, instant := range []int64{covered.From, covered.To} {
			cluster.MustRun("restore", dir, "--check", "--until", control.FormatInstant(instant))
		}
	}
	lost := time.Now()
	if err := os.Remove(filesIn(t, dir, "bases", "*")[0]); err != nil {
		t.Fatal(err)
	}
	checkCoverAfter(lost)

	// The next run finds the loss again, though no new instant needs that file.
	archiver.Stop()
	cluster.MustRun("archive", dir, "--forget")
	archiver.Launch()
	awaitCut(t, cluster)
	checkCoverAfter(lost)

	if err := os.Rename(dir, dir+" unmounted"); err != nil {
		t.Fatal(err)
	}
	awaitOutput(t, archiver, "no instant can be restored")
	awaitReport(t, cluster, func(r control.ArchiveReport) bool { return r.Restorable.To == 0 })
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the folder was made again: %v", err)
	}
}

func TestSingleRunsOfTheArchiverPrune(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, dir := sample.Connect(t, cluster), t.TempDir()
	archive := []string{"archive", dir, "--once", "--keep", "1s"}
	sample.Do(t, c, "SET", "profile", "private")
	cluster.MustRun(archive...)
	first := filesIn(t, dir, "bases", "*")[0]
	sample.Do(t, c, "DEL", "profile")
	for range 2 { // one renews the base, and the next deletes the old one
		time.Sleep(1100 * time.Millisecond)
		cluster.MustRun(archive...)
	}
	if _, err := os.Stat(first); err == nil {
		t.Errorf("%s is kept", first)
	}
	cluster.MustRun("restore", dir, "--check")
}

func TestArchiverPrunesBeforeItWrites(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	dir := t.TempDir()
	for range 2 {
		cluster.MustRun("archive", dir, "--once")
	}
	first := filesIn(t, dir, "segments", "*", "0*")[0]
	time.Sleep(1100 * time.Millisecond)
	// As on a full disk, the run ends at once.
	bases := filepath.Join(dir, "bases")
	if err := errors.Join(os.RemoveAll(bases), os.WriteFile(bases, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, cluster, "not a directory", "archive", dir, "--once", "--keep", "1s")
	if _, err := os.Stat(first); err == nil {
		t.Errorf("%s is kept", first)
	}
}

func TestShareOfALaterInstantUndoesNoOther(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c, keys, earlier, later := sample.Connect(t, cluster), sample.Keys(1, "", 4, 10), t.TempDir(), t.TempDir()
	sample.Write(t, c, keys)
	cluster.MustRun("archive", later, "--once")
	if err := errors.Join(os.CopyFS(earlier, os.DirFS(later)), c.FlushAll(t.Context())); err != nil {
		t.Fatal(err)
	}
	cluster.MustRun("archive", later, "--once")

	cluster.MustRun("restore", earlier, "--share", "1/2")
	_, err := cluster.Run("restore", later, "--share", "2/2")
	_, advice, refused := strings.Cut(fmt.Sprint(err), "to join that, give --until ")
	if !refused {
		t.Fatalf("the second share got %v", err)
	}
	until, _, _ := strings.Cut(advice, ",")
	cluster.MustRun("restore", later, "--share", "2/2", "--until", until)
	sample.Check(t, c, keys)
}
