package controller

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
)

func TestDiskMatchesStoredAndNoticesDamage(t *testing.T) {
	dir := t.TempDir()
	entry := func(term, index uint64) Entry { return Entry{LogPosition{term, index}, []byte("a command")} }
	var want Stored
	for _, write := range []Write{
		{Term: 1, Snapshot: &Snapshot{LogPosition{1, 1}, []byte("first")}},
		{Term: 2, Entries: []Entry{entry(2, 2), entry(2, 3), entry(2, 4)}},
		{Term: 3, Entries: []Entry{entry(3, 3)}},
		{Term: 3, Snapshot: &Snapshot{LogPosition{2, 2}, []byte("second")}, Entries: []Entry{entry(3, 3)}},
		{Term: 4},
		{Term: 4},
	} {
		disk, got, err := openDisk(dir, slog.New(slog.DiscardHandler))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
		if err := errors.Join(disk.Save(write), disk.close()); err != nil {
			t.Fatal(err)
		}
		want.Apply(write)
	}
	path := filepath.Join(dir, diskFile)
	data, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte("second"), []byte("secund")), 0o600)); err != nil {
		t.Fatal(err)
	}
	disk, got, err := openDisk(dir, slog.New(slog.DiscardHandler))
	if err != nil || !reflect.DeepEqual(got, Stored{}) {
		t.Fatalf("a damaged file gave %+v, %v; want an empty disk", got, err)
	}
	if _, err := os.Stat(path + ".damaged"); errors.Join(err, disk.close()) != nil {
		t.Errorf("the damaged file was not kept: %v", err)
	}
}

func TestDamageToBothBucketNamesIsNotTakenForAnotherProgram(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	disk, _, err := openDisk(dir, logger)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(disk.Save(Write{Term: 1, Snapshot: &Snapshot{LogPosition{1, 1}, []byte("state")}}), disk.close()); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, diskFile)
	data, err := os.ReadFile(path)
	damaged := strings.NewReplacer("entries", "entryes", "head", "heqd").Replace(string(data))
	if err := errors.Join(err, os.WriteFile(path, []byte(damaged), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := readFile(path); !errors.Is(err, errDamaged) {
		t.Errorf("got %v, want %v", err, errDamaged)
	}
}

func TestKeptCopyOpensAsItWas(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	first := Write{Term: 1, Snapshot: &Snapshot{LogPosition{1, 1}, []byte("first")}, Seating: &Seating{Controllers: []string{"a", "b"}, Seat: 1}}
	second := Write{Term: 2, Snapshot: &Snapshot{LogPosition{2, 2}, []byte("second")}, KeepCopy: true}
	disk, want, err := openDisk(dir, logger)
	if err != nil {
		t.Fatal(err)
	}
	want.Apply(first)
	err = errors.Join(disk.Save(first), disk.Save(second), disk.close())
	copies, _ := filepath.Glob(filepath.Join(dir, diskFile+".replaced-*"))
	if err != nil || len(copies) != 1 {
		t.Fatalf("got %q, %v", copies, err)
	}
	if got, err := readFile(copies[0]); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestPagesThatLoopAreDamage(t *testing.T) {
	disk, _, err := openDisk(t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	write := Write{Term: 1, Snapshot: &Snapshot{LogPosition{1, 1}, []byte("state")}}
	for index := range uint64(100) {
		write.Entries = append(write.Entries, Entry{LogPosition{1, index + 2}, make([]byte, 500)})
	}
	var branch uint64
	pageSize := uint64(disk.db.Info().PageSize)
	err = errors.Join(disk.Save(write), disk.db.View(func(tx *bbolt.Tx) error {
		branch = uint64(tx.Bucket(entriesBucket).Root())
		return nil
	}), disk.close())
	if stored, readErr := readFile(disk.path); errors.Join(err, readErr) != nil || len(stored.Entries) != 100 {
		t.Fatalf("the sound file gives %d entries, %v, %v", len(stored.Entries), err, readErr)
	}
	for _, child := range []uint64{branch, 1 << 62} {
		data, err := os.ReadFile(disk.path)
		if err != nil {
			t.Fatal(err)
		}
		binary.NativeEndian.PutUint64(data[branch*pageSize+pageHeaderSize+8:], child)
		if err := os.WriteFile(disk.path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readFile(disk.path); !errors.Is(err, errDamaged) {
			t.Errorf("with page %d as the first child of page %d, got %v", child, branch, err)
		}
	}
}

// A page past the end of a mapped file faults as one does that the disk fails to read.
func TestFaultInTheMappedFileIsAnError(t *testing.T) {
	for _, pagesLeft := range []int{0, 2} {
		disk, _, err := openDisk(t.TempDir(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		write := Write{Term: 1, Snapshot: &Snapshot{LogPosition{1, 1}, []byte("state")}}
		if err := errors.Join(disk.Save(write), os.Truncate(disk.path, int64(pagesLeft*os.Getpagesize()))); err != nil {
			t.Fatal(err)
		}
		if err := disk.Save(write); !errors.Is(err, errUnreadable) {
			t.Errorf("with %d pages left, got %v", pagesLeft, err)
		}
		if err := disk.close(); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyALockThatIsHeldIsBlamedOnAnotherController(t *testing.T) {
	held, broken, logger := t.TempDir(), t.TempDir(), slog.New(slog.DiscardHandler)
	disk, _, err := openDisk(held, logger)
	if err := errors.Join(err, os.Mkdir(filepath.Join(broken, lockFile), 0o700)); err != nil {
		t.Fatal(err)
	}
	defer disk.close()
	for dir, want := range map[string]bool{held: true, broken: false} {
		if _, _, err := openDisk(dir, logger); err == nil || strings.Contains(err.Error(), "another controller") != want {
			t.Errorf("got %v", err)
		}
	}
}
