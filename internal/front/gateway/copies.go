package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file gives the reads of hot sorted sets to the gateway's copies of them. See package copies.

// A copier is what a gateway's connections share for that.
type copier struct {
	*keeper.Keeper
	turns copies.Turns
}

func (g *gateway) keepCopies(config Config) {
	config.Copies.Cluster, config.Copies.Logger, config.Copies.Finish = g.model, config.Clients.Logger, calls.Finish
	g.copies, g.copyKeys = &copier{Keeper: keeper.New(config.Copies)}, config.CopyKeys
	for _, key := range config.CopyKeys {
		g.copies.Keep(key, keeper.Wish{Source: config.Copies.Source})
	}
}

// A copyReader is one connection's side of it. It implements keeper.Reader.
type copyReader struct {
	handler *handler
	copies.Lane
}

// run reports whether it has taken care of a command. If not, that has not been started.
func (r *copyReader) run(op *conn.Call, parsed *command.Command, slot clustermap.Slot) bool {
	h := r.handler
	held := h.gateway.copies.Find(parsed)
	if parsed.Spec == command.ZPage && string(parsed.Args[4]) != copies.Auditor && (held == nil || !h.gateway.copies.turns.Admits(parsed, h.conn.Now())) {
		op.Refuse(copies.ErrBusy.Error()) // a backup has more time for a fill than the primary
		return true
	}
	if held == nil {
		return false
	}
	read, way := keeper.Read{Request: &op.Request, Reader: r, IsPull: parsed.Spec == command.ZChanges}, pipeline.Way(2*held.Number)
	if read.IsPull {
		var err error
		if read.Cursor, err = changes.ParseCursor(parsed.Args[2], parsed.Args[3]); err != nil {
			return false
		}
		way++ // another goroutine answers those
	}
	count := h.client.PartitionCount()
	if count == 0 || !r.IsOpen() || !op.TakeWay(slot.Partition(count), way) {
		h.gateway.copies.NoteBypassed()
		return false
	}
	if !read.IsPull && op.MustShed(slot, func(clustermap.Slot) bool { return false }) { // a full partition is no obstacle
		op.Shed()
		return true
	}
	if op.Admit(slot, slot.Partition(count)) != command.NotRefused {
		return true
	}
	r.Enter()
	op.Payload = parsed.AppendPayload(op.Payload)
	if op.Start(len(op.Payload), false); op.Pass(parsed.Spec.Is(command.Brief)) {
		held.Submit(read)
		return true
	}
	waiting := read
	op.Resume = func(refusal error) {
		if refusal != nil {
			r.Leave()
			h.relay(op).Receive(nil, refusal)
		} else {
			held.Submit(waiting)
		}
	}
	return true
}

// holds reports whether a call may be waiting for a copy. That answers or relays it within copies.Patience.
func (r *copyReader) holds(op *conn.Call) bool { return op.Way() != 0 && !r.IsDiverted() }

// Answered implements keeper.Reader.
func (r *copyReader) Answered() { r.Leave() }

// Link implements keeper.Reader.
func (r *copyReader) Link() *driver.Client { return r.handler.client }

// Relay implements keeper.Reader.
func (r *copyReader) Relay(request *call.Request) {
	h, op := r.handler, request.Owner.(*conn.Call)
	r.Divert()
	h.conn.Post(func() {
		op.Trace.Enter(stages.Nodes)
		relay := h.relay(op)
		done := driver.Callback(func(reply driver.Reply, err error) {
			r.Leave()
			relay.Receive(reply, err)
		})
		var decoded command.Call
		if err := decoded.Decode(op.Payload); err != nil {
			done(nil, err)
			return
		}
		h.forward(op, &decoded.Commands[0], done)
	})
}

// check passes once each copy that was asked for has been ready, or can't be. A later fill takes no gateway out of service, since all may need one together.
func (c *copier) check(keys []string) error {
	for _, status := range c.Status() {
		if slices.Contains(keys, status.Key) && !status.HasBeenReady && status.Obstacle == nil {
			return fmt.Errorf("the copy of %q is %v", status.Key, status.Phase)
		}
	}
	return nil
}

func (c *copier) info() session.Section {
	section := session.Section{Name: "Copies"}
	for _, count := range c.Counts() {
		section.Fields = append(section.Fields, session.Field{Name: strings.TrimSuffix(count.Name, "_total"), Value: count.Value})
	}
	for i, status := range c.Status() {
		state := status.Phase.String()
		if status.Phase == copies.Exact && !status.Ready {
			state = "stalled"
		} else if status.Phase == copies.Empty && status.Members > 0 && status.Obstacle == nil && !status.RingOnly {
			state = "queued" // for a source's turn
		}
		line := fmt.Sprintf("key=%q,state=%s,members=%d,bytes=%d,source=%s", status.Key, state, status.Members, status.Bytes, cmp.Or(status.Source, "primary"))
		if status.Obstacle != nil {
			line += fmt.Sprintf(",obstacle=%q", status.Obstacle)
		}
		section.Fields = append(section.Fields, session.Field{Name: "copy" + strconv.Itoa(i), Value: line})
	}
	return section
}
