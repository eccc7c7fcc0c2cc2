package conn

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A sheddingHandler refuses the key "full" and its followers, as a gateway would.
type sheddingHandler struct{ Handler }

func (sheddingHandler) CheckQueued(*Call, *command.Command) error { return nil }
func (sheddingHandler) IsFull([]byte) bool                        { return false }

func (h sheddingHandler) Run(op *Call, parsed *command.Command) {
	if string(parsed.Key) == "full" {
		op.Shed()
		return
	}
	op.Answer(resp.AppendOK(op.Reply.Body))
}

func TestFollowersOfAShedCommandAreRefusedInTheirPlaces(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(Config{}, Service{Open: func(*Conn) Handler { return sheddingHandler{} }})
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(ctx, listener) }()
	defer func() {
		stop()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	replies := bufio.NewReader(socket)

	for _, exchange := range [][2]string{
		{
			"GET a,GET full,GET a,ONCE 1-a INCR a,PING,GET a,GET a,NOSUCH,GET a,MULTI,GET a,DISCARD,GET a",
			"+OK -TRYAGAIN -TRYAGAIN -TRYAGAIN +PONG -TRYAGAIN -TRYAGAIN -ERR -TRYAGAIN +OK +QUEUED +OK -TRYAGAIN",
		},
		{"GET a", "+OK"},
	} {
		_, _ = io.WriteString(socket, strings.ReplaceAll(exchange[0], ",", "\r\n")+"\r\n") // a failure shows in the replies
		for i, want := range strings.Fields(exchange[1]) {
			if got, err := replies.ReadString('\n'); !strings.HasPrefix(got, want) {
				t.Fatalf("reply %d is %q (error: %v), not %s", i, got, err, want)
			}
		}
	}
}
