package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	testsNameOrGroup = regexp.MustCompile(`.*(pec\.(Name|Group) [!=]=|switch \S*pec\.(Name|Group)|\[\S*pec\.Group\]).*`)
	// bindsHandlers is the one fair test of a name: the switch that finds a local command's own code.
	bindsHandlers = regexp.MustCompile(`(?s)\nfunc [^\n]*runLocal\(.*?\n}\n`)
	readsLoadHint = regexp.MustCompile(`.*pec\.Load\b.*`)
)

// Code that picks commands by name or group, or by how they load, gives a new command a wrong default.
func TestCodeAsksACommandsRowAndNotItsName(t *testing.T) {
	root, files := os.DirFS("../../.."), 0
	for _, folder := range []string{"client", "cmd", "internal"} {
		err := fs.WalkDir(root, folder, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
				return err
			}
			files++
			source, err := fs.ReadFile(root, name)
			found := testsNameOrGroup.FindAll(bindsHandlers.ReplaceAll(source, nil), -1)
			if name != "internal/exec/engine/hint.go" && name != "internal/exec/engine/preview.go" {
				found = append(found, readsLoadHint.FindAll(source, -1)...)
			}
			for _, line := range found {
				t.Errorf("%s should ask a flag or a column: %s", name, line)
			}
			return err
		})
		if err != nil || files == 0 {
			t.Fatalf("read %d files: %v", files, err)
		}
	}
}
