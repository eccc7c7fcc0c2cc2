package node

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// figure is one number that INFO and the metrics both show. A name that ends in
// _total is a counter.
type figure struct {
	name  string
	value int64
	help  string
}

// Figures implements server.Backend.
func (n *Node) Figures() server.Figures {
	info := server.Figures{MaxMemory: n.config.Memory, UsedMemory: n.usedMemory()}
	for _, f := range n.figures() {
		if f.name == "keys" {
			info.Keys = f.value
		}
		info.Extra = append(info.Extra, server.Figure{Name: f.name, Value: f.value})
	}
	info.Copies = n.edge.gateway.Info()
	return info
}

// figures describes a node that has started, and is empty once it has stopped.
func (n *Node) figures() []figure {
	var onCore []figure
	n.OnCore(func() {
		if n.host != nil {
			onCore = slices.Concat(n.replicaFigures(), n.replicationFigures(), n.cacheFigures(), n.blockFigures(), n.feedFigures(), n.archives.figures(), n.pullFigures())
		}
	})
	if onCore == nil {
		return nil
	}
	return slices.Concat(onCore, n.diskFigures(), clusterFigures(n.Map()))
}

func (n *Node) replicaFigures() []figure {
	var replicas, primaries, damaged, keys, backupLag, applyLag, backupApplyLag, shedding int64
	for status := range n.host.Replicas() {
		replicas++
		backupLag, applyLag = max(backupLag, int64(status.Lag)), max(applyLag, int64(status.Commit-status.Applied))
		backupApplyLag = max(backupApplyLag, int64(status.ApplyLag))
		if status.Shedding {
			shedding++
		}
		if status.Damaged {
			damaged++
		}
		if status.Serving {
			primaries++
			keys += n.store.Partition(status.Partition).KeyCount()
		}
	}
	return []figure{
		{"replicas", replicas, "Partitions of which this node holds a copy."},
		{"primaries", primaries, "Partitions that this node serves."},
		{"keys", keys, "Keys in the partitions that this node serves."},
		{"quarantined_replicas", damaged, "Copies that wait to be replaced because their data cannot be trusted."},
		{"backup_lag_entries", backupLag, "Committed entries that the furthest follower of any partition led here lacks."},
		{"apply_lag_entries", applyLag, "Committed entries that the furthest replica here has yet to apply."},
		{"backup_apply_lag_entries", backupApplyLag, "Committed entries that the furthest in-sync backup of any partition led here has yet to apply."},
		{"overloaded_partitions", shedding, "Partitions that refuse requests because they have more than they can serve."},
	}
}

func (n *Node) replicationFigures() []figure {
	stats := n.host.Stats()
	return []figure{
		{"incarnation", int64(n.self.Incarnation), "The number that the controllers gave this process."},
		{"controller_silence_seconds", int64(time.Since(*n.updatedAt.Load()).Seconds()), "Time since the controllers' leader was last heard."},
		{"cluster_can_lose_machines", int64(min(n.Map().LossesBorne(n.Map().Live), n.controllersCanLose)), "Machines that may be lost at once now, with every write kept and every partition serving."},
		{"cluster_controllers_absent", int64(n.absentControllers), "Controllers that do not vote, as their leader last said."},
		{"problems", int64(len(n.findings().Problems)), "Problems that this node reports to tallow status."},
		{"clock_skew_seconds", n.clockSkew(), "This machine's clock, less the cluster's time; 0 while that is unknown."},
		{"standby_lag_seconds", int64(n.Map().StandbyLag(n.host.Now()).Seconds()), "Age of the instant to which this standby could be promoted; 0 without one."},
		{"socket_threads", int64(n.loop.SocketThreads()), "Threads that serve clients' sockets; 0 while the main thread has time for them."},
		{"core_busy_milliseconds_total", n.busy.Milliseconds(), "Time in which the core has worked, without clients' sockets."},
		{"polling_milliseconds_total", n.loop.Spun().Milliseconds(), "CPU time in which threads have polled for work instead of sleeping."},
		{"peer_links", int64(len(n.links)), "Open links to other nodes."},
		{"suspected_peers", int64(stats.SuspectedPeers), "Peers that are silent, deaf or stalled."},
		{"held_requests", int64(stats.HeldRequests), "Requests that wait for a primary, the disk or their turn."},
		{"limping", oneIf(stats.Limp != clustermap.NoBar), "1 while this node is much slower than its peers."},
		{"ailing_peers", int64(stats.AilingPeers), "Peers that are kept off the path of commits and reads, since they are slow."},
		{"barred", oneIf(n.Map().Node(n.self.Node).Bar != clustermap.NoBar), "1 while this node is to lead nothing; tallow status says why."},
		{"copies_running", int64(len(n.copier.active)), "Snapshots being sent, or waiting their turn."},
		{"entries_applied_total", int64(stats.Applied), "Log entries applied, as primary or backup."},
		{"drafts_accepted_total", int64(stats.SpeculationsAccepted), "Reads of hot keys that were answered on a socket thread."},
		{"drafts_dropped_total", int64(stats.SpeculationsDropped), "Reads that a socket thread ran in vain, as behind their connection's write."},
		{"backup_reads_total", int64(stats.BackupReads), "Reads answered as a backup, after READONLY."},
		{"read_indexes_total", int64(stats.ReadIndexes), "Questions to primaries on behalf of those reads."},
		{"peer_sent_bytes_total", int64(stats.BytesSent), "Bytes of replication frames sent."},
		{"promotions_total", int64(stats.Promotions), "Partitions taken over, in failovers and handovers."},
		{"snapshots_started_total", int64(stats.SnapshotsStarted), "Snapshots begun as the sender."},
		{"snapshots_installed_total", int64(stats.SnapshotsInstalled), "Snapshots received and installed."},
		{"quarantines_total", int64(stats.Quarantines), "Copies found untrustworthy, or stopped by a panic."},
		{"audits_agreed_total", int64(n.auditor.agreed), "Audits in which all replicas had the same digest."},
		{"audits_skipped_total", int64(n.auditor.skipped), "Audits that this node sat out, since too many were waiting."},
		{"audits_disputed_total", int64(n.auditor.disputed), "Audits in which the replicas' digests differed."},
	}
}

func (n *Node) cacheFigures() []figure {
	cache, engine := n.store.Stats(), n.engine.Stats()
	return []figure{
		{"memory_budget_bytes", n.config.Memory, "The value of --memory."},
		{"memory_used_bytes", n.usedMemory(), "Memory held by the Go runtime, and set aside for Pebble."},
		{"cache_limit_bytes", cache.CacheBudget, "The room that the rest of the process leaves for cached records and sorted sets."},
		{"cached_record_bytes", cache.RecordBytes, "Keys and parts of collections in the cache."},
		{"cached_sorted_set_bytes", cache.SortedSetBytes, "Large sorted sets in memory."},
		{"request_id_bytes", cache.RequestIDBytes, "Request IDs in memory."},
		{"cold_calls_total", int64(engine.ColdCalls), "Times that a call needed a load from disk, in its turn or ahead of it."},
		{"sorted_set_loads_total", int64(cache.SortedSetLoads), "Large sorted sets read back into memory."},
		{"blocking_reads_total", int64(cache.BlockingReads), "Disk reads that a running command had to wait for, which held up its partition."},
		{"expired_keys_total", int64(cache.ExpiredKeys), "Expired keys swept."},
		{"repeated_writes_total", int64(engine.Retries), "Writes answered from a request ID's stored reply."},
		{"refused_writes_total", int64(engine.Refusals), "Writes refused with OOM."},
	}
}

func (n *Node) diskFigures() []figure {
	log, store := n.log.Stats(), n.store.DiskStats()
	disk, _ := vfs.Default.GetDiskUsage(n.config.Dir) // a broken disk shows as full
	return []figure{
		{"disk_hung", oneIf(n.diskIsHung()), "1 while a read or sync of the disk is overdue."},
		{"disk_free_bytes", int64(disk.AvailBytes), "Free space where the data folder is."},
		{"disk_size_bytes", int64(disk.TotalBytes), "Size of that file system."},
		{"damaged_stores", n.folder.damagedStores(), "Times that data was found damaged and set aside, until the folder damaged/ is deleted."},
		{"log_disk_bytes", log.DiskBytes, "Size of the shared log's files."},
		{"log_appended_bytes_total", log.AppendedBytes, "Bytes of records added to the shared log."},
		{"log_mark", int64(n.log.Mark()), "Where the shared log ends."},
		{"store_disk_bytes", int64(store.DiskBytes), "Size of Pebble's files."},
		{"store_data_bytes", store.DataBytes, "Keys and values in this node's replicas, before compression."},
		{"store_table_bytes", store.TableBytes, "Size of Pebble's tables, which hold keys, small values and request IDs."},
		{"store_garbage_bytes", int64(store.GarbageBytes), "Dead values that Pebble has found in its blob files."},
		{"store_compaction_debt_bytes", int64(store.CompactionDebt), "Bytes that Pebble has yet to compact."},
		{"store_read_amplification", int64(store.ReadAmplification), "Tables that a cold read may have to search."},
		{"store_written_bytes_total", int64(store.WrittenBytes), "Bytes written by Pebble's flushes and compactions."},
	}
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// serves reports whether p has a primary, and a quorum to commit with. At a standby it need only keep up.
func serves(m *clustermap.Map, p *clustermap.Partition) bool {
	if p.Phase == clustermap.Following {
		return p.KeepsUp(m.Live)
	}
	return p.Phase == clustermap.Active && m.Live(p.Leader) && p.HasQuorum(m.Live) && !m.Restore.UnderWay() && m.Standby.Role.ServesClients()
}

// clusterFigures describe the whole cluster, so every node gives about the same.
func clusterFigures(m *clustermap.Map) []figure {
	var down, unavailable, degraded, moving int64
	for _, node := range m.Nodes {
		if node.Down && !node.Removed {
			down++
		}
	}
	for _, p := range m.Partitions {
		if !serves(m, p) {
			unavailable++
		}
		if !fullyInSync(m, p) {
			degraded++
		}
		if p.Moving() {
			moving++
		}
	}
	return []figure{
		{"map_version", int64(m.Version), "Version of this node's map."},
		{"cluster_id_retention_milliseconds", m.IDRetention.Milliseconds(), "How long request IDs are remembered at least."},
		{"cluster_copies", int64(m.Copies()), "Replicas that each partition should have."},
		{"cluster_nodes_down", down, "Nodes that the controllers do not hear."},
		{"cluster_partitions_unavailable", unavailable, "Partitions that lack a live primary or backup, or are being restored."},
		{"cluster_partitions_degraded", degraded, "Partitions with fewer live replicas in sync than the cluster keeps."},
		{"cluster_primaries_away", int64(m.PrimariesAway()), "Partitions led from outside the zones of tallow home."},
		{"standby", oneIf(m.Standby.Role == clustermap.Follows), "1 while the cluster follows a source."},
		{"standby_promotable", oneIf(m.Standby.Role == clustermap.Follows && m.Standby.Instant != nil), "1 while it is a standby with an instant to go on from."},
		{"cluster_partitions_moving", moving, "Partitions being copied or handed over."},
	}
}
