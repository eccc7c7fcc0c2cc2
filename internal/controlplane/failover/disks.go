package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// rememberedBoots is how many of a node's starts are recognised if they ask again.
	rememberedBoots = 4
	// rememberedRuns is how many earlier folders of a node, or states of one folder, are recognised if they return.
	rememberedRuns = 8
	// anyDisk is the ID of a run whose folder is not known. No folder has it.
	anyDisk = 0
)

// Run is what one process did to its data folder. A node's folders may be copied and swapped, so its runs form a tree.
//
// A process notes its map's version in its log before it logs anything else. No two processes of a
// node are current in the same version, so the last version in a log tells which run last wrote to it.
type Run struct {
	// ID is the folder's, which its copies share.
	ID uint64
	// Durable is how far the log is known to have been synced.
	Durable control.Mark
	// The process was current in the maps from From, up to but not including Until. Until is zero while it still is.
	From, Until clustermap.Version `cbor:",omitempty"`
	// Holds lists the incarnations all of whose writes are in the folder, oldest first. Those that no longer matter are left out.
	Holds []clustermap.Incarnation `cbor:",omitempty"`
	// Found has how long the log was when the folder first started after each earlier one of those. It is kept from Level7 on.
	Found []FoundLog `cbor:",omitempty"`
	// Host is in the process's peer address, and Ended says that it was seen to stop. Only the [Director] goes by them.
	Host  string `cbor:",omitempty"`
	Ended bool   `cbor:",omitempty"`
}

// left reports whether a starting node's folder is as the run left it.
func (run *Run) left(r control.Registration) bool {
	return (run.ID == r.Disk || run.ID == anyDisk) && broken.If("R7 a folder holds what was written to its copy", run.Until > r.Seen+1, run.From <= r.Seen && r.Seen < run.Until) && r.Durable >= run.Durable
}

// DiskRecord is what the controllers remember of a node's data folders.
type DiskRecord struct {
	// Run is that of the node's current incarnation.
	Run
	// Earlier are the runs before it, oldest first.
	Earlier []Run `cbor:",omitempty"`
	// IntactSince stands for Holds in a record made below Level2: the folder holds every incarnation from this one on.
	IntactSince clustermap.Incarnation `cbor:",omitempty"`
	// Boots are the latest starts, newest first.
	Boots []uint64
}

func (d *DiskRecord) holds(incarnation clustermap.Incarnation) bool {
	return slices.Contains(d.Holds, incarnation) || d.IntactSince != 0 && d.IntactSince <= incarnation
}

func (d *DiskRecord) heldOf(candidates []clustermap.Incarnation) []clustermap.Incarnation {
	return slices.DeleteFunc(slices.Clone(candidates), func(i clustermap.Incarnation) bool { return !d.holds(i) })
}

// intactSince returns the IntactSince of an answer that a node's current incarnation gives about p (R7).
func (s *State) intactSince(p *clustermap.Partition, from clustermap.Member, end clustermap.Position) clustermap.Incarnation {
	// Any folder that has noted a map holds the incarnation that a rebuild makes up, so it must hold the real one too.
	lacked := func(former clustermap.Member) bool {
		return former.Node == from.Node && !s.Disks[from.Node-1].holds(former.Incarnation)
	}
	if slices.ContainsFunc(p.Former, lacked) && (!s.refilled(p, from.Node, end) || broken.Rule("R7 a refilled folder stays empty through a second rebuild")) {
		return s.LastIncarnation + 1
	}
	for _, recorded := range p.InSync {
		if recorded.Node == from.Node && s.Disks[from.Node-1].holds(recorded.Incarnation) {
			return recorded.Incarnation
		}
	}
	return from.Incarnation
}

// noteStart records the folder of LastIncarnation, which is about to replace node's incarnation in the new map.
func (e *edit) noteStart(node *clustermap.Node, r control.Registration) {
	disk := &e.Disks[node.ID-1]
	run, named := Run{ID: r.Disk, Durable: r.Durable}, e.namedInSets(node.ID)
	switch {
	case keepsOneRunPerDisk(e.Map.Level):
		if disk.IntactSince == 0 || r.Disk != disk.ID || r.Durable < disk.Durable {
			disk.IntactSince = e.LastIncarnation
		}
	case len(e.Map.Partitions) == 0: // no log has noted a map yet, and no set names an earlier process
		run.Holds, disk.IntactSince = []clustermap.Incarnation{e.LastIncarnation}, 0
	default:
		disk.Host, disk.Ended = hostOf(node.PeerAddr), disk.Ended || node.Stopping
		disk.endRun(e.Map.Version, append(named, node.Incarnation))
		run.From, run.Holds = e.Map.Version, append(disk.inherit(r, named), e.LastIncarnation)
		if inherited := run.Holds[:len(run.Holds)-1]; len(inherited) > 0 && e.Map.Level >= clustermap.Level7 {
			run.Found = disk.Earlier[len(disk.Earlier)-1].foundAt(r.Durable, inherited) // inherit has put that run last
		}
		disk.forgetRuns(named)
	}
	disk.Run = run
	node.Processes = processesAfter(r, e.LastIncarnation, node.Processes, named)
	node.Disk, node.Holds = r.Disk, run.Holds
	if disk.IntactSince != 0 {
		node.Holds = disk.heldOf(append(named, e.LastIncarnation))
	}
	disk.Boots = append([]uint64{r.Boot}, disk.Boots[:min(len(disk.Boots), rememberedBoots-1)]...)
}

// processesAfter keeps those that are named, and adds the one that has registered.
func processesAfter(r control.Registration, incarnation clustermap.Incarnation, earlier []clustermap.Process, named []clustermap.Incarnation) (kept []clustermap.Process) {
	for _, process := range earlier {
		if slices.Contains(named, process.Incarnation) {
			process.Ended = process.Ended || process.Incarnation == r.Ended
			kept = append(kept, process)
		}
	}
	if r.Process.PID == 0 {
		return kept
	}
	r.Process.Incarnation = incarnation
	return append(kept, r.Process)
}

// namedInSets returns the incarnations of node that an in-sync set names, or a former one, or a lapse.
func (s *State) namedInSets(node clustermap.NodeID) (named []clustermap.Incarnation) {
	note := func(members []clustermap.Member) {
		for _, member := range members {
			if member.Node == node && !slices.Contains(named, member.Incarnation) {
				named = append(named, member.Incarnation)
			}
		}
	}
	for _, p := range s.Map.Partitions {
		note(p.InSync)
		note(p.Former)
	}
	for _, lapses := range s.Lapses {
		note(lapses)
	}
	slices.Sort(named)
	return named
}

// endRun files the current run. If the record has no Holds yet, they are picked from candidates.
func (d *DiskRecord) endRun(until clustermap.Version, candidates []clustermap.Incarnation) {
	if d.IntactSince != 0 {
		d.Holds = d.heldOf(candidates)
	}
	d.Until, d.IntactSince = until, 0
	if d.ID != anyDisk {
		d.Earlier = append(d.Earlier, d.Run)
	}
}

// inherit returns what a starting node's folder holds. A folder that is new, or behind
// a mark that its last run reached, holds nothing. Nor does any hold what was written to another meanwhile.
func (d *DiskRecord) inherit(r control.Registration, named []clustermap.Incarnation) (holds []clustermap.Incarnation) {
	if broken.Rule("only a node's last folder is remembered") {
		d.Earlier = d.Earlier[len(d.Earlier)-1:]
	}
	i := slices.IndexFunc(d.Earlier, func(run Run) bool { return run.left(r) && !d.claimed(run, r.Disk) })
	if i < 0 {
		return nil
	}
	if broken.Rule("R7 a folder holds what was written to its copy") {
		i = len(d.Earlier) - 1
	}
	last := d.Earlier[i]
	if last.ID == anyDisk { // that one stays, for the node's own folder if this is a stray
		last.Holds = slices.Concat(r.Holds, last.Holds)
	} else {
		d.Earlier = slices.Delete(d.Earlier, i, i+1)
	}
	last.ID, last.Durable = r.Disk, r.Durable
	d.Earlier = append(d.Earlier, last) // so that it is forgotten last
	for age, incarnation := range slices.Backward(last.Holds) {
		// A request that is still on its way may yet put a recent incarnation in a set.
		if len(last.Holds)-age <= rememberedBoots || slices.Contains(named, incarnation) {
			holds = slices.Insert(holds, 0, incarnation)
		}
	}
	return holds
}

// claimed reports whether a folder has taken up a run of any disk before, and so is held to its own record of it.
func (d *DiskRecord) claimed(run Run, disk uint64) bool {
	return run.ID == anyDisk && slices.ContainsFunc(d.Earlier, func(own Run) bool { return own.ID == disk && own.From == run.From })
}

// forgetRuns makes room. It first gives up the runs that hold nothing that a set names, such as those of a crash loop on an empty disk.
func (d *DiskRecord) forgetRuns(named []clustermap.Incarnation) {
	if len(d.Earlier) <= rememberedRuns {
		return
	}
	useless := slices.IndexFunc(d.Earlier[:rememberedRuns], func(run Run) bool {
		return !slices.ContainsFunc(run.Holds, func(i clustermap.Incarnation) bool { return slices.Contains(named, i) })
	})
	victim := max(useless, 0)
	d.Earlier = slices.Delete(d.Earlier, victim, victim+1)
}

func (e *edit) recordMark(mark NodeMark) {
	if e.Map.Current(mark.Member) {
		disk := &e.Disks[mark.Member.Node-1]
		disk.Durable, disk.Ended = max(disk.Durable, mark.Durable), mark.Ended
	} else if e.exposes(mark) {
		e.disinherit(mark.Member)
	}
}
