package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A step is one command of a pipeline, or a MULTI block of several.
type step struct {
	commands [][]string
	writes   bool
	// reply is the zero Value for a step that is not to be judged, such as a read that was not answered.
	reply resp.Value
}

// A courier takes a pipeline to the cluster, and fills in the replies. Each write runs once and in order, unless a disk is low.
type courier func(ctx context.Context, steps []*step) error

func (r *rig) couriers() map[string]courier {
	resp3, err := client.New(client.Options{Seeds: r.Seeds(), TLS: r.tls, Timeout: testcluster.Patience, RESP3: true})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = resp3.Close() })
	return map[string]courier{
		"the Go client":          func(ctx context.Context, steps []*step) error { return stream(ctx, r.client.Stream(), steps) },
		"the Go client in RESP3": func(ctx context.Context, steps []*step) error { return stream(ctx, resp3.Stream(), steps) },
		"the gateway":            func(_ context.Context, steps []*step) error { return r.pipeline(r.Gateway.Addr, steps) },
		"a node":                 r.sendToPrimary,
	}
}

func stream(ctx context.Context, caller client.Caller, steps []*step) (err error) {
	ended := make(chan error, len(steps))
	for _, s := range steps {
		done := func(reply client.Reply, err error) {
			if _, isReply := errors.AsType[client.Error](err); isReply || errors.Is(err, client.ErrUnknown) {
				s.reply, err = resp.Value{Kind: resp.Error, Bytes: []byte(err.Error())}, nil
			} else if err == nil {
				s.reply, err = resp.ParseValue(reply.Clone())
			}
			ended <- err
		}
		block := make([]client.Command, len(s.commands))
		for i, command := range s.commands {
			for _, word := range command {
				block[i] = append(block[i], word)
			}
		}
		if len(block) == 1 {
			caller.Send(ctx, done, block[0]...)
		} else {
			caller.SendMulti(ctx, done, block...)
		}
	}
	for range steps {
		err = errors.Join(err, <-ended)
	}
	return err
}

// pipeline sends steps once, as a plain client does.
func (r *rig) pipeline(address string, steps []*step) error {
	var commands [][]string
	answered := map[int]*step{}
	for _, s := range steps {
		if len(s.commands) == 1 {
			commands = append(commands, s.commands[0])
		} else {
			commands = slices.Concat(commands, [][]string{{"MULTI"}}, s.commands, [][]string{{"EXEC"}})
		}
		answered[len(commands)-1] = s
	}
	replies, err := r.converse(address, testcluster.Patience, commands...)
	for i, reply := range replies {
		if s := answered[i]; s != nil {
			s.reply = reply
		}
	}
	return err
}

// sendToPrimary pipelines each write with the reads around it. A plain client can't keep
// several writes in order across a refusal. The Go client settles a write that was not answered.
func (r *rig) sendToPrimary(ctx context.Context, steps []*step) error {
	writes := func(s *step) bool { return s.writes }
	key := steps[0].commands[0][1]
	for len(steps) > 0 {
		at, end := slices.IndexFunc(steps, writes), len(steps)
		if next := slices.IndexFunc(steps[at+1:], writes); next >= 0 {
			end = at + 1 + next
		}
		run := steps[:end]
		steps = steps[end:]
		if at < 0 {
			return stream(ctx, r.client.Stream(), run)
		}
		write, id := run[at], client.NewRequestID(time.Now(), fmt.Sprint(time.Now().UnixNano()))
		first := write.commands[0]
		write.commands[0] = append([]string{"ONCE", id}, first...)
		_ = r.pipeline(r.client.Primary(key), run) // the replies tell how far it got
		write.commands[0] = first
		for _, s := range run {
			if unserved(s.reply) {
				s.reply = resp.Value{}
			}
		}
		if write.reply.Kind == 0 {
			for _, s := range run[at:] {
				s.reply = resp.Value{}
			}
			if err := stream(ctx, r.client.Once(id), run[at:at+1]); err != nil || write.metLowDisk() {
				return err
			}
		}
	}
	return nil
}

func unserved(reply resp.Value) bool {
	err := errors.New(reply.Text())
	return reply.Kind == resp.Error && (refused(err) || hasCode(err, "UNKNOWN", "EXECABORT"))
}
