package server

import "testing"

func TestScriptsStartTogetherAndAPlainWriteWaitsForThem(t *testing.T) {
	f, release := startWithHeldRead(t)
	defer release()
	f.dial().send("EVAL first 1 a", "EVAL second 1 a", "DEL a", "SET b new")
	f.eventually("the write to another partition runs", func() (ran bool) {
		f.backend.OnCore(func() { ran = f.backend.values["b"] == "new" })
		return ran
	})
	if started := f.backend.waiting(); started != 2 {
		t.Errorf("%d requests have started, want the 2 scripts", started)
	}
}
