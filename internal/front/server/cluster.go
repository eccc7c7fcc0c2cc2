package server

import (
	"strconv"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// noMap stands in for the map until the node has one.
var noMap = new(clustermap.Map)

func (s *Server) currentMap() *clustermap.Map {
	if layout := s.backend.Map(); layout != nil {
		return layout
	}
	return noMap
}

// partitionCount is zero until the cluster is initialised, and never changes afterwards.
func (s *Server) partitionCount() int { return len(s.currentMap().Partitions) }

// currentView builds a view only when a client asks. Workers that race each build one.
func (s *Server) currentView() *topology.View {
	layout, self := s.currentMap(), s.backend.Self()
	view := s.view.Load()
	if view == nil || !view.Shows(layout, self) {
		view = topology.NewView(layout, self)
		s.view.Store(view)
	}
	return view
}

var topologyReplies = map[string]func(*topology.View, resp.Protocol) []byte{
	"slots":  (*topology.View).Slots,
	"shards": (*topology.View).Shards,
	"nodes":  (*topology.View).Nodes,
	"info":   (*topology.View).Info,
}

// cluster answers CLUSTER.
func (h *handler) cluster(op *conn.Call, args [][]byte) {
	server, reply := h.server, op.Reply.Body
	switch subcommand := session.Subcommand(args); {
	case topologyReplies[subcommand] != nil && len(args) == 2:
		view := server.currentView()
		if subcommand != "info" {
			h.noteShown(view)
		}
		op.AnswerShared(topologyReplies[subcommand](h.listBackups(view, subcommand), h.conn.Session().Protocol()))
	case subcommand == "myid" && len(args) == 2:
		op.Answer(resp.AppendBulk(reply, server.currentView().MyID()))
	case subcommand == "keyslot" && len(args) == 3:
		op.Answer(resp.AppendInt(reply, int64(clustermap.SlotOf(args[2]))))
	default:
		op.Answer(session.AppendBadSubcommand(reply, args, "SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT"))
	}
}

// listBackups returns a view with the backups in a form that the client can bear. CLUSTER SHARDS must name a node in
// several shards for that, which only a client that reads from them has to bear. CLUSTER NODES can't, with one role to a line.
func (h *handler) listBackups(view *topology.View, subcommand string) *topology.View {
	client := h.conn.Session()
	reachesAliases := !h.server.usesTLS || view.AliasesMatchCertificates()
	switch {
	case client.BearsMixedRoles() && (subcommand == "slots" || subcommand == "shards" && client.ReadOnly()):
		return view.WithBackups()
	case subcommand == "slots" && reachesAliases && !client.IgnoresReplicas():
		return view.WithAliasedBackups()
	}
	return view
}

// extension answers TALLOW, whose subcommands serve Tallow's own client.
func (h *handler) extension(op *conn.Call, args [][]byte) {
	switch subcommand := session.Subcommand(args); {
	case subcommand == "tagged" && len(args) == 2:
		h.conn.TagReplies()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "runs" && len(args) == 2:
		h.conn.TakeRuns()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "concurrent" && len(args) == 2:
		h.conn.TakeConcurrent()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "again" && len(args) == 2:
		h.conn.NoteResend()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "pieces" && len(args) == 2:
		h.conn.SendLongRepliesInPieces()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "more" && len(args) == 3:
		withTag(op, args[2], h.conn.SendPiece)
	case subcommand == "cancel" && len(args) == 3:
		withTag(op, args[2], h.cancel)
	case subcommand == "expire" && len(args) == 3:
		withTag(op, args[2], h.expire)
	case subcommand == "urge" && len(args) == 3:
		withTag(op, args[2], h.urge)
	case subcommand == "time" && len(args) == 2:
		op.Answer(resp.AppendInt(op.Reply.Body, h.server.backend.Time()))
	case subcommand == "routes" && len(args) == 3:
		h.withVersion(op, args[2], h.sendRoutes)
	case subcommand == "watch" && len(args) == 3:
		h.withVersion(op, args[2], h.watch)
	case subcommand == "users" && len(args) <= 3:
		h.conn.SendUsers(op, args[2:])
	case subcommand == "survey" && len(args) == 3:
		h.conn.Survey(op, args[2])
	case subcommand == "sender" && len(args) == 3:
		h.conn.AcceptSender(op, args[2])
	case subcommand == "relay" && len(args) == 2:
		h.conn.ServeRelay(op)
	case subcommand == "park" && len(args) >= 6:
		h.parkForRound(op, args[2:])
	case subcommand == "partition" && len(args) >= 4:
		h.runOnPartition(op, args[2], args[3:])
	default:
		op.Answer(session.AppendBadSubcommand(op.Reply.Body, args, "PIPELINE, TAGGED, RUNS, AGAIN, PIECES, MORE, CANCEL, EXPIRE, URGE, TIME, ROUTES, WATCH, PARK, RELAY and PARTITION"))
	}
}

// withTag runs a subcommand whose argument is the number of an earlier command.
func withTag(op *conn.Call, number []byte, run func(op *conn.Call, tag int64)) {
	tag, err := strconv.ParseUint(string(number), 10, 63)
	if err != nil {
		op.Refuse(command.ErrNotInteger.Error())
		return
	}
	run(op, int64(tag))
}

// cancel keeps an earlier command from starting, if it has not yet. That command's own reply tells which.
func (h *handler) cancel(op *conn.Call, tag int64) {
	h.conn.Cancel(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// expire has an earlier command answered with what is known of it. Unlike cancel, it lets a running read finish.
func (h *handler) expire(op *conn.Call, tag int64) {
	h.conn.Expire(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// withVersion runs a subcommand whose argument is the version of the client's routes.
func (h *handler) withVersion(op *conn.Call, version []byte, run func(*conn.Call, clustermap.Version)) {
	switch have, err := strconv.ParseUint(string(version), 10, 64); {
	case err != nil:
		op.Refuse(command.ErrNotInteger.Error())
	case h.server.partitionCount() == 0:
		op.Refuse(errNoMap)
	default:
		run(op, clustermap.Version(have))
	}
}

func (h *handler) sendRoutes(op *conn.Call, have clustermap.Version) {
	op.AnswerShared(h.server.currentView().Routes(have))
}

// runOnPartition runs a keyless command, such as SCAN, on one partition.
func (h *handler) runOnPartition(op *conn.Call, id []byte, args [][]byte) {
	partition, idErr := strconv.ParseUint(string(id), 10, 16)
	parsed, err := command.Parse(args)
	switch count := h.server.partitionCount(); {
	case count == 0:
		op.Refuse(errNoMap)
	case idErr != nil || int(partition) >= count:
		op.Refuse("ERR no partition is numbered " + command.Quote(id))
	case err != nil:
		op.Refuse(err.Error())
	case !parsed.Spec.Is(command.PerPartition):
		op.Refuse("ERR TALLOW PARTITION cannot run '" + parsed.Spec.Name + "'")
	default:
		h.routeToPartition(op, clustermap.PartitionID(partition))
		op.SubmitCommand(&parsed)
	}
}

// urge lets an earlier command start without room for its reply.
func (h *handler) urge(op *conn.Call, tag int64) {
	h.conn.Urge(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}
