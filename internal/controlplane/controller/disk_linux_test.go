package controller

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestFileThatFailsToReadIsLeftAsItIs(t *testing.T) {
	const alwaysFails = "/proc/self/mem" // nothing is mapped at its start
	dir := t.TempDir()
	path := filepath.Join(dir, diskFile)
	if err := os.Symlink(alwaysFails, path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := openDisk(dir, slog.New(slog.DiscardHandler)); !errors.Is(err, syscall.EIO) {
		t.Errorf("got %v, want %v", err, syscall.EIO)
	}
	if _, err := os.Readlink(path); err != nil {
		t.Errorf("the file was replaced: %v", err)
	}
}
