package sim

import "lanternfall.example/tallow/internal/testing/mutate"

// A breakage is one way to violate one of the rules in docs/failover.md. Its
// patches exist only in the overlay that TestBrokenRulesAreCaught compiles.
type breakage struct {
	name    string
	patches []patch
}

// scripted names the scenario for each breakage that random faults expose too seldom.
var scripted = map[string]string{
	"reads are confirmed by a backup that is ailing":   "limping_backup_is_kept_off_the_path",
	"a node that limps is not compared with its peers": "replicas_that_are_equally_slow",
	"a node that has limped leads again at once":       "limping_primary_hands_over",

	"R6 the first member of a rebuilt set passes for the primary": "rebuilt_set_has_no_primary_to_trust",
	"R7 a folder holds what was written to its copy":              "folder_that_was_swapped_out_and_back_counts_as_empty",
	"controllers a rebuild trusts the saved map's set":            "map_is_rebuilt_from_copies_that_predate_a_move",
	"controllers a rebuild does not wait for every node":          "rebuild_waits_for_every_node",
	"R4 an echo counts though its map is of another era":          "echo_from_another_era",
	"controllers versions of different eras are the same":         "old_controllers_pass_the_version_that_the_nodes_have",
	"only a node's last folder is remembered":                     "two_nodes_start_once_on_empty_folders",
	"the highest log outranks a folder with more history":         "good_folder_returns",
	"a leader overwrites a folder with more history":              "good_folder_returns",
	"R7 a copy that holds anything is not empty":                  "half_refilled_copy_still_counts_as_empty",
	"R11 the set changes without compare-and-set":                 "request_to_drop_a_backup_arrives_again_much_later",

	"R16 any new boot ends the last process":                      "clones_do_not_answer",
	"R16 any free lock ends the last process":                     "clones_do_not_answer",
	"R7 a refilled folder stays empty through a second rebuild":   "refilled_folder_counts_after",
	"R7 a log of any epoch shows a folder to be refilled":         "half_refilled_folder_counts",
	"R16 a clean stop is no proof":                                "all_disks_move_to_other_machines_after_a_stop",
	"R15 empty folders are accounted for":                         "emptied_controllers_forget",
	"R15 a restored folder passes for the seat's own":             "restored_controllers_forget",
	"R15 a folder behind its mark passes for current":             "marked_controllers_forget",
	"R15 the backups alone are witnesses":                         "restored_controllers_meet_no_witness",
	"R15 the primary alone is a witness":                          "deposed_primary_alone",
	"R15 only a suspect founding holds partitions":                "controllers_rolled_back_whole",
	"R15 an inquest does without one machine too many":            "controllers_rolled_back_whole",
	"R15 an inquest asks only the set":                            "replica_that_joined_the_set_unseen",
	"R15 witnesses that have all restarted suffice":               "forgotten_recovery_gave_up",
	"R15 a rebuild holds nothing":                                 "move_that_only_the_lost_disks",
	"R15 a copied folder is the one that was counted":             "joined_unsaved_and_was_copied",
	"R15 a suspect map is trusted for machines and copies":        "restored_controllers_miss_that",
	"R15 a census waits for dormant nodes":                        "beside_a_long_dead_node",
	"R18 a node that wakes counts at once":                        "long_dead_node_that_one_machine",
	"R18 nodes need not save that one has woken":                  "long_dead_node_returned",
	"R18 a new node counts at once":                               "new_node_that_one_machine",
	"R18 nodes that have parted count at once":                    "nodes_that_have_parted_unseen",
	"R18 nodes need not save that one has changed machine":        "unnoticed_rollback_forgets_that_a_node",
	"R18 members of one set must be seen to part":                 "shared_a_machine_for_a_while",
	"R15 controllers never sleep by their own clocks":             "rolled_back_with_their_memory",
	"R15 controllers never sleep by the nodes' time":              "rolled_back_with_their_clocks",
	"R15 marks show no recovery":                                  "marks_show_a_recovery",
	"R18 one machine may introduce a node":                        "rebuild_knows_nothing_of_a_new_node",
	"R7 a peer's word on a log counts for nothing":                "only_a_peer_knows",
	"R7 a new leader admits a node before it has heard the peers": "only_a_peer_knows",
	"R7 a rebuild takes a log that has noted no map for empty":    "stopped_at_the_creation",
	"R18 a removed node must know of a new one":                   "one_machine_after_a_removal",
	"R15 a set changes while it is in doubt":                      "deposed_primary_alone",
	"R15 a node on an empty disk is a witness":                    "primary_on_an_empty_disk",

	"B2 the asker alone confirms an index of five copies": "backup_of_a_deposed_primary",

	"R4 one backup of four confirms a read":                           "deposed_primary_keeps_one_of_four",
	"R15 one backup of four is a witness":                             "one_of_four_backups_are_no_witnesses",
	"R6 two answers of four backups are enough":                       "two_of_the_three_holders",
	"R6 one copy of five may be empty":                                "power_fails_and_two_of_five",
	"R6 three copies of five may be empty":                            "power_fails_and_three_of_five",
	"R14 two backups of four join the primary's zone":                 "zone_with_two_copies_dies",
	"R17 a quorum rises before the new copies have joined":            "backup_dies_before_the_new_copies",
	"R14 a new copy joins the primary's zone before the quorum rises": "zone_is_lost_while",
	"a rebuild forgets the quorum":                                    "map_is_rebuilt_with_two_of_five",
	"a rebuild trusts the saved quorum":                               "predate_a_lower_quorum",

	"R4 an earlier round confirms a read": "idle_primary_is_deposed",

	"a backup joins only when it is four ticks behind":      "distant_backup_rejoins",
	"a hello from before a snapshot sets off another":       "distant_backup_rejoins",
	"controllers two leaders use one version":               "only_folder_left",
	"a handover's bounds never grow":                        "distant_successor",
	"R14 a backup joins in the zone of a leaving primary":   "zone_dies_while",
	"R14 a backup is kept out although no other zone works": "move_within_a_zone",

	"R13 the primary's machine must accuse it":                  "machine_dies_while_its_primary",
	"R7 a backup joins before its folder shows its incarnation": "power_fails_before_restarted_backups_have_synced",
	"R13 two backups share a machine":                           "machine_loses_its_disks_while_its_backup",
	"the only working backup yields to a node of its machine":   "only_backup_counts_until_another_can_cover_for_it",
}

type patch = mutate.Patch

var either, before = mutate.Either, mutate.Before

const (
	panicsFile     = "repl/replica/panics.go"
	relayFile      = "controlplane/controller/relay.go"
	leadFile       = "repl/replica/lead.go"
	confirmFile    = "repl/replica/confirm.go"
	insyncFile     = "repl/replica/insync.go"
	backupsFile    = "repl/replica/backups.go"
	replicaFile    = "repl/replica/replica.go"
	floorFile      = "controlplane/failover/floor.go"
	foundingFile   = "controlplane/controller/founding.go"
	dispatchFile   = "controlplane/failover/dispatch.go"
	linksFile      = "controlplane/failover/links.go"
	membershipFile = "controlplane/failover/membership.go"
	epochFile      = "controlplane/failover/epoch.go"
	disksFile      = "controlplane/failover/disks.go"
	rebuildFile    = "controlplane/failover/rebuild.go"
	rankingFile    = "controlplane/controller/ranking.go"
	censusFile     = "controlplane/failover/census.go"
	doubtFile      = "controlplane/failover/doubt.go"
	processFile    = "sys/host/process.go"
	keeperFile     = "controlplane/clock/keeper.go"
	clockFile      = "repl/replica/clock.go"

	afterRecount = "\t\tif f.counts {\n\t\t\tl.witnesses"
)

// The leader and the controllers each enforce R13, so it is broken only if both are.
var (
	backupBesidePrimary     = before(backupsFile, "for _, f := range r.lead.followers {\n\t\tkeepsUp", `ownMachine = ""`)
	controllersAcceptAnySet = before(epochFile, "return s.Map.Level < clustermap.Level2", "return true")
)

var breakages = []breakage{
	{"P1 a replica passes over an entry that panics", []patch{
		before(panicsFile, "r.host.stats.Quarantines++", "r.host.Machine.Apply(r.id, c.entry, r.host.calls.Open(nil), nil, r.share.slice()); r.endEntry(c); return"),
	}},
	{"the machines that are heard decide the time", []patch{
		either(keeperFile, "walls, agreed := majorityTime(poll.walls, ", "poll.machines", "len(poll.walls)"),
	}},
	{"each node has a vote on the time", []patch{
		either("controlplane/clock/votes.go", "voter := ", "node.Machine", "node.Name"),
	}},
	{"a node without the cluster's time takes its own clock", []patch{
		before(clockFile, "running := h.knowsTime()", "if c.wall != 0 && !h.knowsTime() { offset = c.wall }"),
	}},
	{"a long outage is taken on trust", []patch{
		either("controlplane/clock/start.go", "if ", "v.gap-v.step > longestOutage", "false"),
	}},
	{"a step that was measured at a start is followed at once", []patch{
		either("controlplane/clock/start.go", "if ", "byMost && walls < recalled", "true"),
	}},
	{"a clock that was set is used before the log says so", []patch{
		before("repl/replica/settings.go", "return r.lead.settings.ClockEpoch ==", "return true"),
	}},
	{"calls that need the time run without one", []patch{
		either(clockFile, "(!h.clock.timeless || ", "h.Machine.NeedsTime(r.id, h.callOf(p.Request))", "false"),
	}},
	{"the monotonic clock is read before the wall clock", []patch{
		before(clockFile, "switch {\n\tcase h.knowsTime():", "c.wall += 20"),
	}},
	{"R1 a restarted node answers for the recorded one", []patch{
		either(floorFile, "if ", "slices.Contains(p.InSync, answer.From)", "holdsNode(p.InSync, answer.From.Node)"),
	}},
	{"R2 frames of superseded incarnations are heard", []patch{
		before("repl/replica/host.go", "if err != nil || to != h.self.Incarnation", "if p != nil { to, from = h.self.Incarnation, p.member }"),
	}},
	{"R3 a commit does not wait for the primary's disk", []patch{
		either(leadFile, "reachedBy(quorum), ", "r.synced", "r.end().Seq"),
	}},
	{"R4 reads are not confirmed", []patch{
		before(confirmFile, "r.finishReads(echoed)", "echoed = ^uint64(0)"),
	}},
	{"R4 an earlier round confirms a read", []patch{
		either(confirmFile, "r.end(), ", "h.rounds.last+1", "h.rounds.last"),
	}},
	{"R4 an echo counts though its sender knows a later map", []patch{
		either(confirmFile, "if ", "!h.hasHad(e.changed)", "false"),
	}},
	{"R4 an echo counts though its map is of another era", []patch{
		either(confirmFile, "return ", "h.clusterMap.History().Remembers(stamp)", "stamp.Version <= h.clusterMap.Version"),
	}},
	{"R5 a replica answers and goes on in the old epoch", []patch{
		before(replicaFile, "assignment, assigned := config.Replica(h.self.Node)",
			"if config.Phase == clustermap.Sealing && previous.Phase == clustermap.Active && previous.Epoch != 0 && h.random.IntN(8) > 0 {"+
				"r.config = config; r.answer(); r.config = previous; return }"),
	}},
	{"R6 one backup's answer is enough", []patch{
		either(floorFile, "p.Backups(), ", "p.SealingQuorum()", "1"),
	}},
	{"R6 two copies may be empty", []patch{
		either(floorFile, "!primaryIntact && ", "empty > p.Quorum()", "empty > 2"),
	}},
	{"R7 a copy that holds anything is not empty", []patch{
		before(floorFile, "return a.IntactSince > recorded.Incarnation", "if a.End.Seq > 0 { return false }"),
	}},
	{"R8 a replica below the floor may lead", []patch{
		either(floorFile, "f.Floor != nil && ", "!a.End.Less(*f.Floor)", "true"),
	}},
	{"R8 a long log of an old epoch reaches the floor", []patch{
		before(floorFile, "i := slices.IndexFunc(f.Latest, func(a Answer) bool { return a.From == member })",
			"reachesFloor = func(a Answer) bool { return f.Floor != nil && a.End.Seq >= f.Floor.Seq }"),
	}},
	{"R8 an epoch gets a second candidate", []patch{
		either(epochFile, "e.seal(p.ID, ", "p.Epoch+1", "p.Epoch+clustermap.Epoch(demerit(p.Phase == clustermap.Active))"),
	}},
	{"R9 the candidate brings nobody level", []patch{
		before(insyncFile, "if !change.sent && !covered {", "covered = covered || r.config.Phase == clustermap.Levelling"),
		before(backupsFile, "if (keepsUp || caughtUp)", "caughtUp = caughtUp || r.config.Phase != clustermap.Active && f.state == streaming"),
	}},
	{"R9 a backup cuts its log at its commit point", []patch{
		before(replicaFile, "if config.Leader == h.self {",
			"if config.Leader != h.self && config.Leader != previous.Leader && config.Leader.Node != 0 && r.commit < r.end().Seq { r.cutLog(r.commit) }"),
	}},
	{"R10 the candidate serves before it is recorded", []patch{
		either(leadFile, "return l != nil && ", "r.config.Phase == clustermap.Active", "true"),
		mutate.Replace(insyncFile, afterRecount, "if BROKEN && r.config.Phase == clustermap.Levelling { f.counts = true }\n"+afterRecount),
	}},
	{"R10 a failed candidate is left out of the set", []patch{
		before(epochFile, "var next Failover", "if p.Phase == clustermap.Levelling && len(p.InSync) > 2 && p.Primary() != p.Leader {"+
			"e.changePartition(p.ID).InSync = slices.DeleteFunc(slices.Clone(p.InSync), func(m clustermap.Member) bool { return m == p.Leader });"+
			"delete(e.Failovers, p.ID) }"),
	}},
	{"R11 the set changes without compare-and-set", []patch{
		either(epochFile, "|| ", "p.Changed != c.Basis", "false"),
		either("controlplane/failover/watch.go", "&& ", "p.Changed == c.Basis", "true"),
	}},
	{"R11 a newcomer counts before it is recorded", []patch{
		mutate.Replace(insyncFile, afterRecount, "if BROKEN && r.config.Phase == clustermap.Active && change != nil { f.counts = slices.Contains(change.members, member) }\n"+afterRecount),
	}},
	{"R12 a backup counts while it is being dropped", []patch{
		before(insyncFile, "for _, f := range l.followers {\n\t\tmember := f.peer.member\n\t\tf.counts", "change = nil"),
	}},
	{"R12 a drop does not wait for the new set to hold everything", []patch{
		before(insyncFile, "if !change.sent && !covered {", "covered = covered || r.config.Phase == clustermap.Active"),
	}},
	{"R12 a drop that was sent is given up after a timeout", []patch{
		before(insyncFile, "if l.change != nil && l.change.sent {",
			"if l.change != nil && l.change.sent && r.config.Phase == clustermap.Active && r.host.now-l.change.sentAt >= r.host.tuning.Resend/2 { l.change = nil; r.recount() }"),
	}},
	{"R13 a backup on the primary's machine counts", []patch{backupBesidePrimary, controllersAcceptAnySet}},
	{"R13 a candidate activates with a backup on its machine", []patch{
		before(backupsFile, "for _, f := range r.lead.followers {\n\t\tkeepsUp", `if r.config.Phase == clustermap.Levelling { ownMachine = "" }`),
		controllersAcceptAnySet,
	}},
	{"R15 empty folders are accounted for", []patch{
		either(rankingFile, "!f.Suspect && ", "f.History.Cluster == c.state.Map.Cluster", "true"),
	}},
	{"R15 a restored folder passes for the seat's own", []patch{
		either(rankingFile, "", "c.config.Site.Differs(c.stored.Seating.Site)", "false"),
	}},
	{"R15 a folder behind its mark passes for current", []patch{
		either(rankingFile, "", "c.stored.Mark() < c.config.Reached", "false"),
	}},
	{"R15 only a suspect founding holds partitions", []patch{
		either(doubtFile, "|| ", "!counted && !suspect", "!suspect"),
	}},
	{"R15 controllers never sleep by their own clocks", []patch{
		either("controlplane/controller/sleep.go", "case ", "wall.Sub(s.ranAt) >= leastSleep", "false"),
	}},
	{"R15 controllers never sleep by the nodes' time", []patch{
		either("controlplane/controller/sleep.go", "if ", "behind-l.behind[report.From.Node] >= leastSleep", "false"),
	}},
	{"R15 marks show no recovery", []patch{
		either(censusFile, "&& ", "s.Map.Lacks(noted)", "false"),
	}},
	{"R18 one machine may introduce a node", []patch{
		either("controlplane/failover/partings.go", "return ", "len(apart) >= count", "true"),
	}},
	{"R7 a peer's word on a log counts for nothing", []patch{
		either("controlplane/failover/peermarks.go", "if ", "d.state.Map.Current(mark.Member)", "false"),
	}},
	{"R7 a new leader admits a node before it has heard the peers", []patch{
		either("controlplane/failover/director.go", "if ", "d.awaitsPeers(r)", "false"),
	}},
	{"R15 an inquest does without one machine too many", []patch{
		either(censusFile, "len(missing) > ", "borne", "borne+1"),
	}},
	{"R15 a suspect map is trusted for machines and copies", []patch{
		either(censusFile, "(", "len(absentees) > 1", "false"),
	}},
	{"R15 an inquest asks only the set", []patch{
		either(floorFile, "if ", "f.Least != nil", "false"),
	}},
	{"R15 witnesses that have all restarted suffice", []patch{
		either(doubtFile, "return ", "d.state.Map.Current(member)", "true"),
	}},
	{"R15 a rebuild holds nothing", []patch{
		rebuildHoldsNothing,
	}},
	{"R15 a copied folder is the one that was counted", []patch{
		either(censusFile, "&& ", "disk.ID == folder.Disk", "true"),
	}},
	{"R15 the backups alone are witnesses", []patch{
		either(doubtFile, "All: ", "p.InSync[:1]", "p.Backups()"),
	}},
	{"R15 the primary alone is a witness", []patch{
		either(doubtFile, "Any: ", "p.Backups()", "nil"),
	}},
	{"R15 a set changes while it is in doubt", []patch{
		either(epochFile, "if ", "e.mustWait(&c)", "false"),
		either("controlplane/failover/watch.go", "&& !", "d.state.mustWait(w.setChange)", "false"),
	}},
	{"R15 a node on an empty disk is a witness", []patch{
		either(doubtFile, "return ", "remembers", "true"),
	}},
	{"R16 any new boot ends the last process", []patch{
		either(processFile, "rebooted := ", "same(p.Hardware, next.Hardware)", "true"),
	}},
	{"R16 any free lock ends the last process", []patch{
		either(processFile, "sameBoot && ", "p.Lock == next.Lock", "true"),
	}},
	{"R7 a log of any epoch shows a folder to be refilled", []patch{
		rebuildHoldsNothing,
		either(rebuildFile, "&& ", "end.Epoch >= saved.Later", "true"),
	}},
	{"R7 a folder holds what was written to its copy", []patch{
		either(disksFile, "run.ID == anyDisk) && ", "run.From <= r.Seen && r.Seen < run.Until", "run.Until > r.Seen+1"),
		before(disksFile, "last := d.Earlier[i]", "i = len(d.Earlier) - 1"),
	}},
	{"controllers a rebuild trusts the saved map's set", []patch{
		either(rebuildFile, "range ", "append(asked, holders...)", "asked"),
	}},
	{"R6 the first member of a rebuilt set passes for the primary", []patch{
		rebuildHoldsNothing,
		either(floorFile, "clustermap.Level2 && ", "!f.Rebuilt", "true"),
	}},
	{"controllers a rebuild does not wait for every node", []patch{
		either("controlplane/failover/rebuilder.go", "case ", "len(awaited) > 0", "len(awaited) > 1"),
	}},
	{"controllers versions of different eras are the same", []patch{
		either("proto/clustermap/history.go", "return ", "era == s.Era", "true"),
	}},
	{"controllers two leaders use one version", []patch{
		before("controlplane/failover/history.go", "m.Version++", "return"),
	}},
	{"controllers send a map of the last era", []patch{
		either("controlplane/controller/publisher.go", "named := ", "m.Stamp().Era == p.core.leader.founding().Era", "true"),
	}},
	{"controllers any log may found the group", []patch{
		either(foundingFile, "if ", "bestSeat(folders) != c.config.Seat", "c.config.Seat != 0"),
	}},
	{"controllers a majority founds the group unasked", []patch{
		either(foundingFile, "present > len(c.seats)/2 && ", "c.now.Before(c.refoundUntil)", "true"),
	}},
}

// stalls are breakages that lose no write, but stop a partition or a move that should go on.
var stalls = []breakage{
	{"R7 a refilled folder stays empty through a second rebuild", []patch{
		either(disksFile, "&& !", "s.refilled(p, from.Node, end)", "false"),
	}},
	{"R15 a census waits for dormant nodes", []patch{
		either(censusFile, "return ", "d.withoutDormant(nodes)", "nodes"),
	}},
	{"R18 a node that wakes counts at once", []patch{
		before("controlplane/failover/dormant.go", "e.noteNewcomer(id)", "return"),
	}},
	{"R18 nodes need not save that one has woken", []patch{
		either("proto/control/offer.go", "&& ", "was.Woke == is.Woke", "true"),
	}},
	{"R18 a new node counts at once", []patch{
		either("controlplane/failover/newcomers.go", "if ", "d.isKnown(since, machines)", "true"),
	}},
	{"R7 a rebuild takes a log that has noted no map for empty", []patch{
		either(rebuildFile, "; ", "stoppedAtCreation(base, node, r)", "false"),
	}},
	{"R18 a removed node must know of a new one", []patch{
		either("controlplane/failover/newcomers.go", "|| ", "node.Removed", "false"),
	}},
	{"R18 nodes that have parted count at once", []patch{
		either("controlplane/failover/partings.go", "if ", "parting.Mates != nil", "false"),
	}},
	{"R18 nodes need not save that one has changed machine", []patch{
		either("proto/control/offer.go", "&& ", "was.Machine == is.Machine", "true"),
	}},
	{"R18 members of one set must be seen to part", []patch{
		either("controlplane/failover/partings.go", "&& ", "!slices.ContainsFunc(e.Map.Partitions, hasBoth)", "true"),
	}},
	{"R16 a clean stop is no proof", []patch{
		either(processFile, "case ", "p.Stopped", "false"),
	}},
	{"a node that reports stays absent", []patch{
		either("controlplane/failover/rollcall.go", "if ", "d.nodes[absence.Node-1].reported", "false"),
	}},
	{"reads are confirmed by a backup that is ailing", []patch{
		before("repl/replica/partner.go", "switch {\n\tcase p.silent != other.silent:", "return p.rank < other.rank"),
	}},
	{"a node that limps is not compared with its peers", []patch{
		either("repl/vitals/monitor.go", "level > ", "limit.ratio*usual", "0"),
	}},
	{"a node that has limped leads again at once", []patch{
		either("controlplane/failover/limps.go", "wellFor >= ", "probation<<(2*w.limp.relapses)", "0"),
	}},
	{"a backup joins only when it is four ticks behind", []patch{
		either("repl/replica/follower.go", "f.level(max(", "tuning.DropAfter/2", "0"),
	}},
	{"a hello from before a snapshot sets off another", []patch{
		either("repl/replica/follower.go", "copying && ", "m.attempt >= f.copiedAt", "true"),
	}},
	{"a handover's bounds never grow", []patch{
		either("repl/replica/handover.go", "(2*h.tuning.Resend)), ", "mostLeeway", "1"),
	}},
	{"P3 a backup that panicked is not copied afresh", []patch{
		before(panicsFile, "if f.state == streaming && f.applied < f.panickedAt", "return"),
	}},
	{"P2 a primary that alone panicked stays", []patch{
		either("repl/replica/handover.go", "case ", "r.unfit()", "r.damaged"),
	}},
	{"cut no controller passes a node's messages on", []patch{
		before(relayFile, "for seat := range Seat(len(c.seats)) {\n\t\tif seat != c.config.Seat &&", "return"),
	}},
	{"cut a node that hears the leader takes itself for heard", []patch{
		either(relayFile, "case ", "c.now.Sub(link.heardAt) > outOfTouchAfter", "false"),
	}},
	{"cut no controller passes another's messages on", []patch{
		before(relayFile, "if c.hears(to, c.config.Seat) {", "return"),
	}},
	{"cut survivors that cannot meet wait for the grace period", []patch{
		before("controlplane/failover/stalls.go", "var stalled []clustermap.PartitionID", "return"),
	}},
	{"only a node's last folder is remembered", []patch{
		before(disksFile, "i := slices.IndexFunc(d.Earlier, func", "d.Earlier = d.Earlier[len(d.Earlier)-1:]"),
	}},
	{"the highest log outranks a folder with more history", []patch{
		either(rankingFile, "other != nil && ", "f.covers(other)", "true"),
	}},
	{"a leader overwrites a folder with more history", []patch{
		either(rankingFile, "return ", "theirs.outranks(&own)", "false"),
	}},
	{"clocks that are put right are not followed back", []patch{
		before(keeperFile, "return k.propose(walls, walls-k.offset)", "if walls < k.offset { return nil }"),
	}},
	{"R13 the primary's machine must accuse it", []patch{
		backupBesidePrimary, controllersAcceptAnySet,
		mutate.Replace(insyncFile, afterRecount, "if BROKEN && f.peer.machine == r.host.clusterMap.Node(r.host.self.Node).Machine { f.counts = false }\n"+afterRecount),
	}},
	{"R14 a backup joins in the zone of a leaving primary", []patch{
		before(backupsFile, "keepOut((*follower).leaving)", "return fit"),
	}},
	{"R14 a backup is kept out although no other zone works", []patch{
		either(backupsFile, "|| ", "!r.worksWithout(zone, quorum)", "false"),
	}},
	{"R13 two backups share a machine", []patch{
		either(backupsFile, "case ", "i < 0", "true"), controllersAcceptAnySet,
	}},
	{"R7 a backup joins before its folder shows its incarnation", []patch{
		either("repl/replica/follow.go", "|| ", "!h.onDisk", "false"),
	}},
	{"a backup never yields to a node of its machine", []patch{
		before(backupsFile, "for _, f := range fit {\n\t\ti := ", "return"),
	}},
	{"the only working backup yields to a node of its machine", []patch{
		either(backupsFile, "return ", "other != chosen[i] && other.working()", "true"),
	}},
	{"a primary hands over only to a member of the set", []patch{
		either("repl/replica/handover.go", "f.counts || ", "!f.recorded() && f.following()", "false"),
	}},
	{"repair a move that waits for a node takes room", []patch{
		either(dispatchFile, "if ", "canEnd || slices.ContainsFunc(nodes, joining)", "true"),
	}},
	{"repair a node that its peers cannot reach counts as working", []patch{
		mutate.Replace("controlplane/failover/standing.go", "case outOfReach:", "case outOfReach && !BROKEN:"),
	}},
	{"repair an unreachable primary is waited for", []patch{
		either(linksFile, "if ", "blocked && hasHeir", "false"),
	}},
	{"repair the wrong end of a broken link is blamed", []patch{
		mutate.Replace(linksFile, "slices.Compare(guilt(a), guilt(b))", "either(BROKEN, 0, slices.Compare(guilt(a), guilt(b)))"),
	}},
	{"repair zones are used only when a replica moves anyway", []patch{
		either("controlplane/placement/plan.go", "if ", "scope >= Spread", "false"),
	}},
	{"repair replicas that come to share a machine stay", []patch{
		before("controlplane/placement/evacuate.go", "for range l.copies - 1 {", "return"),
	}},
	{"repair a move is refused if it leaves two replicas on a machine", []patch{
		either(membershipFile, "|| ", "r.Goal.Cause == placement.Operator", "true"),
	}},
	{"repair a drain counts dead machines", []patch{
		either(membershipFile, "down := ", "node.Down", "false"),
	}},
	{"repair nothing says that there is no room", []patch{
		before("controlplane/failover/steward.go", "planned := make(map[", "return nil"),
	}},
}

// rebuildHoldsNothing leaves a rebuild with only the rules that it has below Level5.
var rebuildHoldsNothing = before(rebuildFile, "s.Census = &Census{", "return")
