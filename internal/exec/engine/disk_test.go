package engine_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// smallDisk is a file system in memory whose writes fail once it is full.
type smallDisk struct {
	vfs.FS
	size    int64
	foreign atomic.Int64 // what other programs have taken
	linked  sync.Map     // has the names of files that count under another
}

func (d *smallDisk) Link(name, other string) error {
	d.linked.Store(name, true)
	return d.FS.Link(name, other)
}

func (d *smallDisk) used(dir string) (bytes int64) {
	names, _ := d.List(dir)
	for _, name := range names {
		info, err := d.Stat(d.PathJoin(dir, name))
		switch _, linked := d.linked.Load(d.PathJoin(dir, name)); {
		case err != nil || linked: // it has just been deleted, or soon will be
		case info.IsDir():
			bytes += d.used(d.PathJoin(dir, name))
		default:
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *smallDisk) free() int64 { return max(d.size-d.foreign.Load()-d.used("store"), 0) }

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free()), TotalBytes: uint64(d.size)}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &smallFile{File: file, disk: d}, err
}

type smallFile struct {
	vfs.File
	disk   *smallDisk
	credit int
}

func (f *smallFile) Write(data []byte) (int, error) {
	if f.credit < len(data) {
		f.credit = max(len(data), 64<<10)
		if f.disk.free() < int64(f.credit) {
			f.credit = 0
			return 0, syscall.ENOSPC
		}
	}
	f.credit -= len(data)
	return f.File.Write(data)
}

func (f *smallFile) Preallocate(_, length int64) error {
	if f.disk.free() < length {
		return syscall.ENOSPC
	}
	_, err := f.Write(make([]byte, length))
	return err
}

func newSmallNode(t *testing.T, size int64) (*node, *smallDisk) {
	disk := &smallDisk{FS: vfs.NewMem(), size: size}
	options := records.Options{FS: disk, Memory: 64 << 20, DiskReserve: 8 << 20, FlushInterval: 200 * time.Millisecond}
	return newNode(t, engine.Options{Store: options}), disk
}

func TestLittleDataNeedsLittleOfALargeDisk(t *testing.T) {
	t.Parallel()
	disk := &smallDisk{FS: vfs.NewMem(), size: 500 << 30}
	disk.foreign.Store(disk.size - 1<<30)
	n := newNode(t, engine.Options{Store: records.Options{FS: disk, Memory: 64 << 20}})
	n.expect("SET first 1", "+OK")
	disk.foreign.Store(disk.size - 100<<20)
	storetest.Eventually(t, "the reserve is reached", n.engine.DiskIsFull)
}

// store sets keys to random bytes until it has set some number, or has been refused a hundred times on end.
func (n *node) store(valueBytes, most int) (stored int) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for refusals := 0; stored < most && refusals < 100; {
		var commands [][]string
		for i := range 100 {
			_, _ = random.Read(value)
			commands = append(commands, []string{"SET", fmt.Sprint("{t}", stored+i), string(value)})
		}
		reply := n.finish(n.submitBlock(commands...))
		n.log[len(n.log)-1].Payload = nil
		if reply.Kind == resp.Error {
			refusals++
			time.Sleep(10 * time.Millisecond)
			continue
		}
		stored, refusals = stored+len(commands), 0
	}
	return stored
}

// storeLargeHash flushes a hash of 12 MB that does not compress.
func (n *node) storeLargeHash(key string) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 200)
	n.fill("HSET", key, 60_000, func(i int) []string {
		_, _ = random.Read(value)
		return []string{playerName(i), string(value)}
	})
	n.flush()
}

func TestDeletingMakesAFullDiskTakeWritesAgain(t *testing.T) {
	for _, valueBytes := range []int{200, 4000} { // in tables, and in blob files
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			t.Parallel()
			n, disk := newSmallNode(t, 96<<20)
			stored := n.store(valueBytes, 1<<20)
			if stored*valueBytes < 12<<20 || stored == 1<<20 {
				t.Fatalf("the disk took %d values", stored)
			}
			disk.foreign.Store(1 << 20)
			n.reopen()
			n.expect("STRLEN {t}1", fmt.Sprint(":", valueBytes))
			for key := 0; key < stored; key += 5 {
				n.expect(fmt.Sprint("DEL {t}", key), ":1")
			}
			n.awaitReply("SET probe 1", "+OK")
		})
	}
}

func TestDiskThatAnotherProgramFillsStillDeletes(t *testing.T) {
	n, disk := newSmallNode(t, 256<<20)
	const stored = 10_000
	n.store(4000, stored)
	n.flush()
	disk.foreign.Store(disk.free())
	n.awaitReply("SET probe 1", "-OOM")
	for key := range stored {
		n.expect(fmt.Sprint("DEL {t}", key), ":1")
	}
	n.flush()
	n.awaitReply("SET probe 1", "+OK")
}

func TestStreamedResultsNeedRoomOnEveryDisk(t *testing.T) {
	const oneCopy = boardMembers * 40
	for _, c := range []struct {
		line, refusal string
		backups       call.Capacity
	}{
		{"SET k v", "OOM the disk of node n2", call.Capacity{Growth: -1, Node: "n2"}},
		{"ZREMRANGEBYRANK {t}a 0 9", "", call.Capacity{Growth: -1}},
		{"ZREMRANGEBYSCORE {t}a 0 49", "OOM a disk of", call.Capacity{Growth: -1, Spare: oneCopy / 4}},
		{"COPY {t}a {t}x; COPY {t}x {t}y", "OOM a disk of", call.Capacity{Growth: oneCopy * 3 / 2}},
		{"RENAME {t}a {t}old; COPY {t}old {t}x", "OOM a disk of", call.Capacity{Growth: oneCopy / 2}},
		{"RENAME {t}a {t}moved", "", call.Capacity{Growth: -1}},
		{"COPY {t}a {t}x", "", call.Capacity{Growth: oneCopy * 3 / 2}},
		{"ZREMRANGEBYRANK {t}a 0 5999", "", call.Capacity{Growth: -1, Spare: 2 * oneCopy}},
	} {
		n := newNode(t, engine.Options{Packing: streamingPacking})
		n.fillSources()
		if reply := n.pipeline(c.backups, c.line)[0]; (reply[0] != '-') != (c.refusal == "") || !strings.Contains(reply, c.refusal) {
			t.Errorf("%s with %+v got %q", c.line, c.backups, reply)
		}
	}
}

// admits asks about a line, which is not applied, when the backups have some room.
func (n *node) admits(line string, backups call.Capacity) (admitted bool) {
	prepared := n.prepare(payloadOf(n, line))
	prepared.Backups = &backups
	n.onCore(func() { admitted = n.engine.Admit(testPartition, prepared, n.now, &call.Reply{}) })
	return admitted
}

func TestPopThatRewritesItsSortedSetNeedsRoom(t *testing.T) {
	for line, want := range map[string]bool{
		"ZPOPMIN {t}a 7000": false, "ZPOPMAX {t}a 7000": false, "ZMPOP 2 {t}none {t}a MIN COUNT 7000": false,
		"ZPOPMIN {t}a": true, "ZPOPMAX {t}a 2": true, "ZMPOP 1 {t}a MAX": true, "ZPOPMIN {t}a 1000000": true, "ZMPOP 1 {t}a SIDE": true,
	} {
		n := newNode(t, engine.Options{Packing: streamingPacking})
		n.fillSources()
		if reply := n.pipeline(call.Capacity{Growth: -1, Spare: 1000}, line)[0]; strings.HasPrefix(reply, "-OOM") == want {
			t.Errorf("%s is admitted: %t", line, !want)
		}
	}
}

func TestStoreOpensOnADiskThatItsHalfWrittenFilesHaveFilled(t *testing.T) {
	for _, name := range []string{"store/pebble/009999.sst", "store/pebble/009999.blob", "store/staging/9.sst"} {
		n, disk := newSmallNode(t, 48<<20)
		n.store(4000, 100)
		n.check(n.engine.Close())
		n.check(disk.RemoveAll("store/BALLAST"))
		file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		n.check(err)
		n.check(errors.Join(file.Preallocate(0, disk.free()), file.Close()))
		n.open()
		n.expect("STRLEN {t}1; DEL {t}1", "*[:4000 :1]")
		n.flush()
	}
}

func TestCopyOfAPartitionIsRefusedByAFullDisk(t *testing.T) {
	n, disk := newSmallNode(t, 256<<20)
	disk.foreign.Store(disk.size)
	storetest.Eventually(t, "the disk is found full", n.engine.DiskIsFull)
	_, err := n.engine.Stage(testPartition, strings.NewReader(""))
	if err == nil || !strings.Contains(err.Error(), diskspace.ErrNoSpace.Error()) {
		t.Errorf("staging gave %v", err)
	}
	disk.foreign.Store(0)
}

func TestDiskThatIsRunningOutStoresNoCopiesOfItsData(t *testing.T) {
	n := newNode(t, engine.Options{})
	long := strings.Repeat("x", 1000)
	n.do("SET {t}s " + long + "; HSET {t}h f " + long + "; RPUSH {t}l " + long)
	nearlyFull, runningOut := call.Capacity{Growth: -1 << 20, Spare: 8 << 20}, call.Capacity{Growth: -8 << 20, Spare: 1 << 20}
	for line, staysOpen := range map[string]bool{
		"GETEX {t}s EX 100": false, "HGETALL {t}h; EXPIRE {t}h 100": false, "HGET {t}h f; EXPIRE {t}h 100": false,
		"LINDEX {t}l 0; DEL {t}s": false, "MGET {t}none {t}s; DEL {t}none": false, "DEL {t}none; ECHO " + long: false,
		"GETDEL {t}s": true, "LPOP {t}l; LLEN {t}l": true, "DEL {t}s": true,
	} {
		for room, want := range map[call.Capacity]bool{nearlyFull: true, runningOut: staysOpen} {
			prepared, reply := n.prepare(payloadOf(n, n.dated("id", line))), &call.Reply{}
			prepared.Backups = &room
			var admitted bool
			n.onCore(func() { admitted = n.engine.Admit(testPartition, prepared, n.now, reply) })
			if admitted != want {
				t.Errorf("%s with %+v got %q", line, room, reply.Body)
			}
		}
	}
}

// A replica that is catching up applies what its primary admitted, with no pause between.
func TestCopiesThatReplaceEachOtherNeedRoomForOneAtATime(t *testing.T) {
	n, _ := newSmallNode(t, 96<<20)
	n.storeLargeHash("{t}live")
	for range 10 {
		n.apply(n.nextEntry(payloadOf(n, "COPY {t}live {t}saved REPLACE")), nil)
	}
	n.flush()
	n.awaitReply("SET probe 1", "+OK")
}

func TestJobsOnAShortDiskReadEveryMemberOfASortedSet(t *testing.T) {
	const members = 40_000
	var digests []uint64
	for _, reserve := range []int64{8 << 20, 1 << 30} {
		n := newNode(t, engine.Options{Store: records.Options{FS: &smallDisk{FS: vfs.NewMem(), size: 1 << 30}, DiskReserve: 8 << 20}})
		n.fill("ZADD", "{t}a", members, func(i int) []string { return words(fmt.Sprint(i), playerName(i)+strings.Repeat("x", 100)) })
		n.options.Store.DiskReserve = reserve
		n.reopen()
		for _, line := range []string{"COPY {t}a {t}b", "ZUNIONSTORE {t}c 2 {t}a {t}b", "ZRANGESTORE {t}d {t}c 0 -2", "ZREMRANGEBYRANK {t}a 0 19999"} {
			n.apply(n.nextEntry(payloadOf(n, line)), nil)
		}
		n.expect("ZCOUNT {t}a -inf +inf; ZCOUNT {t}b -inf +inf; ZCOUNT {t}c -inf +inf; ZCOUNT {t}d -inf +inf", "*[:20000 :40000 :40000 :39999]")
		digests = append(digests, n.digest())
	}
	if digests[0] != digests[1] {
		t.Error("a replica with a short disk differs from one with room")
	}
}

func TestCopyOfATrimmedListNeedsRoomForItsTrueSize(t *testing.T) {
	const short, long, longBytes = 20_000, 100, 10_000
	for _, step := range []int{short, 4000, 100} {
		n := newNode(t, engine.Options{})
		n.fill("RPUSH", "{t}l", short, func(int) []string { return words("1") })
		n.fill("RPUSH", "{t}l", long, func(int) []string { return words(strings.Repeat("x", longBytes)) })
		for range short / step {
			n.expect(fmt.Sprint("LTRIM {t}l ", step, " -1"), "+OK")
		}
		if n.runs("COPY {t}l {t}c", space(buffered*long*longBytes*0.99)) || !n.runs("COPY {t}l {t}c", space(buffered*long*longBytes*1.01)) {
			t.Errorf("after trims of %d the list is not taken for its size", step)
		}
	}
}

// startCopyThatDoesNotFit applies a copy of 12 MB, as a backup must, just after another program has left it less.
func (n *node) startCopyThatDoesNotFit(disk *smallDisk) {
	n.storeLargeHash("{t}live")
	disk.foreign.Store(disk.free() - 8<<20)
	n.apply(n.nextEntry(payloadOf(n, "COPY {t}live {t}saved")), nil)
}

func TestDeletingACopyThatDoesNotFitEndsItsWait(t *testing.T) {
	t.Parallel()
	n, disk := newSmallNode(t, 96<<20)
	n.expect("ZADD {t}z 1 a 2 b; SET {t}gone 1", "*[:2 +OK]")
	n.startCopyThatDoesNotFit(disk)
	for _, line := range []string{"ZREM {t}z a", "DEL {t}gone", "DEL {t}saved"} {
		n.expect(line, ":1")
		n.onCore(func() { n.engine.Store().Flush(func() {}) }) // which cuts a layer
		time.Sleep(10 * time.Millisecond)
	}
	n.expect("DEL {t}live", ":1")
	n.flush()
	if left := disk.used("store/staging"); left > 0 {
		t.Errorf("the copy still takes %d bytes", left)
	}
	disk.foreign.Store(0)
	n.reopen()
	n.expect("EXISTS {t}live {t}saved {t}gone; ZRANGE {t}z 0 -1", `*[:0 *["b"]]`)
}

func TestSnapshotFromBeforeItsDeletionHasTheWholeOfACopyThatWaited(t *testing.T) {
	t.Parallel()
	n, disk := newSmallNode(t, 96<<20)
	n.startCopyThatDoesNotFit(disk)
	snapshot, roomy := n.snapshotOf(testPartition), newNode(t, engine.Options{})
	for _, entry := range n.log {
		roomy.apply(entry, nil)
	}
	n.expect("DEL {t}saved", ":1")
	storetest.Eventually(t, "the copy has begun", func() bool { return disk.used("store/staging") > 0 })
	time.Sleep(time.Second) // in which it runs out of room
	disk.foreign.Store(0)
	if n.digestAndClose(snapshot) != roomy.digest() {
		t.Error("the snapshot differs from a replica that had room")
	}
}

func TestDeletingOtherKeysMakesRoomForAJobThatWaits(t *testing.T) {
	t.Parallel()
	const other, values = testPartition + 1, 10_000
	n, disk := newSmallNode(t, 256<<20)
	applied, random, value := 0, rand.NewChaCha8([32]byte{}), make([]byte, 4000)
	applyToOther := func(args ...string) {
		applied++
		entry := n.nextEntry(n.block(args).AppendPayload(nil))
		entry.Seq = clustermap.Seq(applied)
		n.applyTo(other, entry, n.prepareFor(other, entry.Payload), nil)
	}
	for i := range values {
		_, _ = random.Read(value)
		applyToOther("SET", fmt.Sprint(i), string(value))
	}
	n.startCopyThatDoesNotFit(disk)
	for i := range values {
		applyToOther("DEL", fmt.Sprint(i))
	}
	n.flush()
	n.expect("HLEN {t}saved; HSTRLEN {t}saved "+playerName(59_999), "*[:60000 :200]")
	disk.foreign.Store(0)
}

func TestOpenBugDeletingFreesNoSpaceBehindACopyThatNoLongerFits(t *testing.T) {
	t.Parallel()
	n, disk := newSmallNode(t, 96<<20)
	n.startCopyThatDoesNotFit(disk)
	storetest.Eventually(t, "the copy has begun", func() bool { return disk.used("store/staging") > 0 })
	n.expect("DEL {t}live", ":1")
	flushed := make(chan struct{})
	n.onCore(func() { n.engine.Store().Flush(func() { close(flushed) }) })
	var symptom error
	select {
	case <-flushed:
	case <-time.After(8 * time.Second):
		symptom = errors.New("the deletion of the source waits for the copy, which waits for space")
	}
	knownbug.Expect(t, "D54", symptom)
	disk.foreign.Store(0)
	n.flush()
	n.awaitReply("SET probe 1", "+OK")
}

func TestLongTrimKeepsTheSizeOfOneLongElement(t *testing.T) {
	const long = 16 << 20
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "{t}l", 100_000, func(i int) []string {
		if i == 0 || i == 90_001 { // a sample would meet the first, and miss the second
			return []string{strings.Repeat("x", long)}
		}
		return []string{"1"}
	})
	n.do("LTRIM {t}l 80000 -1")
	if n.runs("COPY {t}l {t}c", space(long/2)) {
		t.Error("its copy was admitted with room for half of it")
	}
}
