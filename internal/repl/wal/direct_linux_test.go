package wal

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestDiskWithSectorsOverABlock(t *testing.T) {
	if os.Getenv("TALLOW_TEST_LARGE_SECTORS") == "" {
		t.Skip("needs root, and a kernel that mounts such a disk; set TALLOW_TEST_LARGE_SECTORS=1")
	}
	system := func(program string, args ...string) string {
		output, err := exec.Command(program, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", program, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	image, dir := t.TempDir()+"/image", t.TempDir()
	system("truncate", "--size", "256M", image)
	device := system("losetup", "--find", "--show", "--sector-size", "16384", image)
	t.Cleanup(func() { system("losetup", "--detach", device) })
	system("mkfs.ext4", "-qF", "-b", "16384", device)
	system("mount", device, dir)
	t.Cleanup(func() { system("umount", "--lazy", dir) })

	options := Options{Dir: dir + "/log"}
	l := mustOpen(t, options)
	l.write(0, 1, 20, 3000)
	l.mustClose()
	if got := mustOpen(t, options).readAll(0, 1<<20); len(got) != 20 {
		t.Fatalf("%d entries of 20 are left", len(got))
	}
}
