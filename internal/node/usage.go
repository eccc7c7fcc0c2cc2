package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	usageInterval = 2 * time.Second
	// largestEvery spaces out, in reports, the search for large keys, which reads the disk.
	largestEvery = 15
)

// reportUsage tells the controllers the size and load of what this node leads, or at a standby is first to hold.
func (n *Node) reportUsage(ctx context.Context) {
	served := map[clustermap.PartitionID]uint64{}
	ticker := time.NewTicker(usageInterval)
	defer ticker.Stop()
	var largest []values.BigKey
	var packets packetMeter
	for round := 0; ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if round%largestEvery == 0 {
			largest = n.largestKeys()
		}
		n.damagedStores.Store(n.folder.damagedStores())
		usage := &control.Usage{NoHardwareID: n.config.Host.Hardware == ""}
		for _, key := range largest {
			usage.Largest = append(usage.Largest, control.KeyUsage{Key: shortKey(key.Name), Amount: key.Bytes})
		}
		usage.CPU, usage.Packets, usage.Slots = n.measureCPU(), packets.rate(usageInterval), n.server.TakeSlotLoads(usageInterval)
		if disk, err := vfs.Default.GetDiskUsage(n.config.Dir); err == nil {
			usage.Disk.Free = int64(disk.AvailBytes)
		}
		var folder unix.Stat_t
		if unix.Stat(n.config.Dir, &folder) == nil {
			usage.Disk.Device = uint64(folder.Dev) //nolint:unconvert // it is narrower on macOS
		}
		n.OnCore(func() { usage.Findings, usage.Archives = n.findings(), n.archives.reports() })
		n.config.checkCertificates(usage, time.Now())
		n.OnCore(func() {
			n.measure(usage, served, largest)
			usage.Hottest = n.hotKeys.take(usageInterval)
			n.store.UnshareIdle()
			n.host.ReportUsage(usage)
		})
		n.noteBusiest(usage.Partitions)
	}
}

// measure fills in usage. served holds each partition's request count at the last call.
func (n *Node) measure(usage *control.Usage, served map[clustermap.PartitionID]uint64, largest []values.BigKey) {
	usage.Disk.Room = n.engine.Capacity().Growth
	for status := range n.host.Replicas() {
		usage.Disk.Held += n.store.Partition(status.Partition).Bytes()
		p := status.Partition
		if config := n.Map().Partitions[p]; !status.Leading && (config.Phase != clustermap.Following || config.Primary().Node != n.self.Node) {
			continue
		}
		requests := status.Requests - min(served[p], status.Requests)
		served[p] = status.Requests
		usage.Partitions = append(usage.Partitions, control.PartitionUsage{
			Partition: p, Bytes: n.store.Partition(p).Bytes(), OpsPerSecond: float32(float64(requests) / usageInterval.Seconds()),
			NeedsMemory: n.memoryNeeded(p, largest),
		})
	}
	usage.FailedCopies = n.copier.failures.report(n.copier.active, time.Now())
	for _, job := range n.copier.active {
		usage.Copies = append(usage.Copies, control.CopyProgress{
			Partition: job.partition, To: job.to.Node, Sent: job.sent.Load(), Total: job.total.Load(),
		})
	}
}

// memoryNeeded goes by a partition's sorted sets that are in memory, or among the node's largest keys.
func (n *Node) memoryNeeded(p clustermap.PartitionID, largest []values.BigKey) int64 {
	bytes := n.store.Partition(p).LargestResidentSortedSet()
	for _, key := range largest {
		if key.Partition == p {
			bytes = max(bytes, key.SortedSetBytes)
		}
	}
	share := float64(clustermap.LargestSortedSet(n.config.Memory)) / float64(n.config.Memory)
	return int64(float64(bytes) / share)
}

// noteBusiest keeps the busiest partitions for the metrics.
func (n *Node) noteBusiest(partitions []control.PartitionUsage) {
	busiest := slices.DeleteFunc(slices.Clone(partitions), func(p control.PartitionUsage) bool { return p.OpsPerSecond == 0 })
	slices.SortFunc(busiest, func(a, b control.PartitionUsage) int { return cmp.Compare(b.OpsPerSecond, a.OpsPerSecond) })
	busiest = busiest[:min(len(busiest), reportedKeys)]
	n.busiest.Store(&busiest)
}

// largestKeys returns the largest keys of the partitions that this node leads.
func (n *Node) largestKeys() []values.BigKey {
	partitions := n.Map().Partitions
	leads := func(id clustermap.PartitionID) bool {
		return int(id) < len(partitions) && partitions[id].Leader == n.self
	}
	keys, _ := n.store.LargestKeys(reportedKeys, leads) // it fails only when the store is closing
	return keys
}
