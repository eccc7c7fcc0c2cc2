package importer

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Outside a cluster, a failover by Sentinel or by hand tells the old master nothing at first, and it goes on as if idle.
// The replica that has been promoted does know, before it takes any write. So an import that follows asks the replicas.

const relativePatience = 5 * time.Second

// relatives are the servers that have replicated from the source, or it from them, at any time during the import.
type relatives struct {
	mutex sync.Mutex
	// addresses says of each whether the import has left it for a successor.
	addresses map[string]bool
	// masters are those of them that another has replicated from.
	masters sync.Map
}

var replicaField = regexp.MustCompile(`^ip=([^,]+),port=([1-9]\d*),`) // an import's own link has port 0

func (r *relatives) learn(info serverInfo) {
	if info.isReplica() {
		master := net.JoinHostPort(info["master_host"], info["master_port"])
		r.note(master, false)
		r.masters.Store(master, true)
	}
	for _, value := range info {
		if replica := replicaField.FindStringSubmatch(value); replica != nil {
			r.note(net.JoinHostPort(replica[1], replica[2]), false)
		}
	}
}

func (r *relatives) note(address string, isLeft bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addresses == nil {
		r.addresses = map[string]bool{}
	}
	r.addresses[address] = r.addresses[address] || isLeft
}

// A relative has no info if it could not be asked.
type relative struct {
	address string
	isLeft  bool
	info    serverInfo
}

func (r *relatives) list() (all []relative) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, isLeft := range r.addresses {
		all = append(all, relative{address: address, isLeft: isLeft})
	}
	return all
}

func (s *source) askRelatives(ctx context.Context) []relative {
	all := s.relatives.list()
	var asking sync.WaitGroup
	for i := range all {
		asking.Go(func() { all[i].info = s.askReplication(ctx, all[i].address) })
	}
	asking.Wait()
	return all
}

func (s *source) askReplication(ctx context.Context, address string) serverInfo {
	ctx, cancel := context.WithTimeout(ctx, relativePatience)
	defer cancel()
	server := clientLike(s.masters[0], address, relativePatience)
	defer server.Close()
	text, err := server.Info(ctx, "replication").Result()
	if err != nil {
		return nil
	}
	info := parseInfo(text)
	s.relatives.learn(info)
	return info
}

// clientLike reaches another server with the credentials and the database of one. It does not retry.
func clientLike(known *redis.Client, address string, patience time.Duration) *redis.Client {
	own := known.Options()
	return redis.NewClient(&redis.Options{
		Addr: address, Username: own.Username, Password: own.Password, TLSConfig: own.TLSConfig, DB: own.DB,
		Protocol: own.Protocol, DisableIdentity: true, MaintNotificationsConfig: own.MaintNotificationsConfig,
		MaxRetries: -1, DialerRetries: 1, ReadTimeout: patience,
	})
}

// single returns the server that is read outside a cluster.
func (s *source) single() *redis.Client {
	if successor := s.successor.Load(); successor != nil {
		return successor
	}
	return s.masters[0]
}

// Pipeline goes to the successor, once there is one.
func (s *source) Pipeline() redis.Pipeliner {
	if s.isCluster {
		return s.UniversalClient.Pipeline()
	}
	return s.single().Pipeline()
}

// Close closes the successor's client too.
func (s *source) Close() error {
	s.setSuccessor(nil)
	return s.UniversalClient.Close()
}

func (s *source) setSuccessor(next *redis.Client) {
	if last := s.successor.Swap(next); last != nil {
		_ = last.Close()
	}
}

func (i serverInfo) isMaster() bool { return i["role"] == "master" }

// hearsFrom reports whether a replica is attached to the server, and has acknowledged within relativePatience.
func (i serverInfo) hearsFrom(address string) bool {
	for _, value := range i {
		replica := replicaField.FindStringSubmatch(value)
		_, lag, _ := strings.Cut(value, ",lag=")
		lag, _, _ = strings.Cut(lag, ",")
		if replica != nil && net.JoinHostPort(replica[1], replica[2]) == address && time.Duration(number(lag))*time.Second < relativePatience {
			return true
		}
	}
	return false
}

func (i serverInfo) continues(history string) bool {
	return i["master_replid"] == history || i["master_replid2"] == history
}

// findSuccessor turns to the master that continues a history, if the server in use is gone or no longer does.
func (s *source) findSuccessor(ctx context.Context, history string) {
	if len(s.relatives.list()) == 0 || s.askReplication(ctx, s.single().Options().Addr).continues(history) {
		return
	}
	for _, r := range s.askRelatives(ctx) {
		if r.info.isMaster() && r.info.continues(history) {
			s.relatives.note(s.single().Options().Addr, true)
			s.setSuccessor(clientLike(s.masters[0], r.address, sourceTimeout))
			return
		}
	}
}

// hasAllWrites reports whether another history is known to have branched off the shard's after the last write that Tallow has got.
func (s *shard) hasAllWrites(ctx context.Context, history string) bool {
	return slices.ContainsFunc(s.source.askRelatives(ctx), func(r relative) bool {
		return r.info["master_replid"] == history && r.info.continues(*s.history.Load()) && s.lastWrite.Load() < number(r.info["second_repl_offset"])
	})
}

// checkSoleMaster fails if the writers may have gone to a master that the shard does not follow.
// A replica that is missing may also be dead for good, so it fails the report's verdict and does not hold up the cutover.
func (s *shard) checkSoleMaster(ctx context.Context, report *Report) error {
	all := s.source.askRelatives(ctx)
	for _, r := range all {
		if r.info == nil && !r.isLeft {
			report.warn(r.address + " could not be asked whether it is the source's master now; if it is, its writes are missing")
			if s.source.isMissingReplica(ctx, r.address, all) {
				report.missingReplica = r.address
			}
		} else if r.info.isMaster() && r.info["master_replid"] != *s.history.Load() {
			return fmt.Errorf("the source has two masters, %s and %s; wait for its failover to end, or stop the one that is not in use",
				s.source.single().Options().Addr, r.address)
		}
	}
	return nil
}

// isMissingReplica reports whether a relative has only ever been a replica, and no server hears from it now.
func (s *source) isMissingReplica(ctx context.Context, address string, all []relative) bool {
	_, wasMaster := s.relatives.masters.Load(address)
	return !wasMaster && !slices.ContainsFunc(all, func(r relative) bool { return r.info.hearsFrom(address) }) &&
		!s.askReplication(ctx, s.single().Options().Addr).hearsFrom(address)
}
