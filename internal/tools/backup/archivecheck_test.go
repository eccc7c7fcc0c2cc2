package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// archiveOfRenewals has six segments, each with a new base and its number for an instant. The first and the fourth are checkpoints.
func archiveOfRenewals(t *testing.T) (a *archiver, bases map[segmentNumber]string) {
	t.Helper()
	dir, content := folder(t.TempDir()), []byte("content")
	a = &archiver{archive: &archive{Options{location: dir, Parallel: 1}, label{Kind: archiveKind, Format: newestFormats.Archive, Partitions: 1, First: 1}}, oldest: 1}
	a.stored, bases = make([]chain, 1), map[segmentNumber]string{}
	sum, err := sha256.Sum256(content), dir.create(t.Context(), labelFile, a.encode())
	for number := segmentNumber(1); number <= 6; number++ {
		base := &storedBase{Name: baseName(number, 0), SHA256: sum[:]}
		a.last = &header{Number: number, Checkpoint: number - (number-1)%3, Cut: number, Instant: int64(number), Rows: []row{
			{Seq: clustermap.Seq(number), From: number, SetsBase: true, Base: base, Bytes: int64(len(content)), Checksum: crc32.ChecksumIEEE(content)},
		}}
		a.last.advance(a.stored)
		bases[number] = base.file()
		err = cmp.Or(err, dir.create(t.Context(), base.file(), content), dir.create(t.Context(), number.file(), encodeSegment(a.last, [][]byte{content})))
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, bases
}

func flipLastByte(path string) error {
	whole, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	whole[len(whole)-1] ^= 1
	return os.WriteFile(path, whole, 0o600)
}

func TestArchiverNoticesWhatOnlyOlderInstantsHaveLost(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(path string) error
		base  segmentNumber // or 0 for the second segment itself
	}{
		"a damaged base": {flipLastByte, 1}, "a damaged segment": {flipLastByte, 0}, "a lost base that no checkpoint names": {os.Remove, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, bases := archiveOfRenewals(t)
			untilWarned, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			a.verified, a.Progress = true, func(string) { stop() }
			if err := a.checkOlderContent(untilWarned); err != nil || a.oldest != 1 {
				t.Fatalf("a sound archive starts at instant %d: %v", a.oldest, err)
			}
			if err := test.spoil(a.location.path(cmp.Or(bases[test.base], segmentNumber(2).file()))); err != nil {
				t.Fatal(err)
			}
			if err := a.keepChecking(untilWarned); a.oldest != 4 {
				t.Errorf("the archive starts at instant %d: %v", a.oldest, err)
			}
		})
	}
}
