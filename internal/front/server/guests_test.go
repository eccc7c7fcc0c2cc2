package server

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/users"
)

func TestOnlyATicketPassesTheLimitOnConnections(t *testing.T) {
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			directory := users.NewDirectory("")
			f := start(t, v, conn.Config{MaxConnections: 1, Users: directory, IdleGrace: patience}, newFakeBackend())
			client := f.dial()
			client.converse("PING", "+PONG")
			ticket := func() string { return directory.NewTicket("n2", func() bool { return true }) }

			ticket()
			for _, input := range []string{"SET b 1\r\n", "AUTH " + users.TicketUser + " guess\r\nSET b 1\r\n", ""} {
				other := f.dial()
				_, _ = other.Write([]byte(input))
				if replies, err := io.ReadAll(other); bytes.Contains(replies, []byte("+OK")) || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("a client beyond the limit sent %q, and got %q, %v", input, replies, err)
				}
			}
			client.converse("GET b", "_")

			// A guest has little time, so a starved one tries again as an edge does.
			f.eventually("an edge is served", func() bool {
				login := "AUTH " + users.TicketUser + " " + ticket() + "\r\nSET b 1\r\n"
				edge := f.dial()
				defer edge.Close()
				_, _ = edge.Write([]byte(login))
				_, _ = edge.reader.ReadValue()
				reply, _ := edge.reader.ReadValue()
				return reply.Text() == "OK"
			})
		})
	}
}
