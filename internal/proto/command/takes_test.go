package command

import (
	"bytes"
	"strings"
	"testing"
)

func TestCallsThatTakeDataOrMayOutgrowALimit(t *testing.T) {
	for commands, want := range map[string]struct{ writes, takes, mayOutgrow bool }{
		"SORT k ALPHA":        {mayOutgrow: true},
		"SORT k GET store":    {mayOutgrow: true},
		"SORT k STORE k":      {writes: true},
		"SORT k ALPHA; DEL k": {true, true, true},
		"LPOP k":              {writes: true, takes: true},
		"LPOP k 2":            {true, true, true},
		"LPOP k; DEL k":       {true, true, true},
		"GETDEL k":            {true, true, true},
		"LLEN k; DEL k":       {writes: true},
	} {
		var block Block
		for line := range strings.SplitSeq(commands, ";") {
			parsed, err := Parse(bytes.Fields([]byte(line)))
			if err != nil || block.Add(parsed) != nil {
				t.Fatal(line, err)
			}
		}
		if block.Writes() != want.writes || block.Takes() != want.takes || block.MayOutgrow() != want.mayOutgrow {
			t.Errorf("%s: got %t, %t and %t, want %+v", commands, block.Writes(), block.Takes(), block.MayOutgrow(), want)
		}
	}
}
