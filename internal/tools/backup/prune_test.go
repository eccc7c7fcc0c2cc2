package backup

import (
	"errors"
	"slices"
	"testing"
)

func TestPruningKeepsAllThatTheFirstCheckpointNeeds(t *testing.T) {
	ctx, dir := t.Context(), folder(t.TempDir())
	a := archive{Options{location: dir, Parallel: 2}, label{Partitions: 2, First: 1003}}
	idle, replaced, busy, later := baseName(1, 0), baseName(1, 1), baseName(1001, 1), baseName(1002, 1)
	rows := []row{
		{Partition: 0, Epoch: 1, Seq: 5, From: 1, SetsBase: true, Base: &storedBase{Name: idle, Position: at(5)}},
		{Partition: 1, Epoch: 1, Seq: 9, From: 1001, SetsBase: true, Base: &storedBase{Name: busy, Position: at(5)}},
	}
	var err error
	for _, name := range []string{idle, replaced, busy, later} {
		err = errors.Join(err, dir.create(ctx, basesDir+"/"+name, nil))
	}
	for number := segmentNumber(998); number <= 1004; number++ {
		err = errors.Join(err, dir.create(ctx, number.file(), encodeSegment(&header{Number: number, Rows: rows}, nil)))
	}
	if err := errors.Join(err, a.removeUnneeded(ctx)); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string][]string{
		basesDir:        {idle, busy, later},
		segmentsDir:     {"000000001"},
		a.First.group(): {"000000001001", "000000001002", "000000001003", "000000001004"},
	} {
		if left, err := dir.list(ctx, name); !slices.Equal(left, want) {
			t.Errorf("%s holds %v, want %v: %v", name, left, want, err)
		}
	}
}
