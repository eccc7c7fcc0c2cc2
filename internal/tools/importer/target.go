package importer

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/command"
)

// roomPatience is how long a request that gets OOM is repeated. A node whose buffers are
// full has room again within moments, and one whose disk is full does not.
const roomPatience = 10 * time.Second

// do runs one command in Tallow.
func (im *importer) do(ctx context.Context, command client.Command) (client.Reply, error) {
	return whenThereIsRoom(func() (client.Reply, error) { return im.target.Do(ctx, command...) })
}

// block runs commands atomically, and returns their replies, which may be errors.
func (im *importer) block(ctx context.Context, commands ...client.Command) ([]client.Reply, error) {
	reply, err := whenThereIsRoom(func() (client.Reply, error) { return im.target.Multi(ctx, commands...) })
	if err != nil {
		return nil, err
	}
	return reply.Elements()
}

func firstError(replies []client.Reply) error {
	for _, reply := range replies {
		if err := reply.Err(); err != nil {
			return err
		}
	}
	return nil
}

// whenThereIsRoom repeats a request that is refused with OOM, which changed nothing.
func whenThereIsRoom(request func() (client.Reply, error)) (client.Reply, error) {
	const longestPause = 200 * time.Millisecond
	deadline := time.Now().Add(roomPatience)
	for {
		reply, err := request()
		if !errors.Is(err, client.ErrOutOfMemory) || time.Now().After(deadline) {
			return reply, err
		}
		time.Sleep(rand.N(longestPause))
	}
}

// isTooLong reports whether a read was refused for the size of its reply.
func isTooLong(err error) bool {
	return errors.Is(err, client.ErrOutOfMemory) || err != nil && strings.Contains(err.Error(), string(command.ErrReplyTooLarge))
}
