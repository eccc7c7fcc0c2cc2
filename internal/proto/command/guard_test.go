package command

import (
	"bytes"
	"errors"
	"testing"
)

func TestGuardKnowsAScriptWhateverItsPermissions(t *testing.T) {
	blockOf := func(argument, permissions string) *Block {
		block := new(Block)
		script, err := Parse(bytes.Fields([]byte("EVAL return 1 k " + argument)))
		script.Restrict([]byte(permissions))
		if err := errors.Join(err, block.Add(script)); err != nil {
			t.Fatal(err)
		}
		return block
	}
	refused := blockOf("same", "before")
	if err := refused.Watch([]byte("k"), 1); err != nil {
		t.Fatal(err)
	}
	for argument, guarded := range map[string]bool{"same": true, "other": false} {
		resent := blockOf(argument, "after")
		if resent.Inherit([]*Guard{refused.Guard()}); (resent.Guard() != nil) != guarded {
			t.Errorf("with the %s argument, guarded is not %v", argument, guarded)
		}
	}
}
