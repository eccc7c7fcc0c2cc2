package call

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestOnlyAnUncountedBlockLacksCounts(t *testing.T) {
	var block command.Block
	publish, _ := command.Parse(bytes.Fields([]byte("PUBLISH news m")))
	if err := block.Add(publish); err != nil {
		t.Fatal(err)
	}
	uncounted, c := block.AppendPayload(nil), new(Call)
	for name, next := range map[string][]byte{"a counted one": command.WithCounts(uncounted, []int64{300}), "a restore": {RestoreTag}} {
		if c.Reset(uncounted); c.Decode() != nil || !c.LacksCounts() {
			t.Fatal("the block wants none")
		}
		if c.Reset(next); c.Kind == Command && c.Decode() != nil || c.LacksCounts() {
			t.Errorf("%s is damaged, or wants one", name)
		}
	}
}
