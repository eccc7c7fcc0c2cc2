package history

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A driver is one kind of client.
type driver interface {
	name() string
	// resendsBlindly says that it repeats a write whose reply was lost, so each needs an ID.
	resendsBlindly() bool
	do(ctx context.Context, request Request) Result
	close()
}

// The record has every error, so go-redis need not log its failed dials.
func init() { logging.Disable() }

// Kinds names the kinds of client that a [Recorder] with these options should use, as [Attempt.Via] does.
func (o Options) Kinds() []string {
	kinds := []string{"go", "go-redis", "bare"}
	if o.Gateway != "" {
		kinds = append(kinds, "gateway")
	}
	return kinds
}

func newDriver(options Options, number int, g generator) (driver, error) {
	switch kind := number % 4; {
	case kind == 0:
		c, err := client.New(client.Options{
			Seeds: options.Seeds, Password: options.Password, Timeout: options.Timeout, RESP3: number%8 == 0, Dial: options.dial,
		})
		return goClient{c}, err
	case kind == 1:
		return stockClient{redis.NewClusterClient(&redis.ClusterOptions{
			Addrs:    slices.Clone(options.Seeds), // go-redis appends to it
			Password: options.Password, Protocol: 2, Dialer: options.dial, ContextTimeoutEnabled: true,
		})}, nil
	case kind == 2 && options.Gateway != "":
		return &bareClient{via: "gateway", addresses: []string{options.Gateway}, options: options, generator: g}, nil
	default:
		return &bareClient{via: "bare", addresses: options.Seeds, options: options, generator: g}, nil
	}
}

// lossyConn now and then breaks just after a reply has come, which loses the reply to a write that did run.
type lossyConn struct{ net.Conn }

func (o Options) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if o.TLS != nil {
		dial = (&tls.Dialer{Config: o.TLS}).DialContext
	}
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return lossyConn{conn}, nil
}

func (c lossyConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil && rand.IntN(100) == 0 {
		_ = c.Close()
		return c.Conn.Read(buffer)
	}
	return count, err
}

// goClient is Tallow's own, which gives a write an ID if it has none.
type goClient struct{ *client.Client }

func (goClient) name() string         { return "go" }
func (goClient) resendsBlindly() bool { return false }
func (c goClient) close()             { _ = c.Close() }

func (c goClient) do(ctx context.Context, request Request) Result {
	caller := c.Caller
	if request.ID != "" {
		caller = caller.Once(request.ID)
	}
	if version, err := strconv.ParseUint(request.IfVersion, 10, 64); err == nil {
		caller = caller.IfVersion(version)
	}
	var block []client.Command
	for _, command := range request.Commands {
		block = append(block, arguments(command))
	}
	var reply client.Reply
	var err error
	if request.Multi {
		reply, err = caller.Multi(ctx, block...)
	} else {
		reply, err = caller.Do(ctx, block[0]...)
	}
	var value resp.Value
	if err == nil {
		if value, err = resp.ParseValue(reply); err != nil {
			return errorResult(err.Error())
		}
		return valueResult(request, value)
	}
	if _, isReply := errors.AsType[client.Error](err); isReply || errors.Is(err, client.ErrUnknown) {
		return errorResult(err.Error())
	}
	return Result{Outcome: Refused, Error: err.Error()} // it promises that only ErrUnknown leaves doubt
}

func arguments(command Command) (all []any) {
	for _, word := range command {
		all = append(all, word)
	}
	return all
}

// valueResult interprets the reply to a command, or to a block's EXEC.
func valueResult(request Request, reply resp.Value) Result {
	if reply.Kind == resp.Error {
		return errorResult(reply.Text())
	}
	replies := []resp.Value{reply}
	if request.Multi {
		replies = reply.Elements
	}
	result := Result{Outcome: Answered}
	for i, reply := range replies {
		result.Replies = append(result.Replies, canonical(request.Commands[i%len(request.Commands)], flatten(reply)))
	}
	return result
}

func flatten(v resp.Value) (elements []string) {
	switch v.Kind {
	case resp.Null:
		return []string{null}
	case resp.Error:
		return errorResult(v.Text()).Replies
	case resp.Int:
		return []string{decimal(v.Int)}
	case resp.Status, resp.Bulk, resp.Double:
		return []string{v.Text()}
	}
	for _, element := range v.Elements {
		elements = append(elements, flatten(element)...)
	}
	return elements
}

// stockClient is go-redis with its default retries.
type stockClient struct{ *redis.ClusterClient }

func (stockClient) name() string         { return "go-redis" }
func (stockClient) resendsBlindly() bool { return true }
func (c stockClient) close()             { _ = c.Close() }

func (c stockClient) do(ctx context.Context, request Request) Result {
	pipeline := c.Pipeline()
	if request.Multi {
		pipeline = c.TxPipeline()
	}
	var sent []*redis.Cmd
	for i, words := range request.wire() {
		command := redis.NewCmd(ctx, arguments(words)...)
		command.SetFirstKeyPos(int8(len(words) - len(request.Commands[i]) + 1))
		sent = append(sent, command)
		_ = pipeline.Process(ctx, command) // this only queues it
	}
	_, _ = pipeline.Exec(ctx) // each command has its own error

	result := Result{Outcome: Answered}
	for i, command := range sent {
		elements, err := flattenStock(command.Val()), command.Err()
		if _, isReply := errors.AsType[redis.Error](err); err != nil && !errors.Is(err, redis.Nil) {
			failure := errorResult(err.Error())
			switch {
			case !isReply || failure.Outcome != Answered:
				// Even a refusal says nothing of the attempts that the library made before it.
				c.ReloadState(ctx)
				return Result{Outcome: Unknown, Error: err.Error()}
			case !strings.HasPrefix(failure.Error, "WRONGTYPE"):
				return failure // of the whole request
			}
			elements = failure.Replies
		}
		result.Replies = append(result.Replies, canonical(request.Commands[i], elements))
	}
	return result
}

func flattenStock(reply any) (elements []string) {
	switch reply := reply.(type) {
	case nil:
		return []string{null}
	case []any:
		for _, element := range reply {
			elements = append(elements, flattenStock(element)...)
		}
		return elements
	default:
		return []string{fmt.Sprint(reply)}
	}
}
