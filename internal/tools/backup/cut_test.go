package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func chunkAfter(after clustermap.Position, epoch clustermap.Epoch, count clustermap.Seq) transfer.Chunk {
	chunk := transfer.Chunk{After: clustermap.LogPosition{Position: after}}
	for i := range count {
		chunk.Entries = append(chunk.Entries, call.Entry{Position: clustermap.Position{Epoch: epoch, Seq: after.Seq + 1 + i}})
	}
	return chunk
}

func TestCutCountsOnlyOnceItsOwnEntryHasCommitted(t *testing.T) {
	base, end := clustermap.Position{Epoch: 1, Seq: 10}, clustermap.Position{Epoch: 1, Seq: 13}
	for name, test := range map[string]struct {
		chunk          transfer.Chunk
		reached, never bool
	}{
		"it has":                           {chunkAfter(base, 1, 5), true, false},
		"it has yet to":                    {chunkAfter(base, 1, 2), false, false},
		"a failover put another there":     {chunkAfter(base, 2, 3), false, true},
		"a failover ended the epoch first": {chunkAfter(base, 2, 1), false, true},
		"the log was trimmed":              {chunkAfter(base, 1, 0), false, true},
		"the entries follow another base":  {chunkAfter(clustermap.Position{Epoch: 1, Seq: 12}, 1, 1), false, false},
	} {
		entries := spool{path: filepath.Join(t.TempDir(), "entries")}
		if err := errors.Join(entries.begin(base), entries.Add(test.chunk)); err != nil {
			t.Fatal(err)
		}
		if reached, never := entries.reach(end); reached != test.reached || never != test.never {
			t.Errorf("%s: reached is %v, and never %v", name, reached, never)
		}
	}
}

func TestLogThatIsLostAfterTheCutCostsNoEntry(t *testing.T) {
	entries := spool{path: filepath.Join(t.TempDir(), "entries")}
	chunk := chunkAfter(clustermap.Position{Epoch: 1, Seq: 10}, 1, 3)
	end := chunk.Entries[2].Position
	err := errors.Join(entries.begin(chunk.After.Position),
		entries.Add(chunk), entries.Add(chunkAfter(end, 1, 0)))
	count := 0
	for read, readErr := range entries.entries(newDecompressor()) {
		count, err = count+len(read), errors.Join(err, readErr)
	}
	if reached, _ := entries.reach(end); !reached || count != 3 || err != nil {
		t.Errorf("%d of 3 entries are left, and reached is %v: %v", count, reached, err)
	}
}

func TestReopenedSpoolKeepsOnlySoundEntries(t *testing.T) {
	written := spool{path: filepath.Join(t.TempDir(), "entries")}
	first, second := chunkAfter(at(10), 1, 3), chunkAfter(at(13), 1, 2)
	err := errors.Join(written.begin(at(10)), written.Add(first))
	sound := int(written.size())
	err = errors.Join(err, written.Add(second))
	whole, readErr := os.ReadFile(written.path)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	decompressor, want := newDecompressor(), transfer.Chunk{Entries: slices.Concat(first.Entries, second.Entries)}
	for i := sound; i < len(whole); i++ {
		for _, content := range [][]byte{whole[:i], slices.Concat(whole[:i], []byte{whole[i] ^ 1}, whole[i+1:])} {
			s, got := spool{path: written.path}, transfer.Chunk{}
			err := errors.Join(os.WriteFile(s.path, content, 0o600), s.reopen(at(10), decompressor), s.Add(second))
			for read, readErr := range s.entries(decompressor) {
				got.Entries, err = append(got.Entries, read...), errors.Join(err, readErr)
			}
			if !slices.Equal(got.Append(nil), want.Append(nil)) || err != nil {
				t.Fatalf("with damage at byte %d it has %v: %v", i, got.Entries, err)
			}
		}
	}
}
