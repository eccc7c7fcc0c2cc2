package call

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestOnlyAnUncountedBlockLacksACensus(t *testing.T) {
	var block command.Block
	publish, _ := command.Parse(bytes.Fields([]byte("PUBLISH news m")))
	if err := block.Add(publish); err != nil {
		t.Fatal(err)
	}
	uncounted, c := block.AppendPayload(nil), new(Call)
	for name, next := range map[string][]byte{"a counted one": command.WithCensus(uncounted, []int64{300}), "a restore": {RestoreTag}} {
		if c.Reset(uncounted); c.Decode() != nil || !c.LacksCensus() {
			t.Fatal("the block wants none")
		}
		if c.Reset(next); c.Kind == Command && c.Decode() != nil || c.LacksCensus() {
			t.Errorf("%s is damaged, or wants one", name)
		}
	}
}
