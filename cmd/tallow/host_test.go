package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestHardwareIDComesFromItsFlagOrElseFromSystemd(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("CREDENTIALS_DIRECTORY", dir)
	for name, id := range map[string]string{"hardware-id": "passed-on", "own": "chosen"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(id), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for file, want := range map[string]string{"own": "chosen", "unreadable": "passed-on"} {
		if got := (hostFlags{HardwareIDFile: localPath(filepath.Join(dir, file))}).identity().Hardware; got != want {
			t.Errorf("with the file %q the ID is %q, want %q", file, got, want)
		}
	}
}
