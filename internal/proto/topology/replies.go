package topology

import (
	"fmt"
	"hash/crc32"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Routes returns the reply to TALLOW ROUTES for a client that has the given version.
func (v *View) Routes(have clustermap.Version) []byte {
	return v.encoded(encodingKey{reply: "routes", protocol: resp.RESP2, have: have}, func() []byte {
		return resp.AppendBulk(nil, v.layout.AppendRoutes(nil, have, v.self))
	})
}

// Slots returns the reply to CLUSTER SLOTS.
func (v *View) Slots(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "slots", protocol: protocol}, func() []byte {
		reply := resp.AppendArray(nil, len(v.ranges))
		for _, r := range v.ranges {
			replicas := r.replicas.ids()
			reply = v.endpoint(r.owner, Primary).appendBriefly(r.appendBounds(resp.AppendArray(reply, 3+len(replicas))))
			for _, id := range replicas {
				reply = v.endpoint(id, Replica).appendBriefly(reply)
			}
		}
		return reply
	})
}

func (e endpoint) appendBriefly(reply []byte) []byte {
	return resp.AppendBulk(resp.AppendInt(resp.AppendBulk(resp.AppendArray(reply, 3), e.host), e.port), e.name)
}

func (r slotRange) appendBounds(reply []byte) []byte {
	return resp.AppendInt(resp.AppendInt(reply, int64(r.first)), int64(r.last))
}

// Shards returns the reply to CLUSTER SHARDS.
func (v *View) Shards(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "shards", protocol: protocol}, func() []byte {
		groups := v.groups()
		reply := resp.AppendArray(nil, len(groups))
		for _, g := range groups {
			reply = resp.AppendArray(resp.AppendBulk(resp.AppendMap(reply, 2), "slots"), 2*len(g.ranges))
			for _, r := range g.ranges {
				reply = r.appendBounds(reply)
			}
			replicas := g.replicas.ids()
			reply = resp.AppendArray(resp.AppendBulk(reply, "nodes"), 1+len(replicas))
			reply = v.endpoint(g.owner, Primary).appendAs(reply, "master")
			for _, id := range replicas {
				reply = v.endpoint(id, Replica).appendAs(reply, "replica")
			}
		}
		return reply
	})
}

func (e endpoint) appendAs(reply []byte, role string) []byte {
	reply = resp.AppendInt(resp.AppendBulks(resp.AppendMap(reply, 7), "id", e.name, "port"), e.port)
	reply = resp.AppendBulks(reply, "ip", e.host, "endpoint", e.host, "role", role)
	reply = resp.AppendInt(resp.AppendBulk(reply, "replication-offset"), 0)
	return resp.AppendBulks(reply, "health", "online")
}

// Nodes returns the reply to CLUSTER NODES at the port of a role. It has one line for each address, so it lists no backups.
func (v *View) Nodes(protocol resp.Protocol, asked Role) []byte {
	return v.encoded(encodingKey{reply: "nodes", protocol: protocol, role: asked}, func() []byte {
		var text []byte
		for _, s := range v.members() {
			text = v.appendLine(text, &s, Primary, asked)
			for _, r := range s.ranges {
				text = fmt.Appendf(text, " %d-%d", r.first, r.last)
			}
			if text = append(text, '\n'); s.readPort != 0 {
				text = append(v.appendLine(text, &s, Replica, asked), '\n')
			}
		}
		return resp.AppendVerbatim(nil, text)
	})
}

// appendLine appends a line of CLUSTER NODES, up to its slots.
func (v *View) appendLine(text []byte, s *shard, role, asked Role) []byte {
	flags, primary, link := "master", "-", "connected"
	if role == Replica {
		flags, primary = "slave", v.name(s.ID, Primary)
	}
	if s.ID == v.self && role == asked {
		flags = "myself," + flags
	} else if s.Down && s.ID != v.self {
		flags, link = flags+",fail", "disconnected"
	}
	e := v.endpoint(s.ID, role)
	return fmt.Appendf(text, "%s %s:%d@0 %s %s 0 0 %d %s", e.name, e.host, e.port, flags, primary, s.ID, link)
}

// Info returns the reply to CLUSTER INFO. The state stays "ok" through a
// failover, because nodes hold requests then, and ioredis disconnects otherwise.
func (v *View) Info(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "info", protocol: protocol}, func() []byte {
		state, slots, owners, known := "fail", 0, 0, 0
		if len(v.ranges) > 0 {
			state, slots = "ok", clustermap.SlotCount
		}
		if !v.layout.Standby.Role.ServesClients() {
			state = "fail"
		}
		for _, s := range v.members() {
			owners, known = owners+min(len(s.ranges), 1), known+1+int(min(s.readPort, 1))
		}
		return resp.AppendVerbatim(nil, fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\n"+
			"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n"+
			"cluster_current_epoch:%d\r\ncluster_my_epoch:%d\r\n",
			state, slots, slots, known, owners, v.layout.Version, v.ownEpoch()))
	})
}

// ownEpoch changes with the node's partitions. GLIDE compares it before and after its scan of a node, to learn which slots that has covered.
func (v *View) ownEpoch() uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, v.OwnPartitions())) >> 1 }

// members has a node that is down too, since a client that goes by CLUSTER NODES never dials one that has left the list.
// A node always lists itself, since Redis Cluster's tools look for the flag "myself".
func (v *View) members() []shard {
	return slices.DeleteFunc(slices.Clone(v.shards), func(s shard) bool {
		return s.hidden || s.Removed && len(s.ranges) == 0 && s.ID != v.self
	})
}

// listed leaves out dead and stopping nodes without slots, which clients would only try to reach.
func (v *View) listed() []shard {
	return slices.DeleteFunc(v.members(), func(s shard) bool { return (s.Down || s.Stopping) && len(s.ranges) == 0 && s.ID != v.self })
}
