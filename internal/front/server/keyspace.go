package server

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// maxGatheredBytes bounds the partitions' replies to one command. Only lists of keys get that long.
const maxGatheredBytes = 32 << 20

// ScanLanes is how many partitions at other nodes one scan asks at once. Their IDs then differ modulo this.
const ScanLanes = 16

const (
	errPartitionMoved command.Error = "TRYAGAIN a partition has just moved to another node"
	errTooManyKeys    command.Error = command.ErrTooManyKeys + "; use SCAN, with a modest COUNT"
)

// runOnOwnPartitions runs a keyless command on the partitions that CLUSTER SLOTS
// assigns to this node, since cluster clients send it to every node.
func (h *handler) runOnOwnPartitions(op *conn.Call, parsed *command.Command) {
	if !op.Span(parsed.Writes()) {
		return
	}
	if h.server.partitionCount() == 0 {
		op.Refuse(errNoMap)
		return
	}
	if refusal := h.server.currentMap().Standby.Role.Refusal(); clustermap.IsForAnotherCluster(refusal) {
		op.Refuse(refusal)
		return
	}
	request, view := keyspace.NewRequest(parsed), h.server.currentView()
	if h.conn.Session().ReadOnly() && h.role() == topology.Replica && parsed.Spec.Merge != command.MergeRandom {
		h.walkAsReplica(op, parsed, view)
		return
	}
	if request.BeginsWalk() && h.mayLackOwner(view) {
		op.Refuse(errStaleWalk.Error())
		return
	}
	h.server.updateTenure()
	part := h.server.tenure.portionAt(time.Now())
	var remote []clustermap.PartitionID
	if parsed.Spec.Merge == command.MergePages {
		remote = part.lost
	} else if request.BeginsWalk() && !part.settled {
		op.Refuse(errUnsettled.Error())
		return
	}
	slot, isTagged := request.TaggedSlot()
	id := slot.Partition(h.server.partitionCount())
	// The client may ask no other node, or every node. A scan may repeat keys, but KEYS must not.
	switch at, isListed := slices.BinarySearch(remote, id); {
	case !isTagged || isListed || slices.Contains(part.own, id) || !h.server.tenure.standsFor(id, time.Now()):
	case parsed.Spec.Merge == command.MergeKeys:
		layout := h.server.currentMap()
		op.Refuse(h.server.movedError(slot, topology.Owner(layout, layout.Partitions[id])))
		return
	default:
		remote = slices.Insert(remote, at, id)
	}
	own := share{h.withRemote(part.own, remote), part.tag}
	op.Go(parsed.Writes(), func(ctx context.Context) ([]byte, error) { return request.Run(ctx, own) })
}

// walkAsReplica is for a client that takes the node for a replica. Some libraries send a replica the SCAN or KEYS that is
// meant for its primary, and the node can't tell which primary that is. So it answers for all, and refuses to count or flush.
func (h *handler) walkAsReplica(op *conn.Call, parsed *command.Command, view *topology.View) {
	if merge := parsed.Spec.Merge; merge != command.MergePages && merge != command.MergeKeys {
		op.Refuse(errWalkAtReplica.Error())
		return
	}
	own := view.OwnPartitions()
	var others []clustermap.PartitionID
	for id := range clustermap.PartitionID(h.server.partitionCount()) {
		if _, isOwn := slices.BinarySearch(own, id); !isOwn {
			others = append(others, id)
		}
	}
	request, all := keyspace.NewRequest(parsed), h.withRemote(own, others)
	op.Go(false, func(ctx context.Context) ([]byte, error) { return request.Run(ctx, all) })
}

// withRemote returns some of the node's own partitions and some of others, which can only be scanned. Both lists are in order.
func (h *handler) withRemote(own, remote []clustermap.PartitionID) keyspace.Partitions {
	if len(remote) == 0 {
		return keyspace.Partitions{IDs: own, Ask: h.askPartitions}
	}
	isRemote := func(id clustermap.PartitionID) bool {
		_, found := slices.BinarySearch(remote, id)
		return found
	}
	ask := func(ctx context.Context, ids []clustermap.PartitionID, args ...string) ([]resp.Value, error) {
		pages, err := h.askPartitions(ctx, slices.DeleteFunc(slices.Clone(ids), isRemote), args...)
		for i := 0; i < len(ids) && err == nil; i++ {
			if isRemote(ids[i]) {
				pages = slices.Insert(pages, i, resp.Value{})
			}
		}
		var bytes atomic.Int64
		var lanes errgroup.Group
		for lane := clustermap.PartitionID(0); lane < ScanLanes && err == nil; lane++ {
			lanes.Go(func() (err error) {
				for i, id := range ids {
					if id%ScanLanes == lane && isRemote(id) && err == nil {
						pages[i], err = h.server.scanElsewhere(ctx, id, args, &bytes)
					}
				}
				return err
			})
		}
		err = cmp.Or(err, lanes.Wait())
		return pages, err
	}
	all := slices.Concat(own, remote)
	slices.Sort(all)
	return keyspace.Partitions{IDs: all, Ask: ask}
}

// scanElsewhere returns one page of another node's partition, and adds its size to that of the others.
func (s *Server) scanElsewhere(ctx context.Context, id clustermap.PartitionID, args []string, bytes *atomic.Int64) (page resp.Value, err error) {
	parsed, err := parseWords(args)
	if err != nil {
		return page, err
	}
	reply, err := s.backend.ScanElsewhere(ctx, id, parsed.AppendPayload(nil))
	if err != nil {
		return page, errLostUnreachable
	}
	if bytes.Add(int64(len(reply))) > maxGatheredBytes {
		return page, errTooManyKeys
	}
	if resp.IsError(reply) {
		return page, command.Error(resp.ErrorMessage(reply))
	}
	return resp.Decode(reply, resp.RESP2)
}

func parseWords(args []string) (command.Command, error) {
	words := make([][]byte, len(args))
	for i, arg := range args {
		words[i] = []byte(arg)
	}
	return command.Parse(words)
}

// askPartitions is keyspace.Partitions.Ask. It runs outside the connection's worker.
func (h *handler) askPartitions(ctx context.Context, ids []clustermap.PartitionID, args ...string) ([]resp.Value, error) {
	parsed, err := parseWords(args)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	g := &gathering{replies: make([]resp.Value, len(ids)), waiting: len(ids), done: make(chan error, 1)}
	h.conn.Post(func() {
		if ctx.Err() != nil {
			g.done <- command.Error(errUnavailable)
			return
		}
		for i, id := range ids {
			part := h.conn.NewPart(func(part *conn.Call) { g.take(i, part, 0) })
			h.routeToPartition(part, id)
			part.SubmitCommand(&parsed)
		}
	})
	return g.replies, <-g.done
}

// A gathering collects the replies of several partitions.
type gathering struct {
	replies []resp.Value
	waiting int
	bytes   int
	err     error // the first
	done    chan error
}

// take has a part's reply, of which it has seen some bytes before. It pulls the rest of a streamed one.
func (g *gathering) take(i int, part *conn.Call, seen int) {
	size := len(part.Reply.Body)
	g.bytes += size - seen
	switch {
	case g.err != nil:
	case part.Outcome == call.Moved:
		g.err = errPartitionMoved
	case g.bytes > maxGatheredBytes:
		g.err = errTooManyKeys
	case part.Reply.More != nil:
		part.Pull(func(err error) {
			if err != nil && g.err == nil {
				g.err = errTooManyKeys
			}
			g.take(i, part, size)
		})
		return
	default:
		g.replies[i], g.err = part.Decode()
	}
	part.Release()
	g.waiting--
	if g.waiting == 0 {
		g.done <- g.err
	}
}
