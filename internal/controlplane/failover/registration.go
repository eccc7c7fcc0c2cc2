package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// register gives a start its incarnation (R1, R2), and ends every epoch that the last one led.
func (e *edit) register(r control.Registration) (clustermap.Member, error) {
	if err := e.vet(r); err != nil {
		return clustermap.Member{}, err
	}
	known := e.Map.NodeNamed(r.Name)
	if known == nil || known.Name != r.Name && takesNamesAsGiven(r.Level) {
		m := e.changeMap()
		known = &clustermap.Node{ID: clustermap.NodeID(len(m.Nodes) + 1), Name: r.Name}
		m.Nodes, e.Disks = append(m.Nodes, known), append(e.Disks, DiskRecord{})
		e.noteNewcomer(known.ID)
	}
	disk := &e.Disks[known.ID-1]
	switch age := slices.Index(disk.Boots, r.Boot); {
	case age == 0:
		return known.Member(), nil
	case age > 0:
		return clustermap.Member{}, fmt.Errorf("a later process has taken the name %q", r.Name)
	}
	e.LastIncarnation++
	node := e.changeNode(known.ID)
	e.discount(node.ID, r)
	e.Recall(r.Recoveries)
	e.noteStart(node, r)
	e.markPresent(node.ID)
	node.Incarnation, node.Down, node.Stopping, node.Admitted = e.LastIncarnation, false, false, 0
	node.LostDisk, node.Forgot = e.lostFolder(node.ID)
	formerMachine := node.Machine
	node.Machine, node.Zone, node.Memory, node.Level = e.machineOf(r), r.Zone, r.Memory, r.Level
	node.ClientAddr, node.ReadPort, node.PeerAddr, node.Build = r.ClientAddr, r.ReadPort, r.PeerAddr, r.Build
	node.Cores, node.Access, node.Bar = r.Cores, r.Access, clustermap.NoBar
	for _, p := range e.Map.Partitions {
		if p.Leader.Node == node.ID {
			e.depose(Deposal{Partition: p.ID, Epoch: p.Epoch, Reason: control.Restarted})
		}
	}
	e.discardOldFolder(node.ID, r)
	e.noteParting(node.ID, formerMachine)
	e.wake(node.ID)
	e.welcomeBack(node.ID)
	return node.Member(), nil
}

func (s *State) vet(r control.Registration) error {
	switch {
	case r.Name == "":
		return errors.New("a node needs a name")
	case r.Cluster != 0 && r.Cluster != s.Map.Cluster:
		return fmt.Errorf("the data folder of %q belongs to cluster %016x, and these controllers run another cluster, %016x; "+
			"check --controllers and --dir", r.Name, uint64(r.Cluster), uint64(s.Map.Cluster))
	case r.Level < s.Map.Level:
		return fmt.Errorf("the cluster is at feature level %d, and the build of %q supports only %d; run a newer Tallow there",
			s.Map.Level, r.Name, r.Level)
	case !takesNamesAsGiven(r.Level) && s.otherSpelling(r.Name) != "":
		return fmt.Errorf("the cluster has a node named %q; spell --name that way, or choose one that differs from it in more than case", s.otherSpelling(r.Name))
	case s.wasRemoved(r):
		return fmt.Errorf("%q %w; give it an empty --dir if it is to join again", r.Name, ErrRemoved)
	case !s.Map.History().Contains(r.Stamp()):
		return lostHistory(r.Stamp().Version)
	}
	return nil
}

// ErrRemoved refuses a node that an operator has removed.
var ErrRemoved = errors.New("was removed from the cluster")

// wasRemoved keeps a supervisor that starts a removed node again from undoing the removal.
func (s *State) wasRemoved(r control.Registration) bool {
	return slices.ContainsFunc(s.Map.Nodes, func(n *clustermap.Node) bool {
		// A rebuild forgets which folder it had, and then any that has been in the cluster counts, until the name is taken anew.
		// One with a map that the controllers lack may have taken it there.
		disk := s.Disks[n.ID-1].ID
		return n.Removed && clustermap.PlainName(n.Name) == clustermap.PlainName(r.Name) &&
			(disk == r.Disk || disk == anyDisk && r.Seen != 0 && s.Map.NodeNamed(r.Name) == nil && s.Map.History().Contains(r.Stamp()))
	})
}

func (e *edit) markLiveness(l Liveness) {
	if e.Map.Current(l.Member) && e.Map.Node(l.Member.Node).Down != l.Down {
		if e.changeNode(l.Member.Node).Down = l.Down; !l.Down {
			e.wake(l.Member.Node)
			e.welcomeBack(l.Member.Node)
		}
	}
}

func (e *edit) markStopping(member clustermap.Member) {
	if e.Map.Current(member) {
		e.changeNode(member.Node).Stopping = true
	}
}
