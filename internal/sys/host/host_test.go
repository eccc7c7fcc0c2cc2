package host

import (
	"os"
	"path/filepath"
	"testing"
)

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "id")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSiteHasOnePathHoweverItIsSpelled(t *testing.T) {
	pathOf := func(lock string) Path {
		site, err := Identity{}.Locate(lock)
		if err != nil {
			t.Fatal(err)
		}
		return site.Path
	}
	lock := fileWith(t, "")
	t.Chdir(filepath.Dir(lock))
	if path := pathOf(lock); path != pathOf("./id") || path == pathOf(fileWith(t, "")) {
		t.Error("a folder must have one path, and no other folder's")
	}
}

func TestIdentityIsReadFromFiles(t *testing.T) {
	if got := (Files{fileWith(t, "Boot-1\n"), fileWith(t, " m1\n")}).Read(); got != (Identity{"boot-1", "m1"}) {
		t.Errorf("read %+v", got)
	}
	unknown := Files{filepath.Join(t.TempDir(), "missing"), fileWith(t, "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF\n")}.Read()
	if unknown != (Identity{}) || unknown.SameBoot(unknown) || unknown.OtherMachine(Identity{Hardware: "m1"}) {
		t.Errorf("a missing file and a placeholder gave %+v, or passed for known", unknown)
	}
	if clone := (Identity{"b", "m2"}); clone.SameBoot(Identity{"b", "m1"}) || !clone.SameBoot(Identity{Boot: "b"}) {
		t.Error("the hardware must tell a machine from a clone of its memory, where it is known")
	}
}
