package records

import "lanternfall.example/tallow/internal/base/wire"

const (
	// A pipe has pipeBatches, and passes one on once it holds pipeBatchBytes.
	pipeBatches    = 3
	pipeBatchBytes = 256 * kibibyte
)

// A pipe passes records in order to a consumer on another goroutine, so that a copy can use two processors.
type pipe struct {
	consume func(key, value []byte) error
	// A value longer than mostCopied is consumed where it is, while its producer waits.
	mostCopied int
	filling    []byte
	// full is nil until the consumer's goroutine is needed. Batches come back through consumed.
	full, consumed chan pipeBatch
	away           int
	err            error
}

type pipeBatch struct {
	records []byte
	err     error // the consumer's first
}

// through runs produce with a pipe to consume, and returns once both have ended.
func (d *disk) through(consume func(key, value []byte) error, produce func(add func(key, value []byte) error) error) error {
	// This covers the buckets of the largest sorted set that fits in memory.
	p := &pipe{consume: consume, mostCopied: int(max(d.budget.setsCache/HashParts, pipeBatchBytes))}
	defer p.close()
	if err := produce(p.add); err != nil {
		return err
	}
	return p.drain()
}

// add keeps neither key nor value. It may return the error of an earlier record.
func (p *pipe) add(key, value []byte) error {
	if len(value) > p.mostCopied {
		if p.drain() == nil {
			p.err = p.consume(key, value)
		}
		return p.err
	}
	p.filling = wire.AppendBytes(wire.AppendBytes(p.filling, key), value)
	if len(p.filling) >= pipeBatchBytes {
		p.passOn()
	}
	return p.err
}

func (p *pipe) passOn() {
	if p.full == nil {
		p.full, p.consumed = make(chan pipeBatch, pipeBatches), make(chan pipeBatch, pipeBatches)
		go p.run()
	}
	p.full <- pipeBatch{records: p.filling}
	p.filling = nil
	if p.away++; p.away == pipeBatches {
		p.filling = p.awaitBatch()[:0]
	}
}

func (p *pipe) awaitBatch() []byte {
	batch := <-p.consumed
	p.away--
	if p.err == nil {
		p.err = batch.err
	}
	return batch.records
}

func (p *pipe) run() {
	var err error
	for batch := range p.full {
		if err == nil {
			err = p.consumeAll(batch.records)
		}
		p.consumed <- pipeBatch{batch.records, err}
	}
}

func (p *pipe) consumeAll(records []byte) (err error) {
	for in := wire.NewReader(records); in.Len() > 0 && err == nil; {
		err = p.consume(in.Bytes(), in.Bytes())
	}
	return err
}

// drain returns once the consumer has had every record, or has failed.
func (p *pipe) drain() error {
	for p.away > 0 {
		p.awaitBatch()
	}
	if p.err == nil {
		p.err = p.consumeAll(p.filling)
	}
	p.filling = p.filling[:0]
	return p.err
}

// close drops what has not been passed on, and returns once the consumer has stopped.
func (p *pipe) close() {
	p.filling = nil
	_ = p.drain()
	if p.full != nil {
		close(p.full)
	}
}
