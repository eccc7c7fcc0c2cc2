package importer

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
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

// batchFor returns one that writes to Tallow. The client gives each write a request ID, and keeps their order through a failover.
func batchFor(target *client.Client) *batch {
	return &batch{send: func(ctx context.Context, commands [][]string) error {
		if len(commands) == 1 { // only then has nothing passed a write that found no room
			_, err := whenThereIsRoom(func() (client.Reply, error) { return target.Do(ctx, commands[0]) })
			return refusal(commands[0], err)
		}
		pipeline := make([]client.Command, len(commands))
		for i, args := range commands {
			pipeline[i] = client.Command{args}
		}
		for i, result := range target.Pipeline(ctx, pipeline...) {
			if result.Err != nil {
				return refusal(commands[i], result.Err)
			}
		}
		return nil
	}}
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
