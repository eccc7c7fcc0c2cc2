package backup

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tap"
)

const (
	// spanBytes is how much a span's partitions gather, together, before they send.
	// So one large partition does not wait for a commit after every batch.
	spanBytes = 16 * batchBytes
	// largestRequest is what that grows to for a partition that has proved huge.
	largestRequest = 8 * spanBytes
	// inFlightShare is the part of the smallest node's memory that all workers together may have on its way.
	// A node holds each batch several times over, and may be a replica of every partition.
	inFlightShare = 32
)

// A span is a run of the cluster's partitions that one worker fills, and the
// backup's partitions that share slots with them. Both ranges are [first, end).
type span struct{ first, end, firstFile, endFile int }

func (s span) bytes(manifest *Manifest) int64 {
	return total(manifest.Partitions[s.firstFile:s.endFile]).Bytes
}

// spans groups partitions by the file that their first slot is in. So each
// partition has one writer, and no file is read more than twice.
func spans(partitions, files int) (all []span) {
	for p := range partitions {
		first, last := clustermap.PartitionID(p).Slots(partitions)
		next := span{p, p + 1, int(first.Partition(files)), min(int(last.Partition(files))+1, files)}
		if n := len(all) - 1; n >= 0 && all[n].firstFile == next.firstFile {
			all[n].end, all[n].endFile = next.end, next.endFile
		} else {
			all = append(all, next)
		}
	}
	return all
}

// replaceAll empties every partition before it fills any, since what an earlier attempt left may take the room.
func (r *restorer) replaceAll(ctx context.Context, attempt uint64) error {
	first := transfer.Request{Verb: transfer.VerbFill, Batches: [][]byte{emptyBatch(transfer.Place{Attempt: attempt})}}
	err := r.askEach(ctx, first, func(int, transfer.Reply) {})
	if err == nil && len(r.homes) > 0 {
		err = r.awaitHomes(ctx, r.homes, attempt)
	}
	if err != nil {
		return err
	}
	return r.fillAll(ctx, attempt)
}

func emptyBatch(place transfer.Place) []byte {
	var batch transfer.Builder
	batch.Start(place)
	return batch.Payload()
}

func (r *restorer) fillAll(ctx context.Context, attempt uint64) error {
	c, manifest, all := r.cluster, r.manifest, r.spans
	room := smallestMemory(c.Map()) / inFlightShare
	inFlight := semaphore.NewWeighted(room)
	partitions, meter := len(c.Map().Partitions), c.newMeter("restoring", 0)
	for _, s := range all {
		meter.total += s.end - s.first
	}
	// The largest go first, or the restore would end by waiting for one of them alone.
	order := rand.Perm(len(all))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(all[b].bytes(manifest), all[a].bytes(manifest)) })
	return c.inParallel(ctx, order, func(ctx context.Context, jobs <-chan int) error {
		d := dealer{
			ctx: ctx, primaries: primaryClient{cluster: c}, partitions: partitions, inFlight: inFlight, room: room, highest: r.highest, feeds: r.feeds,
			files: fileReader{location: c.location, manifest: manifest, meter: meter},
		}
		d.to = &d
		defer d.primaries.close()
		for job := range jobs {
			if err := d.fill(all[job], attempt); err != nil {
				return err
			}
		}
		return nil
	})
}

// A dealer is the transfer.Visitor that deals files out to the partitions of a span.
type dealer struct {
	packer
	ctx        context.Context
	primaries  primaryClient
	files      fileReader
	partitions int
	// inFlight is shared by all dealers, and room is its size.
	inFlight *semaphore.Weighted
	room     int64
	highest  transfer.Source
	feeds    []feedState

	span    span
	targets []target
	file    clustermap.PartitionID
	// outboxAt is the offset of the file's next piece of outbox.
	outboxAt uint64
	// current is to get the key being read.
	current *target
}

// A target is a partition, and the batches that it is to get next.
type target struct {
	id    clustermap.PartitionID
	place transfer.Place
	batch transfer.Builder
	// ready are the batches before that one, and readyBytes is their size.
	ready      [][]byte
	readyBytes int
	sentBytes  int
}

func (d *dealer) fill(s span, attempt uint64) error {
	d.span, d.targets = s, make([]target, s.end-s.first)
	for i := range d.targets {
		t := &d.targets[i]
		t.id, t.place = clustermap.PartitionID(s.first+i), transfer.Place{Attempt: attempt, Number: 1}
		if err := d.beginRound(t); err != nil {
			return err
		}
		if t.batch.Start(t.place); d.highest.Versions != 0 {
			t.batch.Source(d.highest) // first, since keys go by the time of the last source
		}
	}
	for file := s.firstFile; file < s.endFile; file++ {
		d.file = clustermap.PartitionID(file)
		if err := d.files.read(d.ctx, d.file, d); err != nil {
			return err
		}
	}
	for i := range d.targets {
		if err := d.endBatch(&d.targets[i], true); err != nil {
			return err
		}
		if err := d.endRound(&d.targets[i]); err != nil {
			return err
		}
		d.files.meter.add(1, 0)
	}
	return nil
}

// beginRound takes a partition over from any other run. One that is filled ignores what it is sent.
func (d *dealer) beginRound(t *target) error {
	reply, err := d.primaries.deliver(d.ctx, transfer.Request{Verb: transfer.VerbPlace, Partition: t.id}, nil)
	if awaited := (transfer.Place{Attempt: t.place.Attempt, Number: uint64(reply.Number)}); awaited.Number != transfer.Filled {
		first := awaited.NextRound(rand.Uint64())
		t.ready, t.place = [][]byte{emptyBatch(first)}, first.Next()
	}
	return err
}

func (d *dealer) endRound(t *target) error {
	_, err := d.primaries.deliver(d.ctx, transfer.Request{Verb: transfer.VerbFill, Partition: t.id, Batches: [][]byte{emptyBatch(t.place.Last())}}, nil)
	return err
}

func (d *dealer) targetOf(slot clustermap.Slot) *target {
	if p := int(slot.Partition(d.partitions)); d.span.first <= p && p < d.span.end {
		return &d.targets[p-d.span.first]
	}
	return nil
}

// endBatch starts the next batch, and sends those before it if they are enough or the last.
func (d *dealer) endBatch(t *target, last bool) error {
	t.ready, t.readyBytes = append(t.ready, t.batch.Payload()), t.readyBytes+len(t.batch.Payload())
	t.place.Number++
	t.batch.Start(t.place)
	if enough := max(spanBytes/len(d.targets), min(t.sentBytes/4, largestRequest, int(d.room/8))); !last && t.readyBytes < enough {
		return nil
	}
	share := min(int64(t.readyBytes*max(d.primaries.cluster.Share.Of, 1)), d.room) // the other shares send as much
	if err := d.inFlight.Acquire(d.ctx, share); err != nil {
		return tap.Final(err)
	}
	defer d.inFlight.Release(share)
	_, err := d.primaries.deliver(d.ctx, transfer.Request{Verb: transfer.VerbFill, Partition: t.id, Batches: t.ready}, nil)
	t.ready, t.readyBytes, t.sentBytes = nil, 0, t.sentBytes+t.readyBytes
	return err
}

func (d *dealer) Begin(partition values.PartitionInfo) error {
	source := transfer.Source{Time: partition.Time - partition.SetBack, Versions: partition.Versions()}
	for t := range d.heirs {
		t.batch.Source(source)
	}
	d.outboxAt = partition.Feeds.Head
	return d.packer.Begin(partition)
}

func (d *dealer) batchFor(key *values.KeyInfo) (batch *transfer.Builder, _ error) {
	if d.current = d.targetOf(clustermap.SlotOf(key.Name)); d.current != nil {
		batch = &d.current.batch
	}
	return batch, nil
}

func (d *dealer) packed(bool) error {
	if !isFull(&d.current.batch) {
		return nil
	}
	return d.endBatch(d.current, false)
}

func (d *dealer) Request(record idtable.Record) error {
	t := d.targetOf(clustermap.Slot(record.Slot))
	if t == nil {
		return nil
	}
	if int64(len(record.Reply)) > d.room { // it can't be sent in pieces, and its entry would overrun every replica at each replay
		record.Reply = idtable.DroppedReply
	}
	if err := t.batch.Request(record); err != nil || !isFull(&t.batch) {
		return err
	}
	return d.endBatch(t, false)
}

// Forgotten goes to every heir, since any of them could otherwise run an ID that the old partition had run and forgotten.
func (d *dealer) Forgotten(dates idtable.Span) error {
	for t := range d.heirs {
		t.batch.Forgotten(dates)
	}
	return nil
}

// heirs visits the targets that share a slot with the file being read.
func (d *dealer) heirs(yield func(*target) bool) {
	first, last := d.file.Slots(len(d.files.manifest.Partitions))
	for i := range d.targets {
		t := &d.targets[i]
		if first.Partition(d.partitions) <= t.id && t.id <= last.Partition(d.partitions) && !yield(t) {
			return
		}
	}
}
