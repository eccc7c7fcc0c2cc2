package workcount_test

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/workcount"
	"lanternfall.example/tallow/internal/testing/workcount/samples"
)

func TestLongWorkOfEveryKindIsCounted(t *testing.T) {
	if workcount.Rerun(t) {
		return
	}
	for name, work := range samples.LongWork() {
		if counted := workcount.Of(func() { work() }); counted < 4*time.Millisecond {
			t.Errorf("%s: counted only %v", name, counted)
		}
	}
}
