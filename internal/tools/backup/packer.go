package backup

import (
	"cmp"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
)

const (
	// batchBytes keeps a node's core busy for some milliseconds, far from a failover.
	batchBytes = 32 << 10
	// pieceBytes is how much of a long string goes into one batch.
	pieceBytes = 4 * batchBytes
)

// A destination takes the batches of a packer. Its errors must be final.
type destination interface {
	// batchFor returns the batch to which a key is added, or nil to leave it out. It may give the key another name.
	batchFor(key *values.KeyInfo) (*transfer.Builder, error)
	// packed says that the key is complete, or else that the batch is full and must be started afresh.
	packed(complete bool) error
}

// A packer is the part of a transfer.Visitor that turns a file's keys into the items of batches.
type packer struct {
	to     destination
	source values.PartitionInfo
	// key is being read, and goes to batch unless that is nil. Its Elements counts those to come.
	key   values.KeyInfo
	batch *transfer.Builder
	name  []byte
	// emptyAt is when the last of its elements so far expires.
	emptyAt int64
}

func isFull(batch *transfer.Builder) bool { return len(batch.Payload()) >= batchBytes }

func (p *packer) Begin(partition values.PartitionInfo) error {
	p.source = partition
	return nil
}

func (p *packer) Key(key values.KeyInfo) (err error) {
	p.name = append(p.name[:0], key.Name...)
	key.Name, key.ExpiresAt = p.name, p.source.ToUnixTime(key.ExpiresAt)
	p.key, p.emptyAt = key, 0
	if p.batch, err = p.to.batchFor(&p.key); p.batch != nil {
		p.batch.Key(p.key.Name, key.Type)
	}
	return err
}

func (p *packer) Element(element values.Element) error {
	if p.batch == nil {
		return nil
	}
	element.ExpiresAt = p.source.ToUnixTime(element.ExpiresAt)
	p.emptyAt = max(p.emptyAt, cmp.Or(element.ExpiresAt, math.MaxInt64))
	var rest []byte
	if p.key.Type.Traits().Shape == values.Text && len(element.Member) > pieceBytes {
		element.Member, rest = element.Member[:pieceBytes], element.Member[pieceBytes:]
	}
	p.batch.Element(element)
	for piece := range slices.Chunk(rest, pieceBytes) {
		if err := p.makeRoom(); err != nil {
			return err
		}
		p.batch.Piece(piece)
	}
	if p.key.Elements--; p.key.Elements > 0 {
		return p.makeRoom()
	}
	return p.endKey()
}

// goneAt is when the key that has just been packed expires, as a hash also does with its last field. It is 0 for never.
func (p *packer) goneAt() int64 {
	if p.emptyAt == math.MaxInt64 {
		return p.key.ExpiresAt
	}
	return min(p.emptyAt, cmp.Or(p.key.ExpiresAt, p.emptyAt))
}

func (p *packer) endKey() error {
	if p.key.Type.Traits().KeepsOrder && !p.key.Ordered {
		p.batch.Unordered()
	}
	p.batch.EndKey(p.key.ExpiresAt, p.key.Frozen)
	return p.to.packed(true)
}

// makeRoom ends a batch that is full. The next one goes on with the key.
func (p *packer) makeRoom() error {
	if len(p.batch.Payload()) < batchBytes+len(p.key.Name) { // the name alone may be longer than a batch
		return nil
	}
	err := p.to.packed(false)
	p.batch.Key(p.key.Name, p.key.Type)
	return err
}
