package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// draftPrefix starts the name under which a large key is built.
	draftPrefix = "tallow-import:"
	// draftLife is how long a draft outlives an import that was killed.
	draftLife = 10 * time.Minute
	// A value of longValueBytes or more is sent outside a block.
	longValueBytes = 4 << 20
)

var errOldCluster = errors.New("the Tallow cluster runs release 0.1, where this import could overwrite what clients write meanwhile: upgrade it first")

// checkGuards makes sure that a failed IFVERSION stops its whole block, which write relies on.
// Any other failure, such as a want of permission for this key, is left to the writes.
func (im *importer) checkGuards(ctx context.Context) error {
	if _, err := im.block(ctx, client.Command{"IFVERSION", 1, "DEL", draftName("")}); err == nil { // an absent key has version 0
		return errOldCluster
	}
	return nil
}

// write replaces a key in Tallow in one step, so no reader sees part of a value. It
// fails with client.ErrConflict if the key has left that version, since a client wrote it.
func (im *importer) write(ctx context.Context, key *sourceKey, version uint64) (err error) {
	var fieldExpiries []client.Command
	fill := key.writeCommand(key.name, key.page)
	if key.small() {
		if fieldExpiries, err = key.fieldExpiries(ctx, key.name, key.page); err != nil {
			return err
		}
		im.elements.Add(int64(len(key.page) / key.kind.width()))
	} else {
		draft := draftName(key.name)
		defer im.discard(ctx, draft)
		onePage := key.finished()
		err := im.writeDraft(ctx, key, draft)
		if err == nil && !onePage {
			err = im.checkDraft(ctx, key, draft)
		}
		if err != nil {
			return err
		}
		fill = client.Command{"RENAME", draft, key.name}
	}
	expiry := client.Command{"PERSIST", key.name}
	if key.expiresAt != 0 {
		expiry = client.Command{"PEXPIREAT", key.name, key.expiresAt}
	}
	commands := append([]client.Command{{"IFVERSION", version, "DEL", key.name}, fill, expiry}, fieldExpiries...)
	if key.frozen {
		commands = append(commands, client.Command{"FREEZE", key.name})
	}
	replies, err := im.blockUnlessWritten(ctx, key.name, version, commands)
	if err != nil {
		return err
	}
	return firstError(replies[:3+len(fieldExpiries)]) // FREEZE fails only if the key has just expired
}

// blockUnlessWritten runs a block that starts with IFVERSION, and follows the key's version as its fields expire.
func (im *importer) blockUnlessWritten(ctx context.Context, name string, version uint64, commands []client.Command) ([]client.Reply, error) {
	for {
		replies, err := im.block(ctx, commands...)
		if !errors.Is(err, client.ErrConflict) || version == 0 {
			return replies, err
		}
		now, readErr := im.block(ctx, client.Command{im.askVersion, name}, client.Command{"VERSION", name})
		if readErr != nil {
			return nil, readErr
		}
		if written, _ := now[0].Int(); uint64(written) != version {
			return nil, err
		}
		commands[0][1], _ = now[1].Int()
	}
}

// writeDraft builds the value under another name in the key's slot.
func (im *importer) writeDraft(ctx context.Context, key *sourceKey, draft string) error {
	if key.kind == streamKind {
		return im.writeStreamDraft(ctx, key, draft)
	}
	begun := false
	for piece, err := range key.pieces(ctx) {
		if err != nil {
			return err
		}
		piece, long := key.withoutLongValue(draft, piece)
		replies, err := im.block(ctx, client.Command{"EXISTS", draft}, key.writeCommand(draft, piece), keepAlive(draft))
		if err := cmp.Or(err, firstError(replies)); err != nil {
			return err
		}
		if existed, _ := replies[0].Int(); begun && existed == 0 {
			return errDraftGone
		}
		if err := im.fillIn(ctx, long); err != nil {
			return err
		}
		expiries, err := key.fieldExpiries(ctx, draft, piece)
		if len(expiries) > 0 {
			replies, err = im.block(ctx, expiries...)
		}
		if err := cmp.Or(err, firstError(replies)); err != nil {
			return err
		}
		begun = begun || len(expiries) < key.kind.count(piece) // or else all of it may expire
		im.elements.Add(int64(len(piece) / key.kind.width()))
	}
	return nil
}

var errDraftGone = errors.New("its unfinished copy in Tallow expired or was deleted")

func endsInLongValue(piece []string) bool {
	return len(piece) > 0 && len(piece[len(piece)-1]) >= longValueBytes
}

// withoutLongValue empties a long value that ends a piece, and returns the command that then sets it.
// A block takes twice its size in a node's buffers, where the longest values fit only once.
func (k *sourceKey) withoutLongValue(draft string, piece []string) ([]string, client.Command) {
	if !endsInLongValue(piece) {
		return piece, nil
	}
	last := len(piece) - 1
	emptied := append(slices.Clone(piece[:last]), "")
	switch {
	case k.kind.is(values.Fields):
		return emptied, client.Command{"HSET", draft, piece[last-1], piece[last]}
	case k.kind.is(values.Sequence):
		return emptied, client.Command{"LSET", draft, -1, piece[last]}
	}
	return piece, nil
}

func (im *importer) fillIn(ctx context.Context, long client.Command) error {
	if long == nil {
		return nil
	}
	reply, err := im.do(ctx, long)
	if added, _ := reply.Int(); err == nil && added > 0 {
		return errDraftGone
	}
	return err
}

// checkDraft reads the source's key again. Nothing in its pages shows that it was deleted or
// replaced between two of them, which leaves the draft with a part of one value, or of two.
func (im *importer) checkDraft(ctx context.Context, key *sourceKey, draft string) error {
	reply, err := im.do(ctx, client.Command{key.kind.length, draft})
	if err != nil {
		return err
	}
	length, err := reply.Int()
	if err != nil {
		return err
	}
	key.rewind(ctx)
	whole, err := im.hasElements(ctx, key, draft, length)
	if err == nil && !whole {
		return errVanished
	}
	return err
}

func keepAlive(draft string) client.Command {
	return client.Command{"PEXPIRE", draft, draftLife.Milliseconds()}
}

// discard deletes a draft, if it is still there, even after an interrupt.
func (im *importer) discard(ctx context.Context, draft string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	_, _ = im.target.Del(ctx, draft) // otherwise it expires
}

// draftName returns a fresh name in the slot of key, which may have any braces of its own.
func draftName(key string) string {
	return draftPrefix + clustermap.SlotOf(key).Tag() + rand.Text()
}
