package failover

import (
	"cmp"
	"errors"
	"fmt"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// ErrInitialised refuses a second Init.
var ErrInitialised = errors.New("the cluster has already been created")

func (e *edit) obey(order *Order, unixSeconds int64) error {
	if order.Init != nil {
		return e.initialise(order.Init, cmp.Or(order.Copies, clustermap.LeastCopies))
	}
	if order.Standby != nil {
		return e.obeyStandby(order.Standby, unixSeconds)
	}
	if order.Restore != nil || order.Users != nil || order.Hot != nil {
		if err := CheckServes(e.Map); err != nil {
			return err
		}
	}
	if order.Restore != nil {
		return e.stepRestore(order.Restore)
	}
	if order.Users != nil {
		return e.setUsers(*order.Users, order.UsersEra)
	}
	if order.Hot != nil {
		return e.orderEdges(order.Hot)
	}
	if order.Events != nil {
		return e.setEvents(order.Events)
	}
	if order.Home != nil {
		return e.setHome(order.Home)
	}
	if err := e.check(order); err != nil {
		return err
	}
	each(order.Retargets, e.endProbation)
	each(order.Retargets, e.retarget)
	each(order.Retargets, e.outlastRestore)
	each(order.Cancellations, e.undoMove)
	each(order.Memberships, e.changeMembership)
	if order.Rebalance != nil {
		e.rebalance(order.Rebalance)
	}
	if order.Copies != 0 {
		e.setCopies(order.Copies)
	}
	each(order.Introductions, e.introduce)
	e.confirmLowering(order.Lowering)
	each(order.Deposals, e.depose)
	each(order.Recoveries, func(r Recovery) { e.force(r, unixSeconds) })
	return nil
}

func (e *edit) check(order *Order) error {
	for _, r := range order.Retargets {
		if e.partition(r.Partition) == nil {
			return fmt.Errorf("there is no partition %d", r.Partition)
		}
		if err := e.checkTarget(r); err != nil {
			return fmt.Errorf("partition %d: %w", r.Partition, err)
		}
	}
	for _, r := range order.Recoveries {
		if err := e.checkRecovery(r); err != nil {
			return err
		}
	}
	for _, id := range order.Cancellations {
		if err := e.checkCancellation(id); err != nil {
			return err
		}
	}
	return cmp.Or(e.checkCopies(cmp.Or(order.Copies, e.Map.Copies())), CheckMembership(e.Map, order.Memberships, nil))
}

// initialise starts every partition Active: all logs are empty, so all replicas are in sync.
func (e *edit) initialise(init *Init, copies int) error {
	if len(e.Map.Partitions) > 0 {
		return ErrInitialised
	}
	if len(init.Targets) == 0 || len(init.Targets) > clustermap.SlotCount || init.IDRetention <= 0 {
		return fmt.Errorf("a cluster needs 1 to %d partitions, and a time to remember request IDs", clustermap.SlotCount)
	}
	if err := e.checkCopies(copies); err != nil {
		return err
	}
	for i, target := range init.Targets {
		if err := target.Check(e.Map); err != nil {
			return fmt.Errorf("partition %d: %w", i, err)
		}
	}
	e.setCopies(copies)
	m := e.changeMap()
	m.IDRetention = init.IDRetention
	for i, target := range init.Targets {
		p := &clustermap.Partition{ID: clustermap.PartitionID(i), Changed: m.Version, Epoch: 1, ExtraQuorum: uint8(m.Quorum() - 1)}
		for _, node := range target {
			p.InSync = append(p.InSync, m.Node(node).Member())
			p.Replicas = append(p.Replicas, clustermap.Replica{Node: node, Since: m.Version})
		}
		p.Leader = p.Primary()
		m.Partitions, e.Goals = append(m.Partitions, p), append(e.Goals, Goal{Target: target})
	}
	// A node may have joined since the partitions were placed, and they were dealt out evenly whatever the nodes' sizes.
	joined := len(placement.Load(init.Targets)) < len(m.Nodes) && len(init.Targets) >= len(m.Nodes)
	if joined || !placesNaively(m.Level) && placement.DifferInMemory(m.Nodes) {
		e.askForBalance()
	}
	return nil
}
