package backup

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/command"
)

type batchCounter struct {
	batch transfer.Builder
	count int
}

func (c *batchCounter) batchFor(*values.KeyInfo) (*transfer.Builder, error) { return &c.batch, nil }

func (c *batchCounter) packed(bool) error {
	c.batch.Start(transfer.Place{})
	c.count++
	return nil
}

func TestLongNameLeavesRoomForElements(t *testing.T) {
	const elements = 1000
	var batches batchCounter
	p := packer{to: &batches}
	err := p.Key(values.KeyInfo{Name: make([]byte, command.MaxKeyBytes), Type: values.TypeList, Elements: elements})
	for range elements {
		err = errors.Join(err, p.Element(values.Element{Member: []byte("short")}))
	}
	if err != nil || batches.count != 1 {
		t.Errorf("it took %d batches: %v", batches.count, err)
	}
}
