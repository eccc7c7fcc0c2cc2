package diskspace

import (
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/storefiles"
)

// This file keeps the store going when the disk is fuller than the budget in budget.go allows, as when another
// program fills it. Compactions and copies give way to flushes, and the ballast is given up.

const (
	ballastFile = "BALLAST"
	// LargestBallast is that of all but the smallest disks.
	LargestBallast = 32 * mebibyte
	// GuardStep is how much a compaction or a sink writes between looks at the free space.
	GuardStep = mebibyte
	// blobFileBytes is about the most that one blob file takes.
	blobFileBytes = 8 * mebibyte
	// compactionBackoff keeps Pebble from trying a compaction that does not fit again and again.
	compactionBackoff = time.Second
	// Patience is how long a flush that finds the disk full waits for space, before it fails the store.
	Patience  = 3 * time.Second
	spacePoll = 50 * time.Millisecond
)

// ErrNoSpace reports work that was given up, to keep the last of the disk for flushes.
var ErrNoSpace = errors.New("the disk has too little room")

// ReleaseBallast frees the space that the store in dir keeps aside, so that a node can start on a full disk.
// The store takes it again once it is open and has space.
func ReleaseBallast(files vfs.FS, dir string) error {
	err := files.Remove(files.PathJoin(dir, ballastFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// tendBallast makes the ballast if there is none and it fits in the space for growth, and returns the bytes that it lacks or has just taken.
func (b *Budget) tendBallast(size, growth int64) (owed int64) {
	b.ballastMutex.Lock()
	defer b.ballastMutex.Unlock()
	if b.hasBallast {
		return 0
	}
	owed = ballastBytes(size)
	if owed > 0 && growth >= owed {
		err := b.makeBallast(owed)
		b.hasBallast = true // if it cannot be had, as under a quota, writes must not be refused for it
		if err != nil {
			slog.Warn("cannot keep disk space aside", "error", err)
		}
	}
	return owed
}

func ballastBytes(diskSize int64) int64 { return min(diskSize/16, LargestBallast) }

// LackingBallast returns its size while it is given up, and otherwise 0.
func (b *Budget) LackingBallast() int64 {
	b.ballastMutex.Lock()
	defer b.ballastMutex.Unlock()
	if b.hasBallast {
		return 0
	}
	_, size := b.Usage()
	return ballastBytes(size)
}

func (b *Budget) ballastPath() string { return b.options.FS.PathJoin(b.options.Dir, ballastFile) }

func (b *Budget) makeBallast(size int64) error {
	file, err := b.options.FS.Create(b.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}

// DropBallast gives up the ballast, if there is one.
func (b *Budget) DropBallast() {
	b.ballastMutex.Lock()
	defer b.ballastMutex.Unlock()
	if !b.hasBallast {
		return
	}
	b.hasBallast = false
	slog.Warn("the disk is full, so the space kept aside is given up")
	b.options.Check(b.options.FS.RemoveAll(b.ballastPath()))
}

// findSpace runs when a write has found the disk full, and before it is tried once more.
func (b *Budget) findSpace() {
	b.DropBallast()
	for waited := time.Duration(0); waited < Patience; waited += spacePoll {
		if free, _ := b.Usage(); free >= leastFloor {
			return
		}
		time.Sleep(spacePoll)
	}
}

// NoteFailedCompaction follows one that has ended in ErrNoSpace, and left its input as it was.
func (b *Budget) NoteFailedCompaction() {
	b.failedCompactions.Add(1)
	b.DropBallast() // nothing else frees what is deleted
}

// FailedCompactions counts those.
func (b *Budget) FailedCompactions() int64 { return b.failedCompactions.Load() }

// Guard returns a file system that fails a compaction before it takes the floor.
func (b *Budget) Guard(files vfs.FS) vfs.FS { return spaceGuard{files, b} }

type spaceGuard struct {
	vfs.FS
	budget *Budget
}

func (g spaceGuard) Unwrap() vfs.FS { return g.FS }

// IsCompaction reports whether a file of some category is written by one.
func IsCompaction(category vfs.DiskWriteCategory) bool {
	return category == "pebble-compaction" || category == storefiles.BlobRewrite
}

func (g spaceGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !IsCompaction(category) {
		return g.FS.Create(name, category)
	}
	// A blob file cannot fail once it has begun, or Pebble may panic.
	isBlob, need := storefiles.IsBlobFile(name), int64(GuardStep)
	if isBlob {
		need = blobFileBytes
	}
	if g.budget.AboveFloor() < need {
		g.budget.options.Sleep(compactionBackoff)
		return nil, ErrNoSpace
	}
	file, err := g.FS.Create(name, category)
	if err != nil || isBlob {
		return file, err
	}
	return &guardedTable{File: file, budget: g.budget}, nil
}

type guardedTable struct {
	vfs.File
	budget    *Budget
	unchecked int
}

func (t *guardedTable) Write(data []byte) (int, error) {
	t.unchecked += len(data)
	if t.unchecked >= GuardStep {
		t.unchecked = 0
		if t.budget.AboveFloor() < int64(len(data)) {
			return 0, ErrNoSpace
		}
	}
	count, err := t.File.Write(data)
	if errors.Is(err, syscall.ENOSPC) {
		err = ErrNoSpace
	}
	return count, err
}

// RefuseCopy stops the staging of a copy that the disk cannot hold. Its sender tries again later.
// A copy may use half of the reserve, so that a node that is full like all the others can still be repaired.
func (b *Budget) RefuseCopy() error {
	if growth, _ := b.Left(); growth < -b.reserve.Load()/2 || b.AboveFloor() < GuardStep {
		return ErrNoSpace
	}
	return nil
}
