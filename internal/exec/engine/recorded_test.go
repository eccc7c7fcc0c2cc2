package engine_test

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// testdata/logs has one file for each release. It holds logs that the release's own tests made, with the digests that its
// own engine reached by applying them. Any later engine must reach the same, or an old folder or archive would replay
// differently, and replicas of two releases would diverge. Never rewrite a released file. To add one, at the release's commit:
//
//	go test ./internal/exec/engine -record testdata/logs/VERSION.zst
var recordFlag = flag.String("record", "", "write the logs that the tests apply to this file")

// These keep the files small and their replay quick.
const (
	mostRecordedEntries, mostRecordedBytes = 1500, 96 << 10
	mostLogsOfATest, digestsOfALog         = 12, 24
	// mostRecordedCharge leaves out the logs that do much work, by the engine's own meter.
	mostRecordedCharge = 64 << 20
)

type recordedLog struct {
	// Test is the one that made the log.
	Test      string
	Partition clustermap.PartitionID
	Entries   []call.Entry
	// Digests has the partition's digest after some of the entries, by their index.
	Digests map[int]uint64
}

func TestRecordedLogsReplayAsTheyFirstRan(t *testing.T) {
	paths, _ := filepath.Glob("testdata/logs/*.zst")
	if len(paths) == 0 {
		t.Fatal("no logs are recorded")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for i, recorded := range readLogs(t, path) {
				// Primaries build replies, and backups don't. Neither may affect the outcome.
				digests, _, err := recorded.replay(t, i%2 == 0)
				for at := range recorded.Entries {
					if digests[at] != recorded.Digests[at] {
						t.Errorf("log %d, of %s, differs by entry %d, %.200q (%v)", i, recorded.Test, at, recorded.Entries[at].Payload, err)
						break
					}
				}
			}
		})
	}
}

// replay applies the log to a blank partition, and also returns what its entries were charged.
func (l *recordedLog) replay(t testing.TB, isPrimary bool) (digests map[int]uint64, charge uint64, err error) {
	n := openNode(t, engine.Options{})
	defer func() { n.check(n.engine.Close()) }()
	n.isReplaying, digests = true, map[int]uint64{}
	for at, entry := range l.Entries {
		var reply *call.Reply
		if isPrimary {
			reply = new(call.Reply)
		}
		c := n.prepareFor(l.Partition, entry.Payload)
		if n.onCore(func() { err = n.applyWhole(l.Partition, &entry, c, reply) }); err != nil {
			return digests, 0, err
		}
		if isPrimary {
			n.check(n.readPieces(reply, -1))
		}
		if left := len(l.Entries) - 1 - at; left%(len(l.Entries)/digestsOfALog+1) == 0 {
			digests[at] = n.digestOf(l.Partition)
		}
	}
	return digests, n.engine.Stats().Charged, nil
}

func readLogs(t *testing.T, path string) (logs []recordedLog) {
	packed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	decompressor, _ := zstd.NewReader(bytes.NewReader(packed))
	defer decompressor.Close()
	if err := gob.NewDecoder(decompressor).Decode(&logs); err != nil {
		t.Fatal(err)
	}
	return logs
}

// recording collects the logs of a run with -record.
var recording struct {
	sync.Mutex
	logs []recordedLog
}

// record is told of each entry that a node has applied.
func (n *node) record(id clustermap.PartitionID, entry call.Entry) {
	if *recordFlag == "" || n.isReplaying {
		return
	}
	if n.recorded == nil {
		n.recorded = &recordedLog{Test: n.t.Name(), Partition: id}
		n.t.Cleanup(func() { n.recorded.keep(n.t) })
	}
	if l := n.recorded; id == l.Partition && len(l.Entries) < mostRecordedEntries && n.recordedBytes <= mostRecordedBytes {
		if n.recordedBytes += len(entry.Payload); n.recordedBytes <= mostRecordedBytes {
			entry.Payload = bytes.Clone(entry.Payload)
			l.Entries = append(l.Entries, entry)
		}
	}
}

// keep adds the log to the recording, unless it is dull, costly or a duplicate.
func (l *recordedLog) keep(t testing.TB) {
	recording.Lock()
	defer recording.Unlock()
	siblings := slices.DeleteFunc(slices.Clone(recording.logs), func(other recordedLog) bool { return other.Test != l.Test })
	if len(l.Entries) < 3 || len(siblings) >= mostLogsOfATest {
		return
	}
	digests, charge, err := l.replay(t, false)
	last := len(l.Entries) - 1
	isDuplicate := slices.ContainsFunc(siblings, func(other recordedLog) bool { return other.Digests[last] == digests[last] })
	if l.Digests = digests; err == nil && charge <= mostRecordedCharge && !isDuplicate {
		recording.logs = append(recording.logs, *l)
	}
}

func TestMain(m *testing.M) {
	if m.Run() != 0 || *recordFlag == "" {
		return
	}
	var packed bytes.Buffer
	compressor, _ := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	err := errors.Join(gob.NewEncoder(compressor).Encode(recording.logs), compressor.Close())
	if err := errors.Join(err, os.WriteFile(*recordFlag, packed.Bytes(), 0o600)); err != nil {
		log.Fatal(err)
	}
}
