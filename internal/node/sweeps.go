package node

import (
	"bytes"
	"context"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file takes the errands of the node's twophase.Sweeper to the primaries of their slots. errands.go is the other end.

const (
	// mostErrands wait for one node. Others are dropped, and come again.
	mostErrands = 4096
	// errandSilence ends a link on which an exchange takes so long, and errandIdle one that is not needed.
	errandSilence, errandIdle = time.Second, 10 * time.Second
)

// sweeps belongs to the core.
type sweeps struct {
	twophase.Sweeper
	last     time.Duration
	couriers map[clustermap.Member]chan twophase.Errand
	// freed counts the locks whose pivots have answered a sweep.
	freed int64
}

// sweepBlocks runs at each tick.
func (n *Node) sweepBlocks() {
	s, now, m := &n.sweeps, time.Since(n.started), n.Map()
	if now-s.last < twophase.SweepInterval || len(m.Partitions) == 0 {
		return
	}
	var errands []twophase.Errand
	s.HoldsUp = func(lock *twophase.Lock) bool { return n.host.HoldsUp(lock.Slot.Partition(len(m.Partitions)), lock) }
	for id, records := range n.engine.AllBlocks() {
		errands = s.Visit(errands, records, func() bool { return m.Partitions[id].Leader == n.self }, now)
	}
	s.last = now
	s.EndRound()
	n.sendErrands(s.Insistent(errands))
}

func (n *Node) sendErrands(errands []twophase.Errand) {
	s, m := &n.sweeps, n.Map()
	if s.couriers == nil {
		s.couriers = map[clustermap.Member]chan twophase.Errand{}
	}
	for _, errand := range errands {
		primary := m.Partitions[errand.Slot.Partition(len(m.Partitions))].Leader
		if primary.Node == 0 || n.life.Err() != nil {
			continue
		}
		if s.couriers[primary] == nil {
			queue := make(chan twophase.Errand, mostErrands)
			s.couriers[primary] = queue
			n.tasks.Go(func() {
				err := n.carryErrands(primary, queue)
				n.logger.Debug("a link for sweeps has ended", "peer", primary, "error", err)
				n.Post(func() { delete(s.couriers, primary) })
			})
		}
		select {
		case s.couriers[primary] <- errand:
		default:
		}
	}
}

// carryErrands serves one primary, until its link fails or is idle.
func (n *Node) carryErrands(primary clustermap.Member, queue <-chan twophase.Errand) error {
	exchange := n.newErrandDesk().exchange
	if primary != n.self {
		conn, err := n.dialForSweeps(primary)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(n.life, func() { _ = conn.Close() })()
		exchange = func(steps []byte) ([]byte, error) { return exchangeOn(conn, steps) }
	}
	for sent := map[string][]twophase.Errand{}; ; {
		steps := n.gatherErrands(queue, sent)
		if steps == nil {
			return nil
		}
		outcomes, err := exchange(steps)
		if err != nil {
			return err
		}
		n.hearErrands(outcomes, sent)
	}
}

// gatherErrands waits for some, and notes them by their payloads.
func (n *Node) gatherErrands(queue <-chan twophase.Errand, sent map[string][]twophase.Errand) (steps []byte) {
	for count := 0; count == 0 || len(queue) > 0 && count < mostErrands; count++ {
		select {
		case errand := <-queue:
			payload := string(errand.AppendPayload(nil, nil))
			if steps = wire.AppendBytes(steps, payload); !slices.ContainsFunc(sent[payload], errand.IsFor) {
				sent[payload] = append(sent[payload], errand)
			}
		case <-time.After(errandIdle):
			return nil
		case <-n.life.Done():
			return nil
		}
	}
	return steps
}

func (n *Node) hearErrands(outcomes []byte, sent map[string][]twophase.Errand) {
	for in := wire.NewReader(bytes.Clone(outcomes)); in.Len() > 0; {
		payload, answer := string(in.Bytes()), twophase.Answer{Outcome: twophase.Outcome(in.Uint())}
		if answer.Outcome == twophase.Ordered {
			answer.Order = twophase.ReadOrder(&in)
		}
		errands := sent[payload]
		if delete(sent, payload); answer.Outcome == 0 {
			continue
		}
		for _, errand := range errands {
			n.Post(func() {
				n.sweeps.freed += oneIf(errand.Kind == twophase.GiveUp)
				n.sendErrands(errand.Next(&answer))
			})
		}
	}
}

func (n *Node) blockFigures() []figure {
	var locks, commits int
	var oldest int64
	stats, m := n.engine.Stats().Blocks, n.Map()
	for id, records := range n.engine.AllBlocks() {
		if int(id) < len(m.Partitions) && m.Partitions[id].Leader == n.self {
			locks, commits = locks+len(records.Locks()), commits+len(records.Commits())
			for _, lock := range records.Locks() {
				if !n.host.IsStale(id, lock) {
					oldest = max(oldest, n.host.Now()-lock.Time())
				}
			}
		}
	}
	return []figure{
		{"block_locks", int64(locks), "Shares of blocks across slots, and provisional pops, that hold locks in the partitions led here."},
		{"block_oldest_lock_milliseconds", oldest, "Age of the oldest of those locks."},
		{"block_commit_records", int64(commits), "Blocks decided here whose other slots are not yet known to have finished."},
		{"block_shares_prepared_total", int64(stats.Prepared), "Votes for a block across slots."},
		{"blocks_committed_total", int64(stats.Committed), "Answers that such a block has committed."},
		{"blocks_aborted_total", int64(stats.Aborted), "Answers that an attempt at one has not."},
		{"takes_swept_total", int64(n.host.Stats().PopsSwept), "Pops that were made final here with no word from their gateway or node, whose clients may lack the replies."},
		{"block_locks_swept_total", n.sweeps.freed, "Locks that this node has settled, since their gateway or client was too slow or had died."},
	}
}
