package command_test

import (
	"bytes"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestOnceKey(t *testing.T) {
	long := strings.Repeat("a", 101)
	for line, want := range map[string]string{
		"ONCEKEY k 17-a":                       "17-a",
		"ONCE 17-a ONCEKEY k":                  "17-a",
		"oncekey k any-text keep 31622400":     "keep-31622400-any-text",
		"ONCEKEY k " + long + " KEEP 1":        "keep-1-9d0793397991b57a99a07c6e6b4a92bab68dbf605345cd0b87f385a448a726bc",
		"ONCEKEY k":                            "ERR syntax",
		"ONCEKEY k a KEEP":                     "ERR syntax",
		"ONCEKEY k a FOR 1":                    "ERR syntax",
		"ONCEKEY k a":                          "ERR invalid request ID: use",
		"ONCEKEY k a KEEP 0":                   "ERR invalid request ID: a kept one",
		"ONCEKEY k a KEEP -5":                  "ERR invalid request ID: a kept one",
		"ONCEKEY k a KEEP 30d":                 "ERR invalid request ID: a kept one",
		"ONCEKEY k a KEEP 31622401":            "ERR invalid request ID: a kept one",
		"ONCEKEY k  KEEP 5":                    "ERR invalid request ID: a kept one",
		"ONCE keep-5-" + long + " INCR k":      "ERR invalid request ID: the name",
		"IFWATCHED 1 INCR k":                   "ERR use ONCE",
		"ONCE 17-a IFWATCHED 0 INCR k":         "ERR use ONCE",
		"ONCE 17-a IFWATCHED 1 DEL a b":        "ERR use ONCE",
		"ONCE 17-a IFWATCHED 1 INCR k":         "17-a",
		"ONCE 17-a ONCEKEY k 17-b":             "ERR ONCEKEY gives",
		"ONCE 17-a IFVERSION 0 ONCEKEY k":      "ERR ONCEKEY gives",
		"STRICT ONCEKEY k receipt KEEP 259200": "ERR ONCEKEY gives",
	} {
		cmd, err := command.Parse(bytes.Split([]byte(line), []byte(" ")))
		if err != nil {
			if !strings.HasPrefix(want, "ERR") || !strings.HasPrefix(err.Error(), want) {
				t.Errorf("%s gave %v, want %s", line, err, want)
			}
			continue
		}
		var block command.Block
		var call command.Call
		if block.Add(cmd) != nil || call.Decode(block.AppendPayload(nil)) != nil || string(call.RequestID) != want || call.Level != clustermap.Level6 {
			t.Errorf("%s gave the ID %q at level %d, want %s", line, call.RequestID, call.Level, want)
		}
		if block.Add(cmd) == nil {
			t.Errorf("%s may come second in a block", line)
		}
	}
}

func TestKeptIDNeedsLevel6(t *testing.T) {
	cmd, _ := command.Parse(bytes.Fields([]byte("ONCE keep-60-a INCR k")))
	var call command.Call
	if err := call.Decode(cmd.AppendPayload(nil)); err != nil || !strings.Contains(string(call.TooNewFor(clustermap.Level5)), "a kept request ID needs feature level 6") {
		t.Errorf("got %v, and the level %d", err, call.Level)
	}
}
