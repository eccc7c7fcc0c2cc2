package importer_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// These are Sentinel's steps: it promotes a replica, and only later demotes the old master, if that lives.
func TestFollowThroughAFailoverOutsideACluster(t *testing.T) {
	t.Parallel()
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	for _, fate := range []string{"dies", "is demoted", "takes a last write"} {
		t.Run("the old master "+fate, func(t *testing.T) {
			sample.Do(t, c, "DEL", "gold")
			port, options := testcluster.Ports(t, 2), redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience}
			old := startValkey(t, port, options)
			promoted := startValkey(t, port+1, options, "--replicaof", "127.0.0.1", fmt.Sprint(port))
			do(t, old, words("SET gold 1"), words("WAIT 1 0"))
			f := follow(t, old.Options().Addr, c)
			f.await(verified)
			do(t, promoted, words("REPLICAOF NO ONE"), words("SET gold 2"))
			demote, want := words(fmt.Sprint("REPLICAOF 127.0.0.1 ", port+1)), "2"
			close(f.finish)
			f.await("two masters")
			switch fate {
			case "dies":
				_ = old.Do(t.Context(), "SHUTDOWN", "NOSAVE", "NOW")
				f.awaitSuccess()
			case "is demoted":
				do(t, old, words("PUBLISH __sentinel__:hello news"), words("WAIT 1 0"), demote)
				f.awaitSuccess()
			default:
				want = "3"
				do(t, old, words("SET gold 3"), words("WAIT 1 0"), demote)
				f.awaitFailure("may be newer")
			}
			sample.Check(t, c, []sample.Key{{Name: "gold", Type: "string", Items: []string{want}}})
		})
	}
}

// The replica announces a port on which nothing listens, as it does behind a container's port mapping.
func TestCutoverFailsIfAReplicaOutOfReachHasLeft(t *testing.T) {
	t.Parallel()
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	port, options := testcluster.Ports(t, 3), redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience}
	old := startValkey(t, port, options)
	replica := startValkey(t, port+1, options, "--replicaof", "127.0.0.1", fmt.Sprint(port), "--replica-announce-port", fmt.Sprint(port+2))
	do(t, old, words("SET gold 1"), words("WAIT 1 0"))
	f := follow(t, old.Options().Addr, c)
	f.await("the cutover will end with an error")
	f.await(verified)
	do(t, replica, words("REPLICAOF NO ONE"), words("SET gold 2"))
	close(f.finish)
	f.awaitFailure("if one has been promoted")
}

// The import never learns of the second replica, since it can't ask the first.
func TestCutoverFailsAfterAFailoverBehindAServerOutOfReach(t *testing.T) {
	t.Parallel()
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	port, options := testcluster.Ports(t, 4), redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience}
	old := startValkey(t, port, options)
	startValkey(t, port+1, options, "--replicaof", "127.0.0.1", fmt.Sprint(port), "--replica-announce-port", fmt.Sprint(port+2))
	promoted := startValkey(t, port+3, options, "--replicaof", "127.0.0.1", fmt.Sprint(port+1))
	do(t, old, words("SET gold 1"), words("WAIT 1 0"))
	f := follow(t, old.Options().Addr, c)
	f.await(verified)
	do(t, promoted, words("REPLICAOF NO ONE"), words("SET gold 2"))
	close(f.finish)
	f.awaitFailure("if one has been promoted")
}

// By the cutover, no server names the promoted one.
func TestCutoverWaitsAfterAFailoverToAReplicaOfAReplica(t *testing.T) {
	t.Parallel()
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	port, options := testcluster.Ports(t, 3), redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience}
	old := startValkey(t, port, options)
	startValkey(t, port+1, options, "--replicaof", "127.0.0.1", fmt.Sprint(port))
	do(t, old, words("SET gold 1"), words("WAIT 1 0"))
	promoted := startValkey(t, port+2, options, "--replicaof", "127.0.0.1", fmt.Sprint(port+1))
	testcluster.Eventually(t, func() error { return promoted.Get(t.Context(), "gold").Err() })
	f := follow(t, old.Options().Addr, c)
	f.await(verified)
	do(t, promoted, words("REPLICAOF NO ONE"), words("SET gold 2"))
	close(f.finish)
	f.await("two masters")
	_ = promoted.Do(t.Context(), "SHUTDOWN", "NOSAVE", "NOW")
	f.awaitFailure("if one has been promoted")
}
