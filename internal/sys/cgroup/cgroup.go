// Package cgroup reads limits of cgroup v2. That of any group above the process's own binds it too.
// What can't be read is no limit, since many systems have no control groups.
package cgroup

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// Groups are the folders of a process's group and of those above it.
type Groups []string

// Own returns the groups of this process.
func Own() Groups {
	membership, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := procfs.GetMounts()
	return find(string(membership), mounts)
}

func find(membership string, mounts []*procfs.MountInfo) (groups Groups) {
	_, group, _ := strings.Cut("\n"+membership, "\n0::")
	group, _, _ = strings.Cut(group, "\n")
	for _, mount := range mounts {
		folder, err := filepath.Rel(mount.Root, group)
		if mount.FSType != "cgroup2" || err != nil || !filepath.IsLocal(folder) {
			continue
		}
		for ; folder != "."; folder = filepath.Dir(folder) {
			groups = append(groups, filepath.Join(mount.MountPoint, folder))
		}
		groups = append(groups, mount.MountPoint)
	}
	return groups
}

// MemoryHigh returns the lowest memory.high, in bytes.
func (g Groups) MemoryHigh() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, folder := range g {
		var bytes uint64
		if scan(folder, "memory.high", &bytes) {
			lowest = min(lowest, bytes)
		}
	}
	return lowest
}

// CPUQuota returns the lowest cpu.max, in cores.
func (g Groups) CPUQuota() float64 {
	lowest := math.Inf(1)
	for _, folder := range g {
		var quota, period float64
		if scan(folder, "cpu.max", &quota, &period) {
			lowest = min(lowest, quota/period)
		}
	}
	return lowest
}

// scan reports false if the file is absent, or says "max".
func scan(folder, file string, numbers ...any) bool {
	text, _ := os.ReadFile(filepath.Join(folder, file))
	_, err := fmt.Sscan(string(text), numbers...)
	return err == nil
}
