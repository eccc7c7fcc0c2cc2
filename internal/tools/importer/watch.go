package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// replicaPatience is a little longer than the 10 s between a primary's pings.
const replicaPatience = 15 * time.Second

// serverInfo holds the fields of one source server's INFO.
type serverInfo map[string]string

func (i serverInfo) isReplica() bool { return i["role"] == "slave" }

func parseInfo(text string) serverInfo {
	info := serverInfo{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info
}

func (i serverInfo) checkSameProcess(now serverInfo) error {
	if i["run_id"] != now["run_id"] {
		return errors.New("it has restarted during the import, or its address leads to more than one server; run the import again")
	}
	return nil
}

// slotsField is added to a cluster node's INFO. It lists the node's own slots, as CLUSTER NODES does.
const slotsField = "own slots"

func ownSlots(nodes string) string {
	const flags, firstSlot = 2, 8
	for line := range strings.Lines(nodes) {
		if fields := strings.Fields(line); len(fields) > firstSlot && strings.Contains(fields[flags], "myself") {
			return strings.Join(fields[firstSlot:], " ")
		}
	}
	return ""
}

type slotSet [clustermap.SlotCount]bool

// add takes slots as CLUSTER NODES lists them.
func (s *slotSet) add(runs string) error {
	for run := range strings.FieldsSeq(runs) {
		from, to, _ := strings.Cut(run, "-")
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(cmp.Or(to, from))
		if firstErr != nil || lastErr != nil {
			return fmt.Errorf("the source is moving a slot, %q; run the import again when that has ended", run)
		}
		for slot := first; slot <= min(last, len(s)-1); slot++ {
			s[slot] = true
		}
	}
	return nil
}

func (s *slotSet) first() clustermap.Slot { return clustermap.Slot(max(slices.Index(s[:], true), 0)) }

// checkCover makes sure that a walk over these servers meets every key of their cluster.
func checkCover(masters []serverInfo) error {
	var covered slotSet
	for _, master := range masters {
		if err := covered.add(master[slotsField]); err != nil {
			return err
		}
	}
	if slices.Contains(covered[:], false) {
		return errSlotsMoved
	}
	return nil
}

var errSlotsMoved = errors.New("slots of the source have changed their master, so keys may have been missed; run the import again")

// inspect returns a server's state, unless the server knows that its data may be stale or incomplete.
func (s *source) inspect(ctx context.Context, server *redis.Client) (serverInfo, error) {
	text, err := server.Info(ctx).Result()
	if err != nil {
		return nil, err
	}
	info := parseInfo(text)
	if info.isReplica() && info["master_link_status"] != "up" {
		return nil, errors.New("it is a replica whose link to its primary is down, so its data may be stale; import from the primary")
	}
	if !s.isCluster {
		return info, nil
	}
	// A slot without a master would otherwise pass for an empty one.
	text, err = server.ClusterInfo(ctx).Result()
	if err != nil {
		return nil, err
	} else if !strings.Contains(text, "cluster_slots_ok:16384") {
		return nil, errors.New("not every slot of its cluster is served")
	}
	text, err = server.ClusterNodes(ctx).Result()
	info[slotsField] = ownSlots(text)
	return info, err
}

// inspectAll returns the state of each of the masters. It fails if they are not the processes that the import
// began with, or have other slots. Given an earlier state, it waits until that of a replica is newer.
func (s *source) inspectAll(ctx context.Context, earlier []serverInfo) (all []serverInfo, err error) {
	for i, master := range s.masters {
		var info serverInfo
		if earlier == nil {
			if info, err = s.inspect(ctx, master); err == nil && s.first != nil && info.isReplica() {
				if current, failure := s.inspectAsOfPrimary(ctx, master, info); failure == nil { // one that lasts is reported after the comparison
					info = current
				}
			}
		} else {
			info, err = s.inspectOnceCurrent(ctx, master, earlier[i])
		}
		if err == nil && s.first != nil {
			if err = s.first[i].checkSameProcess(info); info[slotsField] != s.first[i][slotsField] {
				err = cmp.Or(err, errSlotsMoved)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("source %s: %w", master.Options().Addr, err)
		}
		all = append(all, info)
	}
	if s.isCluster {
		return all, checkCover(all)
	}
	return all, nil
}

// An activity is what the source's counters say of its writes over some time.
type activity int

const (
	still activity = iota
	// hidden means that a save has reset the count.
	hidden
	written
)

// activitySince tells whether the source has been written to since inspectAll returned before.
// A comparison alone can't tell, since a key may change after its turn.
func (s *source) activitySince(ctx context.Context, before []serverInfo) (most activity, err error) {
	after, err := s.inspectAll(ctx, before)
	for i := range after {
		most = max(most, activityBetween(before[i], after[i]))
	}
	return most, err
}

// inspectOnceCurrent waits until a replica has received something since before, and then all that its primary
// has. Its link shows as up for a minute after it is cut, and for ever if it follows a replica that is cut off.
func (s *source) inspectOnceCurrent(ctx context.Context, server *redis.Client, before serverInfo) (serverInfo, error) {
	info, err := s.awaitOffset(ctx, server, before.offset()+1, "has heard nothing from its primary")
	if err != nil || !info.isReplica() {
		return info, err
	}
	return s.inspectAsOfPrimary(ctx, server, info)
}

// inspectAsOfPrimary waits until a replica has all that its primary has, and takes that one's counters
// of writes for its own. A replica counts its primary's expiries too, since they reach it as deletions.
func (s *source) inspectAsOfPrimary(ctx context.Context, server *redis.Client, info serverInfo) (serverInfo, error) {
	primary, err := inspectPrimary(ctx, server, info)
	failure, ofNetwork := errors.AsType[*net.OpError](err)
	if connected := !ofNetwork || failure.Op != "dial"; connected && errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, fmt.Errorf("it is a replica whose primary is slow to answer, so the copy may be stale: %w", err)
	}
	s.primaryUnasked = s.primaryUnasked || err != nil // it may be on a private network, or have another password
	info, err = s.awaitOffset(ctx, server, primary.offset(), "has not caught up with its primary")
	if err == nil && primary["master_replid"] == info["master_replid"] && info["slave_read_only"] == "1" {
		for _, field := range []string{changesField, saveTimeField, savesField} {
			info[field] = primary[field]
		}
	}
	return info, err
}

func (i serverInfo) offset() int64 {
	offset, _ := strconv.ParseInt(i["master_repl_offset"], 10, 64)
	return offset
}

// inspectPrimary asks the head of a replica's chain, with the replica's own credentials.
func inspectPrimary(ctx context.Context, replica *redis.Client, info serverInfo) (serverInfo, error) {
	const longestChain = 8
	for hops := 0; info.isReplica() && hops < longestChain; hops++ {
		primary := clientLike(replica, net.JoinHostPort(info["master_host"], info["master_port"]), replicaPatience)
		text, err := primary.Info(ctx).Result()
		_ = primary.Close()
		if err != nil {
			return nil, err
		}
		info = parseInfo(text)
	}
	return info, nil
}

func (s *source) awaitOffset(ctx context.Context, server *redis.Client, offset int64, failure string) (serverInfo, error) {
	deadline := time.Now().Add(replicaPatience)
	for {
		info, err := s.inspect(ctx, server)
		if err != nil || !info.isReplica() || info.offset() >= offset {
			return info, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("it is a replica that %s for %s, so the copy may be stale; "+
				"run FLUSHALL in Tallow, and import from the primary", failure, replicaPatience)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

const changesField, saveTimeField, savesField = "rdb_changes_since_last_save", "rdb_last_save_time", "rdb_saves"

// activityBetween goes by the server's count of unsaved changes, which each save resets.
func activityBetween(before, after serverInfo) activity {
	differs := func(field string) bool { return before[field] != after[field] }
	saved := differs(saveTimeField) || differs(savesField)
	switch {
	case differs("master_replid"): // it follows another primary
		return written
	case saved: // what is left may be from between the save's start and the comparison's
		return hidden
	case differs(changesField):
		return written
	}
	return still
}
