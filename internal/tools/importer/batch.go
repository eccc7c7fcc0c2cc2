package importer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A batch is sent once it has batchBytes, counting commandBytes more for each command.
// That fits in the buffers of the smallest node.
const batchBytes, commandBytes = 2 << 20, 256

// A batch gathers writes, and sends them as one pipeline. Each key's take effect in their order.
type batch struct {
	send     func(context.Context, [][]string) error
	commands [][]string
	bytes    int
}

// add keeps args. A command that fills a batch by itself is sent alone.
func (b *batch) add(ctx context.Context, args ...string) error {
	size := commandBytes + sizeOf(args)
	if b.bytes+size > batchBytes {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.commands, b.bytes = append(b.commands, args), b.bytes+size
	return nil
}

func (b *batch) addAll(ctx context.Context, commands [][]string) error {
	for _, args := range commands {
		if err := b.add(ctx, args...); err != nil {
			return err
		}
	}
	return nil
}

// flush returns once every write so far has been acknowledged.
func (b *batch) flush(ctx context.Context) error {
	commands := b.commands
	if b.commands, b.bytes = nil, 0; len(commands) == 0 {
		return nil
	}
	return b.send(ctx, commands)
}

func sizeOf(texts []string) (size int) {
	const framingBytes = 16
	for _, text := range texts {
		size += framingBytes + len(text)
	}
	return size
}

// batchFor returns one that writes to Tallow. Each slot's commands go as one block, under
// one request ID, so a retry can neither repeat one nor change their order.
// By the end of a flush, isAbsent has been told of each key that an EXISTS among them did not find.
func batchFor(target *client.Client, isAbsent func(key string)) *batch {
	return &batch{send: func(ctx context.Context, commands [][]string) error {
		blocks := map[clustermap.Slot][][]string{}
		for _, args := range commands {
			parsed, err := parse(args)
			if err != nil {
				return refusal(args, err)
			}
			slot := clustermap.SlotOf(parsed.Key)
			blocks[slot] = append(blocks[slot], args)
		}
		var writes errgroup.Group
		var turn sync.Mutex
		heard := func(args []string, reply client.Reply) {
			if args[0] != "EXISTS" {
				return
			}
			if found, _ := reply.Int(); found == 0 {
				turn.Lock()
				defer turn.Unlock()
				isAbsent(args[1])
			}
		}
		for _, block := range blocks {
			writes.Go(func() error { return writeBlock(ctx, target, block, heard) })
		}
		return writes.Wait()
	}}
}

func parse(args []string) (command.Command, error) {
	raw := make([][]byte, len(args))
	for i, arg := range args {
		raw[i] = []byte(arg)
	}
	return command.Parse(raw)
}

// writeBlock halves a block that finds no room, or passes a limit, since that has changed nothing.
func writeBlock(ctx context.Context, target *client.Client, commands [][]string, heard func([]string, client.Reply)) error {
	if len(commands) == 1 {
		reply, err := whenThereIsRoom(func() (client.Reply, error) { return target.Do(ctx, commands[0]) })
		if err == nil {
			heard(commands[0], reply)
		}
		return refusal(commands[0], err)
	}
	block := make([]client.Command, len(commands))
	for i, args := range commands {
		block[i] = client.Command{args}
	}
	replies, err := target.Multi(ctx, block...)
	if half := len(commands) / 2; errors.Is(err, client.ErrOutOfMemory) {
		if err := writeBlock(ctx, target, commands[:half], heard); err != nil {
			return err
		}
		return writeBlock(ctx, target, commands[half:], heard)
	} else if err != nil {
		return refusal(commands[0], err)
	}
	for i, reply := range replies.All() {
		if err := reply.Err(); err != nil {
			return refusal(commands[i], err)
		}
		heard(commands[i], reply)
	}
	return nil
}

// refusal names the command that got an error, if any.
func refusal(args []string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot apply %.80q: %w", args[:min(len(args), 2)], err)
}

// A filler turns the elements of one key into writes of about pieceBytes.
type filler struct {
	to    *batch
	kind  *kind
	name  string
	piece []string
	bytes int
	// expiries are the commands for those of the piece's fields that have one.
	expiries [][]string
}

func (f *filler) add(ctx context.Context, element []string) error {
	size := sizeOf(element)
	if f.bytes+size > pieceBytes {
		if err := f.flush(ctx); err != nil {
			return err
		}
	}
	if f.kind.Type == values.TypeHash && len(element) > 2 {
		f.expiries, element = append(f.expiries, []string{"HPEXPIREAT", f.name, element[2], "FIELDS", "1", element[0]}), element[:2]
	}
	if f.piece == nil {
		f.piece = []string{f.kind.write, f.name}
	}
	if f.bytes += size; f.kind.is(values.Scores) {
		f.piece = append(f.piece, element[1], element[0])
	} else {
		f.piece = append(f.piece, element...)
	}
	return nil
}

// flush hands the elements so far to the batch.
func (f *filler) flush(ctx context.Context) error {
	piece := f.piece
	if f.piece, f.bytes = nil, 0; piece == nil {
		return nil
	}
	err := f.to.addAll(ctx, append([][]string{piece}, f.expiries...))
	f.expiries = nil
	return err
}
