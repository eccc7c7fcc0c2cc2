package records

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file keeps the store going when the disk is fuller than the budget in diskroom.go allows, as when another
// program fills it. Compactions and copies give way to flushes, and the ballast is given up.

const (
	ballastFile    = "BALLAST"
	largestBallast = 32 * mebibyte
	// guardStep is how much a compaction or a sink writes between looks at the free space.
	guardStep = mebibyte
	// blobFileBytes is about the most that one blob file takes.
	blobFileBytes = 8 * mebibyte
	// compactionBackoff keeps Pebble from trying a compaction that does not fit again and again.
	compactionBackoff = time.Second
	// A flush that finds the disk full waits spacePatience for some, before it fails the store.
	spacePatience, spacePoll = 3 * time.Second, 50 * time.Millisecond
)

// ErrNoRoom reports work that was given up, to keep the last of the disk for flushes.
var ErrNoRoom = errors.New("the disk has too little room")

// ReleaseBallast frees the space that the store in dir keeps aside, so that a node can start on a full disk.
// The store takes it again once it is open and has room.
func ReleaseBallast(dir string) error {
	err := os.Remove(filepath.Join(dir, ballastFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// tendBallast makes the ballast if there is none and it fits in the room for growth, and returns the bytes that it lacks or has just taken.
func (d *disk) tendBallast(size, growth int64) (owed int64) {
	d.room.ballastMutex.Lock()
	defer d.room.ballastMutex.Unlock()
	if d.room.hasBallast {
		return 0
	}
	owed = ballastBytes(size)
	if owed > 0 && growth >= owed {
		err := d.makeBallast(owed)
		d.room.hasBallast = true // if it cannot be had, as under a quota, writes must not be refused for it
		if err != nil {
			slog.Warn("cannot keep disk space aside", "error", err)
		}
	}
	return owed
}

func ballastBytes(diskSize int64) int64 { return min(diskSize/16, largestBallast) }

// lackingBallast returns its size while it is given up, and otherwise 0.
func (d *disk) lackingBallast() int64 {
	d.room.ballastMutex.Lock()
	defer d.room.ballastMutex.Unlock()
	if d.room.hasBallast {
		return 0
	}
	_, size := d.usage()
	return ballastBytes(size)
}

func (d *disk) ballastPath() string { return d.options.FS.PathJoin(d.options.Dir, ballastFile) }

func (d *disk) makeBallast(size int64) error {
	file, err := d.options.FS.Create(d.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}

func (d *disk) dropBallast() {
	d.room.ballastMutex.Lock()
	defer d.room.ballastMutex.Unlock()
	if !d.room.hasBallast {
		return
	}
	d.room.hasBallast = false
	slog.Warn("the disk is full, so the space kept aside is given up")
	d.Check(d.options.FS.RemoveAll(d.ballastPath()))
}

// findSpace runs when a write has found the disk full, and before it is tried once more.
func (d *disk) findSpace() {
	d.dropBallast()
	for waited := time.Duration(0); waited < spacePatience; waited += spacePoll {
		if free, _ := d.usage(); free >= leastFloor {
			return
		}
		time.Sleep(spacePoll)
	}
}

// failUnlessNoRoom takes the errors of Pebble's background work. A compaction that fails leaves its input as it was.
func (d *disk) failUnlessNoRoom(err error) {
	if !errors.Is(err, ErrNoRoom) {
		d.Fail(err)
		return
	}
	d.room.failedCompactions.Add(1)
	d.dropBallast() // nothing else frees what is deleted
}

// spaceGuard fails a compaction before it takes the floor.
type spaceGuard struct {
	vfs.FS
	disk *disk
}

func (g spaceGuard) Unwrap() vfs.FS { return g.FS }

const blobRewrite vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

func isCompaction(category vfs.DiskWriteCategory) bool {
	return category == "pebble-compaction" || category == blobRewrite
}

func (g spaceGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isCompaction(category) {
		return g.FS.Create(name, category)
	}
	// A blob file cannot fail once it has begun: see blobGuard.
	isBlob, need := isBlobFile(name), int64(guardStep)
	if isBlob {
		need = blobFileBytes
	}
	if g.disk.aboveFloor() < need {
		untilClosed(g.disk, time.After(compactionBackoff))
		return nil, ErrNoRoom
	}
	file, err := g.FS.Create(name, category)
	if err != nil || isBlob {
		return file, err
	}
	return &guardedTable{File: file, disk: g.disk}, nil
}

type guardedTable struct {
	vfs.File
	disk      *disk
	unchecked int
}

func (t *guardedTable) Write(data []byte) (int, error) {
	t.unchecked += len(data)
	if t.unchecked >= guardStep {
		t.unchecked = 0
		if t.disk.aboveFloor() < int64(len(data)) {
			return 0, ErrNoRoom
		}
	}
	count, err := t.File.Write(data)
	if errors.Is(err, syscall.ENOSPC) {
		err = ErrNoRoom
	}
	return count, err
}

// refuseCopy stops the staging of a copy that the disk cannot hold. Its sender tries again later.
// A copy may use half of the reserve, so that a node that is full like all the others can still be repaired.
func (d *disk) refuseCopy() error {
	if growth, _ := d.Room(); growth < -d.room.reserve.Load()/2 || d.aboveFloor() < guardStep {
		return ErrNoRoom
	}
	return nil
}

// awaitRoomToStart matters to a replica that is catching up, and so gets jobs faster than it frees what they replace.
// A job that may not fit lets the earlier ones end first, and then waits for as long as space keeps coming free.
func (j *Job) awaitRoomToStart() {
	s := j.store
	room := func() int64 { return s.aboveFloor() - s.room.reserve.Load()/2 }
	if room() >= s.room.jobBytes.Load() {
		return
	}
	j.unpin()
	for _, written := range j.earlier {
		select {
		case <-written:
		case <-j.ctx.Done():
		}
	}
	failed := s.room.failedCompactions.Load()
	for most, since := room(), time.Now(); most < j.size && time.Since(since) < spacePatience && j.ctx.Err() == nil && !s.Closing(); {
		time.Sleep(spacePoll)
		if now := room(); now > most || s.pacer.reclaiming.Load() && s.room.failedCompactions.Load() == failed {
			most, since = now, time.Now()
		}
	}
}

// checkRoom leaves the wait to a scan that is open, unless one record's visit writes so much that it must be here.
func (j *Job) checkRoom() error {
	if j.scans > 0 && !j.cramped && (j.store.isShort() || j.isOutOfRoom()) {
		j.cramped = true
	} else {
		j.awaitRoom()
	}
	return nil
}

// isOutOfRoom leaves the ballast's space to the compactions that free deleted data.
// A job may use it only if it was free at the start, and so may have been promised, and if the job is likely to end within it.
func (j *Job) isOutOfRoom() bool {
	room := j.store.aboveFloor() - 2*guardStep
	mayEnd := !j.hadBallast && j.size-j.stored <= room && j.stored <= 2*j.size
	return room < 0 || !mayEnd && room < largestBallast && room < j.store.lackingBallast()
}

// awaitRoom holds up a job while the disk is full. Its entry is committed, so it cannot be refused, unless its result has been deleted.
func (j *Job) awaitRoom() {
	s := j.store
	j.cramped = false
	for askedAt := time.Now(); j.isOutOfRoom() && j.ctx.Err() == nil && !s.Closing(); time.Sleep(spacePoll) {
		j.unpin()
		s.post(s.giveUpDeletedResults)
		if time.Since(askedAt) > spacePatience { // a compaction that failed beside the job may fit by now
			askedAt = time.Now()
			s.dropBallast()
			s.post(func() { s.reclaimer.uncounted = true })
			signal(s.writeback.urgent)
		}
	}
}
