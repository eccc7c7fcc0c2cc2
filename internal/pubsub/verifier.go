package pubsub

import (
	"context"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file is the hubs' side of verifying a set, and verify.go is the relays'.
//
// Most of an in-sync set can be cut off, and be replaced without knowing it. So a majority's word does not show that
// its set is still the partition's. The primary can show it, in the way that it confirms a read: it alone asks for
// another set within its epoch, and no later epoch can begin unless it or one of any quorum of its backups has heard of that.

const errUnverified command.Error = "TRYAGAIN the primary of the channel's slot has not confirmed its in-sync set"

// mostVerifications bounds those that one link has under way.
const mostVerifications = 1024

// NoteProposal must be told of each set that the node asks the controllers for, before the request leaves. It does not block.
func (h *Hub) NoteProposal(change control.SetChange) { h.proposals.Store(change.Partition, change) }

// proposal returns the set that the controllers may have recorded in place of p's, at this node's request, or nil.
func (h *Hub) proposal(p *clustermap.Partition) []clustermap.Member {
	if stored, exists := h.proposals.Load(p.ID); exists && stored.(control.SetChange).Basis == p.Changed {
		return stored.(control.SetChange).InSync
	}
	return nil
}

// witnesses returns the members of p's set, other than this node, that are also in the set which it has proposed.
func (h *Hub) witnesses(p *clustermap.Partition) []clustermap.Member {
	proposed := h.proposal(p)
	return slices.DeleteFunc(slices.Clone(p.InSync), func(member clustermap.Member) bool {
		return member.Node == h.self || proposed != nil && !hasNode(proposed, member.Node)
	})
}

// isAbandoningSet reports whether the node has proposed a set that could elect a primary, or form a majority, without any
// member of p's present one. It then takes no messages, since a relay asks for no verification if the whole set has taken one.
func (h *Hub) isAbandoningSet(p *clustermap.Partition) bool {
	proposed := h.proposal(p)
	if proposed == nil {
		return false
	}
	kept := 1 + len(h.witnesses(p))
	return kept <= p.Quorum() || 2*kept < len(proposed)
}

// verifyAside answers a request that needs the answers of other hubs. Later requests do not wait for it.
func (l *Link) verifyAside(tag []byte, request, argument string) error {
	h := l.hub
	if h.currentMap().Level < clustermap.Level6 { // some hub may not know the questions
		return errBadRequest
	}
	if l.verifications.Load() >= mostVerifications {
		return errUnverified
	}
	l.verifications.Add(1)
	go func() {
		defer l.verifications.Add(-1)
		sets, err := h.verify(h.own.life, request, argument)
		if err != nil {
			err = errUnverified
		}
		l.reply(tag, resp.AppendCommand(tag, sets...), err)
	}()
	return nil
}

func (h *Hub) verify(ctx context.Context, request, argument string) (sets []string, err error) {
	m := h.currentMap()
	if request == askVerifyAll {
		return nil, h.verifyAll(ctx, m, parseSet(argument))
	}
	slot, err := parseSlot(argument)
	if err != nil {
		return nil, err
	}
	if request == askPrimary {
		return h.verifyAsPrimary(ctx, m, slot)
	}
	return h.verifyAtPrimary(ctx, m, slot)
}

func parseSlot(text string) (clustermap.Slot, error) {
	number, err := strconv.ParseUint(text, 10, 16)
	if err != nil || number >= clustermap.SlotCount {
		return 0, errBadRequest
	}
	return clustermap.Slot(number), nil
}

func slotRequest(name string, slot clustermap.Slot, more ...[]byte) []byte {
	return request(name, Topic{}, strconv.AppendUint(nil, uint64(slot), 10), more...)
}

// verifyAtPrimary passes the question on, so that a relay need not reach the primary itself. It fails if this hub names another set.
func (h *Hub) verifyAtPrimary(ctx context.Context, m *clustermap.Map, slot clustermap.Slot) (sets []string, err error) {
	p := partitionOf(m, slot)
	if p.Primary().Node == h.self {
		return h.verifyAsPrimary(ctx, m, slot)
	}
	ctx, cancel := h.whileUnchanged(ctx, slot, p)
	defer cancel()
	take := func(answer resp.Value) { sets = texts(answer.Elements) }
	err = h.own.askToVerify(ctx, question{addressesOf(m, p.InSync[:1]), 1, slotRequest(askPrimary, slot), take})
	if err == nil && (len(sets) == 0 || sets[0] != setIn(m, p).String()) {
		err = errUnverified
	}
	return sets, err
}

// verifyAsPrimary returns the slot's set, and then any that has been proposed. One of them was in force when it was called.
func (h *Hub) verifyAsPrimary(ctx context.Context, m *clustermap.Map, slot clustermap.Slot) ([]string, error) {
	p := partitionOf(m, slot)
	sets, witnesses := []string{setIn(m, p).String()}, addressesOf(m, h.witnesses(p))
	if proposed := h.proposal(p); proposed != nil {
		sets = append(sets, addressesOf(m, proposed).String())
	}
	isCurrent := partitionOf(h.currentMap(), slot).Changed == p.Changed // or the proposal for p may have been overwritten
	if p.Phase != clustermap.Active || p.Leader.Node != h.self || !isCurrent {
		return nil, errUnverified
	}
	ctx, cancel := h.whileUnchanged(ctx, slot, p)
	defer cancel()
	wire := slotRequest(askEpoch, slot, strconv.AppendUint(nil, uint64(p.Epoch), 10))
	return sets, h.own.aside.ask(ctx, question{witnesses, p.Quorum(), wire, func(resp.Value) {}})
}

// whileUnchanged ends the wait for a silent node at its failover. A fixed timeout would also
// fail every verification on nodes that are merely slow.
func (h *Hub) whileUnchanged(ctx context.Context, slot clustermap.Slot, p *clustermap.Partition) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for partitionOf(h.currentMap(), slot).Changed == p.Changed {
			select {
			case <-ctx.Done():
				return
			case <-time.After(retryPause):
			}
		}
	}()
	return ctx, cancel
}

// checkEpoch is a backup's part: it fails if the node knows of a later epoch than the one given.
func (h *Hub) checkEpoch(slotText, epochText string) error {
	slot, badSlot := parseSlot(slotText)
	epoch, badEpoch := strconv.ParseUint(epochText, 10, 64)
	switch {
	case badSlot != nil || badEpoch != nil:
		return errBadRequest
	case partitionOf(h.currentMap(), slot).Epoch > clustermap.Epoch(epoch):
		return errUnverified
	}
	return nil
}

// verifyAll is for patterns, which depend on every partition that has the set. One partition stands for all that share its primary.
func (h *Hub) verifyAll(ctx context.Context, m *clustermap.Map, members set) error {
	isVerified := map[clustermap.NodeID]bool{}
	for _, p := range m.Partitions {
		if isVerified[p.Primary().Node] || !isInSet(p, h.self) || !slices.Equal(setIn(m, p), members) {
			continue
		}
		slot, _ := p.ID.Slots(len(m.Partitions))
		if _, err := h.verifyAtPrimary(ctx, m, slot); err != nil {
			return err
		}
		isVerified[p.Primary().Node] = true
	}
	return nil
}
