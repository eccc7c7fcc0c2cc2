package release

import (
	"archive/tar"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

var write = flag.String("write", "", "write testdata/NAME.tar.zst with this version")

// An archive holds the folders c1 to c3 and n1 to n3 of a cluster that was killed,
// a backup taken just after, and what both must contain. From release 0.3 it also has what `tallow archive` stored,
// and from 0.5 a standby's folders.
const (
	archiveSuffix = ".tar.zst"
	backupDir     = "backup"
	historyDir    = "history"
	contentsFile  = "contents.gob"
	partitions    = 6
	// logOnlyPrefix starts the keys that no store had flushed.
	logOnlyPrefix = "logged:"
)

// idRetention keeps an archive's request IDs from ageing out.
const idRetention = 876000 * time.Hour

var lastingIDs = []string{"TALLOW_ID_RETENTION=" + idRetention.String()}

// contents is not JSON, since names and values are not all text.
type contents struct {
	Keys     []sample.Key
	Versions map[string]int64
	Requests []request
	Blocks   []storedBlock
	Answers  []answer
	// AnsweredKeys counts the keys that only Answers check.
	AnsweredKeys int
	// Committed and Undecided are the keys of unfinished blocks across slots.
	Committed, Undecided []string
	User                 string
	// OpenPop is the key of a provisional pop that has no verdict. Releases from 0.4 on leave one.
	OpenPop string
	// The rest is from release 0.5 on. Kept has the requests and blocks under kept IDs, which are forgotten after KeptUntil.
	HasFeed    bool
	FedRecords int64
	Kept       *contents
	KeptUntil  time.Time
}

// A request is an increment by one that was made under an ID.
type request struct {
	ID, Key string
	Reply   int64
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func members(cluster *testcluster.Cluster) []*testcluster.Process {
	return append(cluster.Controllers[:3:3], cluster.Nodes...)
}

func TestWriteArchive(t *testing.T) {
	if *write == "" {
		t.Skip("it runs only with -write")
	}
	disk, err := vfs.Default.GetDiskUsage(t.TempDir())
	check(t, err)
	smallGrants := fmt.Sprint("TALLOW_DISK_RESERVE=", disk.AvailBytes>>20-512, "MiB")
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Env: append([]string{smallGrants}, lastingIDs...)})
	c := sample.Connect(t, cluster)
	want := contents{Versions: map[string]int64{}}
	want.addFeed(cluster)
	want.add(t, c, 1, "stored:")
	want.addServices(t, c, "stored:")
	want.addLevel6(t, c, "stored:")
	for _, node := range cluster.Nodes {
		restartAs(cluster, node.Binary, node) // a clean stop flushes its store
	}
	dir := t.TempDir()
	cluster.MustRun("archive", "--once", filepath.Join(dir, historyDir))
	want.add(t, c, 2, logOnlyPrefix)
	want.addServices(t, c, logOnlyPrefix)
	want.addLevel6(t, c, logOnlyPrefix)
	want.addDependentEntries(t, c, cluster, cluster.Nodes[0], logOnlyPrefix)
	want.addOpenPop(t, c, cluster)
	want.addUnbackedUp(t, c, cluster)
	cluster.KillAll() // before the next flush, as TestArchiveCoversEveryFormat checks
	copyFolders(t, cluster, dir)

	cluster.StartAll()
	cluster.WaitHealthy()
	want.checkUnbackedUp(t, c, cluster)
	cluster.MustRun("archive", "--once", filepath.Join(dir, historyDir))
	cluster.MustRun("backup", filepath.Join(dir, backupDir)) // which waits a minute for the open pop's verdict
	saveStandby(t, startStandby(t, cluster), dir)
	file, err := os.Create(filepath.Join(dir, contentsFile))
	check(t, err)
	check(t, gob.NewEncoder(file).Encode(want), file.Close())
	pack(t, dir, filepath.Join("testdata", *write+archiveSuffix))
}

func copyFolders(t *testing.T, cluster *testcluster.Cluster, dir string) {
	for _, p := range members(cluster) {
		check(t, os.CopyFS(filepath.Join(dir, p.Name), os.DirFS(p.Dir)))
	}
}

// add writes keys of every type in every encoding, with expiry, freezes and request IDs.
func (want *contents) add(t *testing.T, c *client.Client, seed uint64, prefix string) {
	keys := sample.Keys(seed, prefix, 4, 600)
	keys[1].Frozen, keys[len(keys)-2].Frozen = true, true
	sample.Write(t, c, keys)
	keys = append(keys, want.addRareEncodings(t, c, prefix)...)
	for i := range 12 {
		r := request{ID: client.NewRequestID(time.Now(), "match"), Key: fmt.Sprint(prefix, "counter:", i)}
		var err error
		r.Reply, err = c.Once(r.ID).IncrBy(t.Context(), r.Key, 1)
		check(t, err)
		sample.Do(t, c, "INCRBY", r.Key, 10)
		want.Requests = append(want.Requests, r)
		keys = append(keys, sample.Key{Name: r.Key, Type: "string", Items: []string{"11"}})
	}
	for _, key := range keys {
		want.Versions[key.Name], _ = sample.Do(t, c, "VERSION", key.Name).Int()
	}
	want.Keys = append(want.Keys, keys...)
}

// check expects these contents and no other key. It returns each key's version.
func (want *contents) check(t *testing.T, c *client.Client) map[string]int64 {
	t.Helper()
	versions := want.checkKnown(t, c)
	sample.CheckCount(t, c, len(want.Keys)+want.AnsweredKeys)
	return versions
}

func (want *contents) checkKnown(t *testing.T, c *client.Client) map[string]int64 {
	t.Helper()
	if time.Now().Before(want.KeptUntil) { // after that, the stores' digests still show that they are read as they were
		want.Kept.checkKnown(t, c)
	}
	for _, block := range want.Blocks {
		if reply := block.send(t, c); !slices.Equal(reply, block.Reply) {
			t.Errorf("the retry of %q got %.40q", block.Commands, reply)
		}
	}
	for _, r := range want.Requests {
		if reply, err := c.Once(r.ID).IncrBy(t.Context(), r.Key, 1); err != nil || reply != r.Reply {
			t.Errorf("the retry on %q got %d, %v; want %d", r.Key, reply, err, r.Reply)
		}
	}
	sample.CheckEach(t, c, want.Keys)
	want.checkAnswers(t, c)
	versions := map[string]int64{}
	for name := range want.Versions {
		versions[name], _ = sample.Do(t, c, "VERSION", name).Int()
	}
	return versions
}

func pack(t *testing.T, dir, path string) {
	file, err := os.Create(path)
	check(t, err)
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	check(t, err)
	archive := tar.NewWriter(compressor)
	check(t, filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		name := strings.TrimPrefix(path, dir+"/")
		check(t, err, archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))}))
		_, err = archive.Write(data)
		return err
	}), archive.Close(), compressor.Close(), file.Close())
}

// unpack returns a fresh copy of an archive's folder.
func unpack(t *testing.T, path string) (dir string, want contents) {
	t.Helper()
	file, err := os.Open(path)
	check(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	check(t, err)
	defer decompressor.Close()
	dir = t.TempDir()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return dir, want
		}
		check(t, err)
		if header.Name == contentsFile {
			check(t, gob.NewDecoder(archive).Decode(&want))
			continue
		}
		data, err := io.ReadAll(archive)
		path := filepath.Join(dir, header.Name)
		check(t, err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
	}
}

// eachArchive runs a test on a fresh copy of each release's archive.
func eachArchive(t *testing.T, test func(t *testing.T, dir string, want contents)) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join("testdata", "*"+archiveSuffix))
	if len(paths) == 0 {
		t.Fatal("testdata has no archive")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), archiveSuffix), func(t *testing.T) {
			dir, want := unpack(t, path)
			test(t, dir, want)
		})
	}
}
