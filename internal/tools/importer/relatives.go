package importer

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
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
	// addresses says of each whether the import has left it for a successor, and it has not returned as a replica.
	addresses map[string]bool
}

var replicaField = regexp.MustCompile(`^ip=([^,]+),port=([1-9]\d*),`) // an import's own link has port 0

func (r *relatives) learn(info serverInfo) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addresses == nil {
		r.addresses = map[string]bool{}
	}
	// A replica may still name a master that has been left.
	if master := net.JoinHostPort(info["master_host"], info["master_port"]); info.isReplica() && !r.addresses[master] {
		r.addresses[master] = false
	}
	for _, value := range info {
		if replica := replicaField.FindStringSubmatch(value); replica != nil {
			r.addresses[net.JoinHostPort(replica[1], replica[2])] = false
		}
	}
}

func (r *relatives) leave(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addresses[address] = true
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

// askRelatives also asks those that the answers name.
func (s *source) askRelatives(ctx context.Context) (all []relative) {
	for {
		unasked := slices.DeleteFunc(s.relatives.list(), func(r relative) bool {
			return slices.ContainsFunc(all, func(asked relative) bool { return asked.address == r.address })
		})
		if len(unasked) == 0 {
			return all
		}
		var asking sync.WaitGroup
		for i := range unasked {
			asking.Go(func() { unasked[i].info = s.askReplication(ctx, unasked[i].address) })
		}
		asking.Wait()
		all = append(all, unasked...)
	}
}

// outOfReach returns the addresses of those that could have become the master unseen, as could any server behind them.
func outOfReach(all []relative) (addresses []string) {
	for _, r := range all {
		if r.info == nil && !r.isLeft {
			addresses = append(addresses, r.address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// meetRelatives tells the operator of those that are out of reach while there is time to mend that.
func (f *follower) meetRelatives(ctx context.Context) {
	f.source.relatives.learn(f.source.first[0])
	for _, address := range outOfReach(f.source.askRelatives(ctx)) {
		f.progress("cannot ask the source's server " + address + " for its role; unless that changes, the cutover will end with an error")
	}
}

// watchRelatives learns of the replicas' own replicas, which nobody names once they have been promoted.
func (s *source) watchRelatives(ctx context.Context) {
	for pause(ctx, relativePatience); ctx.Err() == nil; pause(ctx, relativePatience) {
		s.askRelatives(ctx)
	}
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
			s.relatives.leave(s.single().Options().Addr)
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
// A server that is out of reach may also be dead for good, so it fails the report's verdict and does not hold up the cutover.
func (s *shard) checkSoleMaster(ctx context.Context, report *Report) error {
	all := s.source.askRelatives(ctx)
	for _, r := range all {
		if r.info.isMaster() && r.info["master_replid"] != *s.history.Load() {
			return fmt.Errorf("the source has two masters, %s and %s; wait for its failover to end, or stop the one that is not in use",
				s.source.single().Options().Addr, r.address)
		}
	}
	report.outOfReach = outOfReach(all)
	return nil
}
