package gateway

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestAConnectionThatOnlyPublishesIsPipelined(t *testing.T) {
	h := handler{conn: new(conn.Conn)}
	for _, line := range []string{"PUBLISH news 1", "SPUBLISH news 1", "PING"} {
		parsed, err := command.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(err)
		}
		if h.MustWait(&parsed) {
			t.Errorf("%s waits for the message before it", line)
		}
	}
}
