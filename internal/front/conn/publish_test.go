package conn

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A message that went along with one of two writes could pass the other.
func TestAMessageFollowsRedirectsOnlyToOneNode(t *testing.T) {
	replies := []string{1: "MOVED 1 a:1", "MOVED 2 b:1", "MOVED 3 b:1"}
	for _, answered := range [][]uint64{{1, 2, 3}, {3, 2, 1}, {2, 1, 3}} {
		var c Conn
		for _, number := range answered {
			write := Call{conn: &c}
			write.Number, write.Reply.Body = number, resp.AppendError(nil, replies[number])
			write.noteRedirectedWrite()
		}
		for since, want := range map[uint64]string{1: command.ErrOutOfTurn.Error(), 2: replies[3], 4: ""} {
			message := Call{conn: &c}
			message.Number, message.Since = 4, since
			if got := message.refusalOfMessage(); got != want {
				t.Errorf("with answers in the order %v, a message behind the writes from %d got %q", answered, since, got)
			}
		}
	}
}
