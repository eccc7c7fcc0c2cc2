package stock

import (
	"cmp"
	"errors"
	"strconv"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// SendBlock is Send for MULTI, so many commands, and EXEC. Done gets the reply to EXEC, or the first error that has made it abort.
func (c *Client) SendBlock(key string, wire []byte, commands int, done client.Callback) {
	slot := clustermap.SlotOf(key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn := c.connTo(*c.cluster.routes[slot].Load())
	var refusal error
	queued := request{slot, func(_ client.Reply, err error) { refusal = cmp.Or(refusal, err) }}
	for range 1 + commands {
		conn.send(nil, queued)
	}
	conn.send(wire, request{slot, func(reply client.Reply, err error) {
		if failure, isReply := errors.AsType[client.Error](err); isReply && failure.Code() == "EXECABORT" {
			err = cmp.Or(refusal, err)
		}
		done(reply, err)
	}})
}

// AppendWord encodes an argument of one of the types that workloads use.
func AppendWord(wire []byte, word any) []byte {
	var digits [20]byte
	switch word := word.(type) {
	case string:
		return resp.AppendArgument(wire, word)
	case int:
		return resp.AppendArgument(wire, strconv.AppendInt(digits[:0], int64(word), 10))
	case int64:
		return resp.AppendArgument(wire, strconv.AppendInt(digits[:0], word, 10))
	}
	return resp.AppendArgument(wire, word.([]byte))
}
