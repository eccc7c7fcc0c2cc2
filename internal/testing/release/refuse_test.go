package release

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A change makes a folder look newer or foreign.
type change func(t *testing.T, dir string)

func replaceIn(file, old, new string) change {
	return func(t *testing.T, dir string) {
		data, err := os.ReadFile(filepath.Join(dir, file))
		check(t, err, os.WriteFile(filepath.Join(dir, file), bytes.Replace(data, []byte(old), []byte(new), 1), 0o600))
	}
}

// fillWith leaves a folder holding only someone else's file.
func fillWith(folder, file string) change {
	return func(t *testing.T, dir string) {
		dir = filepath.Join(dir, folder)
		text := bytes.Repeat([]byte("someone else's data\n"), 1000)
		check(t, os.RemoveAll(dir), os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, file), text, 0o600))
	}
}

func newerLog(t *testing.T, dir string) {
	segments, _ := filepath.Glob(filepath.Join(dir, "log", "v1-*"))
	for _, path := range segments {
		check(t, os.Rename(path, filepath.Join(dir, "log", "v2"+filepath.Base(path)[2:])))
	}
}

func editController(edit func(*bbolt.Tx) error) change {
	return func(t *testing.T, dir string) {
		db, err := bbolt.Open(filepath.Join(dir, "controller.db"), 0o600, nil)
		check(t, err)
		check(t, db.Update(edit), db.Close())
	}
}

func newerController(tx *bbolt.Tx) error {
	value := []byte{5, 0}
	return tx.Bucket([]byte("head")).Put([]byte("term"), binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value)))
}

func foreignDatabase(tx *bbolt.Tx) error {
	_, _ = tx.DeleteBucket([]byte("head")), tx.DeleteBucket([]byte("entries"))
	_, err := tx.CreateBucket([]byte("accounts"))
	return err
}

// fingerprint lists every name under dir, with a hash of what it holds.
func fingerprint(t *testing.T, dir string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // a folder reads as nothing
		files[strings.TrimPrefix(path, dir)] = sha256.Sum256(data)
		return err
	}))
	return files
}

func TestNewerOrForeignIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, folder string
		change       change
		// words must be in the refusal, as must the folder's path.
		words string
	}{
		{"newer node folder", "n1", replaceIn("node.json", `"format": 1`, `"format": 5`), "format 5, from a newer Tallow"},
		{"foreign node folder", "n1", fillWith(".", "dump.rdb"), `"dump.rdb"`},
		{"another node's folder", "n1", replaceIn("node.json", `"n1"`, `"n9"`), `belongs to node "n9"`},
		{"newer log", "n1", newerLog, `"v2-`},
		{"foreign log", "n1", fillWith("log", "000001.log"), `"000001.log"`},
		{"newer store", "n1", replaceIn("store/FORMAT", "store 1", "store 3"), "tallow store 3"},
		{"foreign store", "n1", fillWith("store", "CURRENT"), "no FORMAT"},
		{"newer controller", "c1", editController(newerController), "format 5"},
		{"foreign controller folder", "c1", fillWith(".", "node.json"), `"node.json"`},
		{"another program's database", "c1", editController(foreignDatabase), `"accounts"`},
		{"newer backup", backupDir, replaceIn("manifest.json", `"format": 1`, `"format": 5`), "format 5, from a newer Tallow"},
		{"foreign backup", backupDir, fillWith(".", "dump.rdb"), "not a backup"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			archive, _ := unpack(t, filepath.Join("testdata", "v1"+archiveSuffix))
			cluster := testcluster.New(t, testcluster.Options{})
			dir := filepath.Join(archive, test.folder)
			arguments := []string{"restore", dir}
			for _, p := range members(cluster) {
				if p.Name == test.folder {
					check(t, os.Rename(dir, p.Dir))
					dir, arguments = p.Dir, p.Args
				}
			}
			test.change(t, dir)
			before := fingerprint(t, dir)
			_, err := cluster.Run(arguments...)
			if err == nil {
				t.Fatal("it was accepted")
			}
			if _, said, _ := strings.Cut(err.Error(), "\n"); !strings.Contains(said, test.words) || !strings.Contains(said, dir) {
				t.Errorf("got %v, want a refusal with %s and the folder", err, test.words)
			}
			if after := fingerprint(t, dir); !maps.Equal(before, after) {
				maps.DeleteFunc(after, func(name string, sum [sha256.Size]byte) bool { return before[name] == sum })
				t.Errorf("the folder was changed: %x", after)
			}
		})
	}
}
