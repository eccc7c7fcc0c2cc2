package server

import (
	"cmp"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// noMap stands in for the map until the node has one.
var noMap = new(clustermap.Map)

func (s *Server) currentMap() *clustermap.Map {
	switch layout := s.backend.Map(); {
	case layout == nil:
		return noMap
	case s.fence.Load() > layout.Standby.Term:
		return s.underFence(layout)
	default:
		return layout
	}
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

// cluster answers CLUSTER.
func (h *handler) cluster(op *conn.Call, args [][]byte) {
	view, protocol, reply := h.server.currentView(), h.conn.Session().Protocol(), op.Reply.Body
	// Libraries send READONLY to any replica, whatever their options. So only at the client port does it ask for the backups.
	if h.conn.Session().ReadOnly() && h.role() == topology.Primary {
		view = view.WithBackups()
	}
	show := func(slots []byte) {
		h.noteShown(view)
		op.AnswerShared(slots)
	}
	switch subcommand := session.Subcommand(args); {
	case subcommand == "slots" && len(args) == 2:
		show(view.WithDetours(h.detours()).Slots(protocol))
	case subcommand == "shards" && len(args) == 2:
		show(view.WithDetours(h.detours()).Shards(protocol))
	case subcommand == "nodes" && len(args) == 2:
		show(h.server.currentView().WithDetours(h.detours()).Nodes(protocol, h.role()))
	case subcommand == "info" && len(args) == 2:
		op.AnswerShared(view.Info(protocol))
	case subcommand == "myid" && len(args) == 2:
		op.Answer(resp.AppendBulk(reply, view.MyID(h.role())))
	case subcommand == "keyslot" && len(args) == 3:
		op.Answer(resp.AppendInt(reply, int64(clustermap.SlotOf(args[2]))))
	default:
		op.Answer(session.AppendBadSubcommand(reply, args, "SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT"))
	}
}

// role returns that of the port at which the client has connected.
func (h *handler) role() topology.Role {
	return h.server.currentView().RoleAt(h.conn.Session().LocalPort())
}

// extension answers TALLOW, which extends RESP for Tallow's own client, gateway and adapters.
// A subcommand replies OK unless stated. Package conn handles PIPELINE, AFTER and FROM.
// TAGGED, RUNS, CONCURRENT, PIECES, EDGE and RELAY change the connection's mode, in its greeting or while it is idle.
//
// Order:
//
//   - PIPELINE count: each of the next count commands is behind the refusals among them, however late it arrives.
//   - TAGGED: later commands are numbered from 0. Each reply follows its number, sent as an integer, and may come out of
//     order. Commands to one partition still take effect in order, but without AFTER no refusal holds back a later one.
//   - AFTER number, with no reply or number of its own: the next command or block is refused if any command to its partition,
//     from that number on, is refused, even with OOM. Without RUNS it waits until those have run.
//   - RUNS: the client promises that all commands of a run name its first in AFTER, that it sends no write behind an
//     unanswered read of the run, and that it announces resends with AGAIN. In return no command waits for those that it
//     follows, other runs pass one that is refused or waits for a locked key, and one partition can't pause the connection.
//   - CONCURRENT, after RUNS: a read without AFTER may pass the unanswered commands before it.
//   - AGAIN: the next command or block repeats one whose reply was lost. If the log has an OOM for its request ID, it gets
//     that again, and does not run after the writes that were behind it. If it is refused, even as it is applied, so are
//     the writes that follow it by AFTER, since its first attempt may yet arrive and run.
//   - BY time [NOW]: later writes are refused if they are read after that time of the cluster's, unless it is 0. With NOW, what
//     counts is when this command is read. It replies like TIME.
//   - LEASE asOf until: from the first of these on, a write that was read in time, and is still not in the log at its time of BY,
//     is held. Each lets those whose time had ended by asOf start until the second time. It replies like TIME.
//
// Commands under way:
//
//   - PIECES: from then on, a tagged command whose reply is streamed, or a write whose reply has 1 MiB, gets the error LONG.
//   - MORE number: replies with the next piece of that reply in wire form, or a null at its end. CANCEL drops the rest,
//     and so do two minutes without a request.
//   - CANCEL number: that command is refused if it is still held. Its own reply tells which.
//   - EXPIRE number: that command times out now.
//   - ACCEPT number: the gateway still waits for that provisional pop, whose reply the node has offered.
//   - URGE number: that write need not wait for memory for its reply, since the long replies that hold it are fetched later.
//   - PARK POP|PEEK age limit command: a blocking command waits for up to limit µs, in line as if it had come age µs ago.
//     Without this, none waits on a tagged connection. POP gives its reply, or OK if it has found nothing and left its
//     request ID unused. PEEK pops nothing, and gives OK when a pop is likely to succeed, or else null.
//
// The cluster:
//
//   - TIME: replies with the cluster's time in Unix milliseconds, by which to date request IDs, or 0 while that is unknown.
//   - ROUTES version: replies with the cluster's ID and the routes that have changed since that version of the map, or all
//     for 0. clustermap/routes.go has the format.
//   - WATCH version: the same, but only once a partition has left a failed or slow primary, or after 30 s. Later commands wait.
//   - PARTITION id command: one partition's reply to SCAN, KEYS, DBSIZE, RANDOMKEY or FLUSHALL. It is held or redirected
//     like a command with a key.
//   - PROBE: the PARTITION that follows only looks for the primary. If it reads, it waits for no lock.
//   - EDGES lot: replies with a list for each hot slot: its number, and the addresses of the client's edge and spare, if it has
//     any. The client draws lot, a number, once.
//   - EDGE: the node serves the connection's commands with keys as a gateway does, and never redirects. After CONCURRENT,
//     only the commands of one run keep their order.
//   - RELAY: the connection then carries the subscriptions and messages of a whole process, as package pubsub describes.
//
// For gateways, which themselves answer PIPELINE and TIME:
//
//   - SENDER text: replies 1 if the slow log will ascribe later commands to that address, name and user, which takes all
//     permissions, or else 0. FROM text is the same without a reply or number, after TAGGED.
//   - SURVEY question: replies with the sum of all nodes' reports, in CBOR (package survey). It takes all permissions.
//   - LEVEL: replies with the cluster's feature level.
//   - FLUSHES count: replies with how many flushes of scripts the node has heard of. It waits up to a second for that to
//     differ from count. A flush waits for the connection's next FLUSHES.
//   - UNREACHED address...: the gateway cannot reach those nodes now. It counts only from a user with all permissions.
//   - USERS [version]: replies with the users' version, their rules if those are newer, and whether the node hears the
//     controllers. With a version, it waits up to a second for a change.
func (h *handler) extension(op *conn.Call, parsed *command.Command) {
	args := parsed.Args
	switch subcommand := session.Subcommand(args); {
	case conn.IsMode(subcommand) && !h.conn.MayChangeMode(op):
		op.Refuse("ERR TALLOW " + strings.ToUpper(subcommand) + " needs a connection that has never subscribed, and has no watch, block or unanswered command")
	case subcommand == "tagged" && len(args) == 2:
		h.conn.TagReplies()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "runs" && len(args) == 2:
		h.conn.TakeRuns(false)
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "concurrent" && len(args) == 2:
		h.conn.TakeRuns(true)
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "edge" && len(args) == 2:
		h.becomeEdge(op)
	case subcommand == "edges" && len(args) == 3:
		withTag(op, args[2], h.listEdges)
	case subcommand == "again" && len(args) == 2:
		h.conn.NoteResend()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case subcommand == "by" && (len(args) == 3 || len(args) == 4 && command.IsWord(args[3], "now")):
		withTag(op, args[2], func(op *conn.Call, unixMilli int64) { h.limitStart(op, unixMilli, len(args) == 4) })
	case subcommand == "lease" && len(args) == 4:
		h.takeLease(op, args[2:])
	case subcommand == "probe" && len(args) == 2:
		h.probe = op.Number + 1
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
	case subcommand == "accept" && len(args) == 3:
		withTag(op, args[2], h.accept)
	case subcommand == "defer" && len(args) == 3:
		withTag(op, args[2], h.deferPop)
	case subcommand == "urge" && len(args) == 3:
		withTag(op, args[2], h.urge)
	case subcommand == "time" && len(args) == 2:
		op.Answer(resp.AppendInt(op.Reply.Body, h.server.backend.Time()))
	case subcommand == "routes" && len(args) == 3:
		h.withVersion(op, args[2], h.sendRoutes)
	case subcommand == "watch" && len(args) == 3:
		h.withVersion(op, args[2], h.watch)
	case subcommand == "users":
		// Only a gateway of release 0.3 asks this. After any other kind of error it would take the cluster for one without users, and let anyone in.
		op.Refuse("NOPERM this gateway is from a release before 0.4, and can't enforce this cluster's users; upgrade it")
	case subcommand == "follow" && (len(args) == 2 || len(args) == 4):
		op.Go(false, h.conn.Admin().FollowUsers(args[2:]))
	case admin.GuardsUsers(args):
		op.AnswerAside(h.conn.Admin().GuardUsers(args))
	case subcommand == "flushes" && len(args) == 3:
		withTag(op, args[2], h.conn.AwaitFlush)
	case subcommand == "survey" && len(args) == 3:
		op.AnswerAside(h.conn.Admin().Survey(args[2]))
	case subcommand == "gateway" && len(args) == 3:
		h.noteGateway(op, args[2])
	case subcommand == "sender" && len(args) == 3:
		h.conn.AcceptSender(op, args[2])
	case subcommand == "unreached" && len(args) > 2:
		h.noteUnreached(op, args[2:])
	case subcommand == "level" && len(args) == 2:
		op.Answer(resp.AppendInt(op.Reply.Body, int64(h.server.currentMap().Level)))
	case subcommand == "relay" && len(args) == 2:
		h.conn.ServeRelay(op)
	case subcommand == "park" && len(args) >= 6:
		h.parkForRound(op, parsed)
	case subcommand == "partition" && len(args) >= 4:
		h.runOnPartition(op, args[2], args[3:], h.relaysPartition(args))
	default:
		op.Answer(session.AppendBadSubcommand(op.Reply.Body, args, "PIPELINE, TAGGED, RUNS, AGAIN, BY, LEASE, PIECES, MORE, CANCEL, EXPIRE, URGE, TIME, ROUTES, WATCH, EDGES, EDGE, PARK, RELAY and PARTITION"))
	}
}

// withTag runs a subcommand whose argument is a number, such as that of an earlier command.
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
func (h *handler) runOnPartition(op *conn.Call, id []byte, args [][]byte, relays bool) {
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
	case parsed.Writes() && h.isPastStart():
		op.Refuse(call.ErrLate.Error())
	case relays && h.conn.Pipeline().UnderWay() == 0:
		if denial := h.denialOf(&parsed); denial != nil {
			op.Refuse(denial.Error())
		} else {
			h.startRelaying()
			h.relay(op).RunOnPartition(op, clustermap.PartitionID(partition), &parsed)
		}
	default:
		h.authorizeProbe(op, &parsed)
		op.IsProbe = op.Number == h.probe && !parsed.Writes()
		h.routeToPartition(op, clustermap.PartitionID(partition))
		if op.TakeTurn() && op.Admit(op.Slot, op.Partition) == command.NotRefused {
			op.SubmitCommand(&parsed)
		}
	}
}

// urge lets an earlier command start without room for its reply.
func (h *handler) urge(op *conn.Call, tag int64) {
	h.conn.Urge(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// authorizeProbe keeps the result of a command in TALLOW PARTITION from a user who may not run it.
// Tallow's own client finds primaries by DBSIZE, so that is routed for anyone, and its refusal is not logged.
func (h *handler) authorizeProbe(op *conn.Call, parsed *command.Command) {
	if denial := h.denialOf(parsed); denial != nil {
		op.Then = func(*conn.Call) { op.Refuse(cmp.Or(op.Err(), denial).Error()) }
	}
}

func (h *handler) denialOf(parsed *command.Command) error {
	if user := access.RestrictedUser(h.conn.Session()); user != nil {
		if denial := user.Check(parsed); denial != nil {
			return denial.Reply()
		}
	}
	return nil
}
