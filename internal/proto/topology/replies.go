package topology

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Routes returns the reply to TALLOW ROUTES for a client that has the given version.
func (v *View) Routes(have clustermap.Version) []byte {
	return v.encoded(encodingKey{"routes", resp.RESP2, have}, func() []byte {
		return resp.AppendBulk(nil, v.layout.AppendRoutes(nil, have, v.self))
	})
}

// Slots returns the reply to CLUSTER SLOTS.
func (v *View) Slots(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "slots", protocol: protocol}, func() []byte {
		reply := resp.AppendArray(nil, len(v.ranges))
		for _, r := range v.ranges {
			nodes := r.nodes()
			reply = r.appendBounds(resp.AppendArray(reply, 2+len(nodes)))
			for _, id := range nodes {
				s := &v.shards[id-1]
				host := s.backupHost
				if id == r.owner {
					host = s.host
				}
				reply = resp.AppendBulk(resp.AppendArray(reply, 3), host)
				reply = resp.AppendBulk(resp.AppendInt(reply, s.port), s.name)
			}
		}
		return reply
	})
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
			reply = resp.AppendArray(resp.AppendBulk(reply, "nodes"), len(g.nodes))
			reply = v.shards[g.nodes[0]-1].appendAs(reply, "master")
			for _, id := range g.nodes[1:] {
				reply = v.shards[id-1].appendAs(reply, "replica")
			}
		}
		return reply
	})
}

func (s *shard) appendAs(reply []byte, role string) []byte {
	reply = resp.AppendInt(resp.AppendBulks(resp.AppendMap(reply, 7), "id", s.name, "port"), s.port)
	reply = resp.AppendBulks(reply, "ip", s.host, "endpoint", s.host, "role", role)
	reply = resp.AppendInt(resp.AppendBulk(reply, "replication-offset"), 0)
	return resp.AppendBulks(reply, "health", "online")
}

// Nodes returns the reply to CLUSTER NODES.
func (v *View) Nodes(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "nodes", protocol: protocol}, func() []byte {
		var text []byte
		for _, s := range v.members() {
			flags, link := "master", "connected"
			if s.ID == v.self {
				flags = "myself,master"
			} else if s.Down {
				flags, link = "master,fail", "disconnected"
			}
			text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 %d %s", s.name, s.host, s.port, flags, s.ID, link)
			for _, r := range s.ranges {
				text = fmt.Appendf(text, " %d-%d", r.first, r.last)
			}
			text = append(text, '\n')
		}
		return resp.AppendVerbatim(nil, text)
	})
}

// Info returns the reply to CLUSTER INFO. The state stays "ok" through a
// failover, because nodes hold requests then, and ioredis disconnects otherwise.
func (v *View) Info(protocol resp.Protocol) []byte {
	return v.encoded(encodingKey{reply: "info", protocol: protocol}, func() []byte {
		state, slots, owners := "fail", 0, 0
		if len(v.ranges) > 0 {
			state, slots = "ok", clustermap.SlotCount
		}
		for _, s := range v.shards {
			owners += min(len(s.ranges), 1)
		}
		return resp.AppendVerbatim(nil, fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\n"+
			"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n"+
			"cluster_current_epoch:%d\r\ncluster_my_epoch:%d\r\n",
			state, slots, slots, len(v.members()), owners, v.layout.Version, v.self))
	})
}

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
