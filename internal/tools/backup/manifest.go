package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A backup is a folder:
//
//	partition-00000.zst ...  one exported partition each, compressed
//	manifest.json            written last, so a folder without it is partial
//	in-progress              marks a backup that has been begun, until it is finished
//	shares/                  see board.go
//	scratch/, or scratch-I/  a share's journal, and its entries and stores until they have been replayed
const (
	scratchDir   = "scratch"
	manifestFile = "manifest.json"
	manifestKind = "tallow backup"
)

// Manifest describes a whole backup.
type Manifest struct {
	Kind     string               `json:"kind"`
	Format   int                  `json:"format"`
	Cluster  clustermap.ClusterID `json:"cluster,string"`
	Started  time.Time            `json:"started"`
	Finished time.Time            `json:"finished"`
	// Instant is about when the cut was taken. It is zero if the partitions are of different instants.
	// The checksum leaves it out, so that release 0.2 can read the manifest.
	Instant time.Time `json:"instant,omitzero"`
	// Generation is the highest that the cluster had reached.
	Generation uint32 `json:"generation"`
	// NodeMemory is a --memory that holds any sorted set that the cluster allowed. Format 1 lacks it.
	NodeMemory int64 `json:"node_memory,omitempty"`
	// Partitions holds partition p at index p.
	Partitions []File `json:"partitions"`
	// Checksum is the SHA-256 of the compact encoding of the other fields.
	Checksum string `json:"checksum,omitempty"`
}

// File describes one partition's file.
type File struct {
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256"`
	Keys     int64  `json:"keys"`
	Requests int64  `json:"requests"`
}

// Total adds up the files' figures.
func (m *Manifest) Total() File { return total(m.Partitions) }

func total(files []File) (sum File) {
	for _, file := range files {
		sum.Bytes += file.Bytes
		sum.Keys += file.Keys
		sum.Requests += file.Requests
	}
	return sum
}

func (m Manifest) checksum() string {
	m.Checksum, m.Instant = "", time.Time{}
	text, _ := json.Marshal(m) // these types always encode
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// save completes a backup whose files have been kept.
func (m *Manifest) save(ctx context.Context, into location) error {
	m.Checksum = m.checksum()
	text, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	return into.finish(ctx, manifestFile, append(text, '\n'))
}

// maxManifestBytes is several times that of the most partitions.
const maxManifestBytes = 16 << 20

// readSmall reads a manifest or a label.
func (o Options) readSmall(ctx context.Context, name string) ([]byte, error) {
	file, _, err := o.location.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxManifestBytes))
}

// openBackup reads a backup's manifest, and fails with fs.ErrNotExist if there is none.
func (o Options) openBackup(ctx context.Context) (*Manifest, error) {
	text, err := o.readSmall(ctx, manifestFile)
	if err != nil {
		return nil, err
	}
	dir, path := o.Dir, o.location.path(manifestFile)
	m := new(Manifest)
	switch err := json.Unmarshal(text, m); {
	case m.Kind == manifestKind && m.Format > newestFormats.Backup:
		return nil, fmt.Errorf("backup %q has format %d, from a newer Tallow; this one reads format %d", dir, m.Format, newestFormats.Backup)
	case err != nil:
		return nil, fmt.Errorf("%q is damaged, or is not a Tallow backup's manifest: %w", path, err)
	case m.Kind != manifestKind:
		return nil, fmt.Errorf("%q is not a Tallow backup's manifest", path)
	case m.Checksum != m.checksum() || len(m.Partitions) == 0 || len(m.Partitions) > clustermap.SlotCount:
		return nil, fmt.Errorf("%q is damaged: its checksum is wrong", path)
	}
	return m, nil
}
