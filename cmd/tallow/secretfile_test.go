package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileOfSecretsGivesNoneThatItsWriterDidNotMean(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeffold \r\n\r\n\ufeffnew":    "[old new] <nil>",
		"#päss word\n":                   "[#päss word] <nil>",
		"# the secret\nold\n":            "looks like a comment",
		"\xff\xfeo\x00k\x00\r\x00\n\x00": "save it as UTF-8",
		"o\x00k\x00\n\x00":               "save it as UTF-8",
		"old\rnew\r":                     "not printable; save it as UTF-8, not UTF-16, with LF or CRLF",
		"one\ntwo\nthree":                "at most 2",
	} {
		file := filepath.Join(t.TempDir(), "secret")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(readSecrets(localPath(file), 2)); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}
