package clustermap

import (
	"fmt"
	"slices"
	"unique"

	"lanternfall.example/tallow/internal/base/wire"
)

// routesFormat versions the reply to TALLOW ROUTES. All fields are varints, or
// strings behind their length:
//
//	format | cluster | from version | to version | partition count
//	node count | (node ID, client address)...
//	(first partition, run length, primary, backup, backup)... to the end
//
// Neighbouring partitions with the same route share a run.
const routesFormat = 1

// RouteLength is one more than the machines that any cluster can lose, so some node of a route is left to ask.
const RouteLength = 3

// Route lists a partition's primary, then the backups to ask when it is quiet.
// An unused place holds zero.
type Route [RouteLength]NodeID

// Routes is the part of a map that a client needs.
type Routes struct {
	Cluster    ClusterID
	Version    Version
	Addrs      []string // the client address of node n is at index n-1
	Partitions []Route
}

// Route returns where clients should send p's requests.
func (p *Partition) Route() (route Route) {
	for i, member := range p.InSync[:min(len(p.InSync), RouteLength)] {
		route[i] = member.Node
	}
	for _, replica := range p.Replicas {
		if free := slices.Index(route[:], 0); free >= 0 && !slices.Contains(route[:], replica.Node) {
			route[free] = replica.Node
		}
	}
	return route
}

// AppendRoutes encodes the routes that have changed after version have, as the node self shows them.
// It gives its own address for a node that it hides, so each that may have been hidden since is sent again.
func (m *Map) AppendRoutes(dst []byte, have Version, self NodeID) []byte {
	d := m.Since(have)
	if d.RollCall != nil {
		d.Nodes = slices.DeleteFunc(slices.Clone(m.Nodes), func(n *Node) bool { return n.Changed <= have && m.Hides(self, n.ID) })
	}
	dst = wire.AppendUint(dst, routesFormat, uint64(m.Cluster), uint64(have), uint64(m.Version),
		uint64(len(m.Partitions)), uint64(len(d.Nodes)))
	for _, n := range d.Nodes {
		address := n.ClientAddr
		if m.Hides(self, n.ID) {
			address = m.Node(self).ClientAddr
		}
		dst = wire.AppendBytes(wire.AppendUint(dst, uint64(n.ID)), address)
	}
	for rest := d.Partitions; len(rest) > 0; {
		first, route, run := rest[0].ID, rest[0].Route(), 1
		for run < len(rest) && rest[run].ID == first+PartitionID(run) && rest[run].Route() == route {
			run++
		}
		dst = wire.AppendUint(dst, uint64(first), uint64(run), uint64(route[0]), uint64(route[1]), uint64(route[2]))
		rest = rest[run:]
	}
	return dst
}

// AppendRoutesCluster encodes no more of an update than RoutesCluster reads.
func AppendRoutesCluster(dst []byte, cluster ClusterID) []byte {
	return wire.AppendUint(dst, routesFormat, uint64(cluster))
}

// RoutesCluster returns the cluster that an encoded update is about.
func RoutesCluster(update []byte) (ClusterID, error) {
	in := wire.NewReader(update)
	_, cluster := in.Uint(), in.Uint()
	return ClusterID(cluster), in.Err()
}

// Apply returns the routes that an encoded update leads to, and leaves r as it
// is. It returns r itself if the update is not newer.
func (r *Routes) Apply(update []byte) (*Routes, error) {
	in := wire.NewReader(update)
	if format := in.Uint(); format != routesFormat {
		return nil, fmt.Errorf("routes have format %d, and this client reads %d", format, routesFormat)
	}
	cluster, from, to, count := ClusterID(in.Uint()), Version(in.Uint()), Version(in.Uint()), in.Uint()
	switch {
	case in.Err() != nil || count > SlotCount:
		return nil, wire.ErrMalformed
	case r.Cluster != 0 && cluster != r.Cluster:
		return nil, ErrForeignCluster
	case to <= r.Version:
		return r, nil
	case from > r.Version:
		return nil, ErrMapGap
	}
	next := &Routes{Cluster: cluster, Version: to, Addrs: slices.Clone(r.Addrs), Partitions: make([]Route, count)}
	copy(next.Partitions, r.Partitions)
	for range in.Count() {
		next.readAddr(&in)
	}
	for in.Len() > 0 {
		next.readRun(&in)
	}
	if err := in.Err(); err != nil {
		return nil, err
	}
	return next, nil
}

func (r *Routes) readAddr(in *wire.Reader) {
	// Interned, since a process may hold thousands of clients.
	id, addr := in.Uint(), unique.Make(string(in.Bytes())).Value()
	switch known := uint64(len(r.Addrs)); {
	case id == 0 || id > known+1:
		in.Fail()
	case id > known:
		r.Addrs = append(r.Addrs, addr)
	default:
		r.Addrs[id-1] = addr
	}
}

func (r *Routes) readRun(in *wire.Reader) {
	first, run, count := in.Uint(), in.Uint(), uint64(len(r.Partitions))
	var route Route
	for i := range route {
		route[i] = NodeID(in.Uint())
	}
	if first > count || run > count-first || int(slices.Max(route[:])) > len(r.Addrs) {
		in.Fail()
		return
	}
	for p := range run {
		r.Partitions[first+p] = route
	}
}
