package driver

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	errNotInitialised = errors.New("the cluster has no partitions yet")
	errMalformedSlots = errors.New("the reply to CLUSTER SLOTS is malformed")
	errMissingSlots   = errors.New("CLUSTER SLOTS does not cover every slot")
)

// replicaSet holds the address of a primary, then those of its backups. An unused place is empty.
type replicaSet [clustermap.RouteLength]string

// A topology is one immutable version of a cluster's routes.
type topology interface {
	// cluster is zero if the routes do not say.
	cluster() clustermap.ClusterID
	partitionCount() int
	// partition never changes for a slot, so it can name a queue.
	partition(slot clustermap.Slot) int
	replicas(partition int) replicaSet
	addresses() []string
}

// askForRoutes sends the command whose reply readRoutes wants.
func (c *conn) askForRoutes(have topology, answer Callback) {
	if !c.client.options.RedisCluster {
		c.ask(resp.AppendCommand(nil, "TALLOW", "ROUTES", strconv.FormatUint(uint64(baseRoutes(have).Version), 10)), answer)
		return
	}
	// Only after READONLY does a node list the backups, to which the client turns when a primary fails. No request may run in that mode.
	c.ask(resp.AppendCommand(nil, "READONLY"), ignoreReply)
	c.ask(resp.AppendCommand(nil, "CLUSTER", "SLOTS"), answer)
	c.ask(resp.AppendCommand(nil, "READWRITE"), ignoreReply)
}

// readRoutes returns the topology that a reply from the node at source leads to.
func readRoutes(have topology, redisCluster bool, reply Reply, source string) (topology, error) {
	if redisCluster {
		return readSlotRanges(reply, source)
	}
	update, err := reply.Bytes()
	if err != nil {
		return nil, err
	}
	routes, err := baseRoutes(have).Apply(update)
	if err != nil {
		return nil, err
	}
	if len(routes.Partitions) == 0 {
		return nil, errNotInitialised
	}
	return tallowRoutes{routes}, nil
}

func baseRoutes(have topology) *clustermap.Routes {
	if routes, ok := have.(tallowRoutes); ok {
		return routes.Routes
	}
	return new(clustermap.Routes)
}

// tallowRoutes is the topology that TALLOW ROUTES gives.
type tallowRoutes struct{ *clustermap.Routes }

func (t tallowRoutes) cluster() clustermap.ClusterID { return t.Cluster }

func (t tallowRoutes) partitionCount() int { return len(t.Partitions) }

func (t tallowRoutes) partition(slot clustermap.Slot) int {
	return int(slot.Partition(len(t.Partitions)))
}

func (t tallowRoutes) replicas(partition int) (set replicaSet) {
	for i, node := range t.Partitions[partition] {
		if node != 0 {
			set[i] = t.Addrs[node-1]
		}
	}
	return set
}

func (t tallowRoutes) addresses() []string { return t.Addrs }

// slotRanges is the topology that CLUSTER SLOTS gives, in slot order. Each slot counts as a partition.
type slotRanges []slotRange

type slotRange struct {
	first, last int
	replicas    replicaSet
}

func readSlotRanges(reply Reply, source string) (topology, error) {
	value, err := resp.ParseValue(reply)
	if err != nil {
		return nil, err
	}
	sourceHost, _, _ := net.SplitHostPort(source)
	ranges := make(slotRanges, len(value.Elements))
	for i, entry := range value.Elements {
		if ranges[i], err = readSlotRange(entry.Elements, sourceHost); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(ranges, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	covered := 0
	for _, r := range ranges {
		if r.first != covered || r.last < r.first {
			return nil, errMissingSlots
		}
		covered = r.last + 1
	}
	if covered != clustermap.SlotCount {
		return nil, errMissingSlots
	}
	return ranges, nil
}

// readSlotRange reads [first, last, [host, port, ...]...]. An empty host means that of the node that answered.
func readSlotRange(fields []resp.Value, sourceHost string) (slotRange, error) {
	if len(fields) < 3 {
		return slotRange{}, errMalformedSlots
	}
	r, nodes := slotRange{first: int(fields[0].Int), last: int(fields[1].Int)}, fields[2:]
	for i, node := range nodes[:min(len(nodes), len(r.replicas))] {
		if len(node.Elements) < 2 {
			return slotRange{}, errMalformedSlots
		}
		host, port := node.Elements[0].Text(), node.Elements[1].Int
		r.replicas[i] = net.JoinHostPort(cmp.Or(host, sourceHost), strconv.FormatInt(port, 10))
	}
	return r, nil
}

func (slotRanges) cluster() clustermap.ClusterID { return 0 }

func (slotRanges) partitionCount() int { return clustermap.SlotCount }

func (slotRanges) partition(slot clustermap.Slot) int { return int(slot) }

func (s slotRanges) replicas(slot int) replicaSet {
	i, _ := slices.BinarySearchFunc(s, slot, func(r slotRange, slot int) int { return cmp.Compare(r.last, slot) })
	return s[i].replicas
}

func (s slotRanges) addresses() (addresses []string) {
	for _, r := range s {
		addresses = append(addresses, r.replicas[:]...)
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}
