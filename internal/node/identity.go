package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

type identity struct {
	Format  int                  `json:"format"`
	Name    string               `json:"name"`
	Cluster clustermap.ClusterID `json:"cluster,string"`
	// Disk changes whenever the log starts again from nothing, or the folder is found to be a copy of one in use, or behind its
	// mark, which tells the controllers that every copy here counts as empty (R7).
	Disk uint64 `json:"disk,string"`
	// Store is the Disk under which the store was made, if that was an earlier one.
	Store uint64 `json:"store,string,omitempty"`
	suspicion
	// Checksum covers the rest. Format 1 has none.
	Checksum uint32 `json:"checksum,omitempty"`
}

func (id identity) checksum() uint32 {
	id.Checksum = 0
	data, _ := json.Marshal(id) // it has only numbers and strings
	return crc32.ChecksumIEEE(data) | 1
}

func (id identity) sound() bool { return id.Checksum == id.checksum() }

// parseIdentity returns an identity of format 0 for a file that makes no sense.
func parseIdentity(path string) (id identity, err error) {
	data, err := os.ReadFile(path)
	if err == nil && json.Unmarshal(data, &id) != nil && id.Format <= folderFormat {
		id = identity{}
	}
	return id, err
}

func readIdentity(dir, name string) (identity, error) {
	id, err := parseIdentity(filepath.Join(dir, identityFile))
	if id.Format <= folderFormat && !id.sound() {
		if spare, _ := parseIdentity(filepath.Join(dir, identityCopy)); spare.sound() { // format 1 has no copy
			id, err = spare, nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return identity{Format: plainFormat, Name: name}, checkUnused(dir)
	case err != nil:
		return id, err
	case id.Format > folderFormat:
		return id, fmt.Errorf("data folder %q has format %d, from a newer Tallow; this one reads format %d", dir, id.Format, folderFormat)
	case id.Format == 0 || id.Checksum != 0 && !id.sound():
		return id, fmt.Errorf("%q was not written by a Tallow node, or is damaged; empty the folder to rebuild the node from its peers", filepath.Join(dir, identityFile))
	case id.Name != name && clustermap.PlainName(id.Name) != name:
		return id, fmt.Errorf("data folder %q belongs to node %q, not %q", dir, id.Name, name)
	}
	return id, nil
}

// mendIdentity writes both files again if either is damaged, missing or behind.
func (f *folder) mendIdentity() error {
	for _, name := range f.identityFiles() {
		if saved, _ := parseIdentity(f.path(name)); f.Disk != 0 && saved != f.identity {
			return f.save()
		}
	}
	return nil
}

// identityFiles has no copy in format 1, since an older release would not keep it up to date.
func (f *folder) identityFiles() []string {
	if f.Format < plainFormat {
		return []string{identityFile}
	}
	return []string{identityFile, identityCopy}
}

func (f *folder) save() error {
	f.Checksum = f.checksum()
	data, err := json.MarshalIndent(f.identity, "", "  ")
	if err != nil {
		return err
	}
	for _, name := range f.identityFiles() {
		if err := f.replaceFile(name, append(data, '\n')); err != nil {
			return err
		}
	}
	return f.watch.Write(func() error { return folders.Sync(filepath.Dir(filepath.Clean(f.dir))) })
}
