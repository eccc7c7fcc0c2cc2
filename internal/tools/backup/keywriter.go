package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/tap"
)

const (
	// draftPrefix starts the names under which a key is built. [transfer.IsDraft] knows their form.
	draftPrefix = "tallow-restore:"
	// These bound what a partition's clients may have to wait behind.
	commandsAtOnce, piecesAtOnce = 256, 2
)

// keysOnly is the transfer.Visitor that leaves out the request IDs.
type keysOnly struct{ *packer }

func (keysOnly) Outbox([]byte) error          { return nil }
func (keysOnly) Request(idtable.Record) error { return nil }
func (keysOnly) Forgotten(idtable.Span) error { return nil }

// Key passes over one that only awaited reaping.
func (k keysOnly) Key(key values.KeyInfo) error {
	if key.ExpiresAt != 0 && key.ExpiresAt <= k.source.Time {
		k.batch = nil
		return nil
	}
	return k.packer.Key(key)
}

func (k keysOnly) Element(element values.Element) error {
	if k.batch != nil && k.key.Type == values.TypeHash && bytes.Equal(element.Member, transfer.UnfinishedField) {
		return tap.Final(fmt.Errorf("%.80q has the field %q, which --match needs for itself; restore the whole backup instead", k.key.Name, element.Member))
	}
	return k.packer.Element(element)
}

func (r *keyRestore) writeKeys(ctx context.Context) error {
	meter := r.newMeter("restoring", len(r.files))
	return r.inParallel(ctx, r.files, func(ctx context.Context, jobs <-chan int) error {
		files := fileReader{location: r.location, manifest: r.manifest, meter: meter}
		w := &keyWriter{ctx: ctx, restore: r, commander: r.newCommander(), small: map[clustermap.PartitionID][]command.Command{}}
		w.packer.to = w
		defer w.commander.close()
		defer w.discardDraft()
		for job := range jobs {
			if err := files.read(ctx, clustermap.PartitionID(job), keysOnly{&w.packer}); err != nil {
				return err
			}
			meter.add(1, 0)
		}
		return w.sendSmall()
	})
}

// A keyWriter is the destination that writes keys with command.FillKey. Each is built as a draft in its slot, with a
// command for each batch. The last puts it in the key's place, unless it has expired.
type keyWriter struct {
	packer    packer
	ctx       context.Context
	restore   *keyRestore
	commander *commander

	small      map[clustermap.PartitionID][]command.Command
	smallBytes int

	// These describe the key being packed.
	name      []byte
	batch     transfer.Builder
	draftStem string
	pieces    int
	unsent    []command.Command
}

func (w *keyWriter) batchFor(key *values.KeyInfo) (*transfer.Builder, error) {
	if chosen, err := w.restore.rename(key); !chosen || w.restore.isPast(key.ExpiresAt) {
		return nil, err
	}
	w.name, w.draftStem = key.Name, draftPrefix+clustermap.SlotOf(key.Name).Tag()+rand.Text()+":"
	w.batch.Start(transfer.Place{})
	return &w.batch, nil
}

// draft is the name that the key has after so many pieces.
func (w *keyWriter) draft(pieces int) []byte { return []byte(w.draftStem + strconv.Itoa(pieces)) }

// takePiece returns the command that adds the batch to the key so far, and leaves that under a name.
func (w *keyWriter) takePiece(name []byte) command.Command {
	defer w.batch.Start(transfer.Place{})
	if w.pieces == 0 {
		return newCommand(command.FillKey, name, w.draft(0), []byte("new"), w.batch.Payload())
	}
	return newCommand(command.FillKey, name, w.draft(w.pieces), []byte("more"), w.batch.Payload())
}

func (w *keyWriter) packed(complete bool) error {
	switch {
	case !complete:
		return w.extendDraft()
	case w.restore.isPast(w.packer.goneAt()):
		w.discardDraft()
		return nil
	case w.pieces > 0:
		return w.finishDraft()
	}
	target := w.restore.partitionOf(w.name)
	w.smallBytes += len(w.batch.Payload())
	if w.small[target] = append(w.small[target], w.takePiece(w.name)); w.smallBytes < spanBytes {
		return nil
	}
	return w.sendSmall()
}

func (w *keyWriter) sendSmall() error {
	for _, all := range w.small {
		for commands := range slices.Chunk(all, commandsAtOnce) {
			placed, err := w.commander.runOnce(w.ctx, commands...)
			if err != nil {
				return err
			}
			w.restore.countLapsed(placed)
		}
	}
	clear(w.small)
	w.smallBytes = 0
	return nil
}

func (w *keyWriter) extendDraft() error {
	w.unsent = append(w.unsent, w.takePiece(w.draft(w.pieces+1)))
	if w.pieces++; len(w.unsent) < piecesAtOnce {
		return nil
	}
	return w.sendPieces()
}

// sendPieces ignores the replies, since a piece that was sent again finds no draft. The last piece shows whether all have run.
func (w *keyWriter) sendPieces() error {
	if len(w.unsent) == 0 {
		return nil
	}
	began := time.Now()
	_, err := w.commander.run(w.ctx, w.unsent...)
	sleep.For(w.ctx, min(time.Since(began)/2, time.Second)) // or the partition would never be idle, and its clients and backups would fall behind
	w.unsent = nil
	return err
}

func (w *keyWriter) finishDraft() error {
	if err := w.sendPieces(); err != nil {
		return err
	}
	placed, err := w.commander.runOnce(w.ctx, w.takePiece(w.name))
	if err != nil {
		return err
	}
	if w.pieces = 0; placed[0] {
		return nil
	}
	if at := w.packer.goneAt(); at == 0 || at > w.restore.askTime(w.ctx) {
		return tap.Final(fmt.Errorf("the unfinished copy of %.80q has expired, or was deleted", w.name))
	}
	w.restore.countLapsed(placed)
	return nil
}

func (r *keyRestore) countLapsed(placed []bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, is := range placed {
		if !is {
			r.plan.Lapsed++
		}
	}
}

// discardDraft deletes one that is incomplete, even after an interrupt.
func (w *keyWriter) discardDraft() {
	if w.pieces == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), tap.DialTimeout)
	defer cancel()
	var names [][]byte
	for pieces := max(w.pieces-piecesAtOnce, 1); pieces <= w.pieces; pieces++ {
		names = append(names, w.draft(pieces))
	}
	_, _ = w.commander.run(ctx, newCommand(command.Lookup([]byte("del")), names[0], names[1:]...)) // otherwise it expires
	w.pieces, w.unsent = 0, nil
}
