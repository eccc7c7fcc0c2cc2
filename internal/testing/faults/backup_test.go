package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/admin"
)

// Each round takes a backup beside writers, empties the cluster and restores it.
// Both commands are struck in mid-copy, and must succeed by themselves.
func TestBackupAndRestoreUnderRandomFaults(t *testing.T) {
	seed, rounds := uint64(setting(t, "TALLOW_TEST_SEED", 1)), setting(t, "TALLOW_TEST_ROUNDS", 2)
	t.Parallel()
	r := startRig(t, testcluster.Options{
		Binary: faultyBinary(t), Nodes: 5, Partitions: 8,
		Env: []string{"TALLOW_MEMORY=512MiB", "TALLOW_DROP_AFTER=1s", "TALLOW_AUDIT_INTERVAL=2s", "TALLOW_COPY_RATE=4MiB"},
	})
	r.client = sample.ConnectWith(t, client.Options{Seeds: r.Seeds(), TLS: r.tls, Timeout: testcluster.Patience, Patient: true})
	keys := slices.Concat(sample.Keys(seed, "", 10, 3000), longLists(8))
	sample.Write(t, r.client, keys)
	random := rand.New(rand.NewPCG(seed, 3))
	for round := 0; round < rounds && !t.Failed(); round++ {
		dir := filepath.Join(t.TempDir(), "backup")
		accounts, stop := r.startTransfers(8)
		least := accounts.read()
		sample.Do(t, r.client, "DEL", r.redeemReceipt(round))
		r.strikeDuring(round, random, []string{"backup", dir}, func() bool {
			files, _ := filepath.Glob(filepath.Join(dir, "partition-*"))
			return len(files) > 0
		})
		stop()
		if err := r.client.FlushAll(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.strikeDuring(round, random, []string{"restore", dir}, func() bool {
			var status admin.Status
			_, _ = r.Status(&status)
			return strings.Contains(status.Trouble, "a restore has not finished")
		})
		for earlier := range round + 1 {
			r.redeemReceipt(earlier) // if it ran again, its key would be one too many
		}
		sample.Check(t, r.client, slices.Concat(keys, r.restoredAccounts(least, accounts.read())))
		for i := range accounts {
			sample.Do(t, r.client, "DEL", upKey(i), downKey(i))
		}
	}
	r.expectAuditsAgreed()
}

// redeemReceipt creates a key under a kept request ID, and returns it.
func (r *rig) redeemReceipt(round int) (key string) {
	r.t.Helper()
	key = fmt.Sprint("receipt", round)
	if _, err := r.client.Once(client.KeptRequestID(key, time.Hour)).IncrBy(r.t.Context(), key, 1); err != nil {
		r.t.Fatal(err)
	}
	return key
}

// longLists take several pieces each, and show one that is lost or applied twice.
func longLists(count int) (lists []sample.Key) {
	for number := range count {
		list := sample.Key{Name: fmt.Sprint("queue", number), Type: "list"}
		for i := range 2000 {
			list.Items = append(list.Items, fmt.Sprintf("%0500d", i))
		}
		lists = append(lists, list)
	}
	return lists
}

// strikeDuring runs a command, strikes once it has begun, mends, and requires the command's success.
func (r *rig) strikeDuring(round int, random *rand.Rand, command []string, hasBegun func() bool) {
	r.t.Helper()
	for _, node := range r.Nodes {
		r.inject(node, inject.Faults{SyncDelay: 10 * time.Millisecond}) // so that a restore lasts
	}
	ended := make(chan error, 1)
	go func() { _, err := r.Run(append(command, "--parallel", "2")...); ended <- err }()
	r.await(command[0]+" begins", func() bool { return len(ended) > 0 || hasBegun() })
	time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
	r.t.Logf("%s is still running: %t", command[0], len(ended) == 0)
	r.strikeAtRandom(round, strikesWithout("restart the gateway"), random)
	r.endFaults()
	if err := <-ended; err != nil {
		r.t.Fatal(err)
	}
	r.awaitWhole()
}

// accounts counts the acknowledged transfers between each pair of keys, which add up to zero.
type accounts []atomic.Int64

func upKey(account int) string   { return fmt.Sprintf("{account%d}up", account) }
func downKey(account int) string { return fmt.Sprintf("{account%d}down", account) }

func (a accounts) read() (counts []int64) {
	for i := range a {
		counts = append(counts, a[i].Load())
	}
	return counts
}

// startTransfers returns once each account has had one. Each is repeated under its request ID until it is acknowledged.
func (r *rig) startTransfers(count int) (a accounts, stop func()) {
	a = make(accounts, count)
	ctx, cancel := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	for i := range a {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				once := r.client.Once(client.NewRequestID(time.Now(), fmt.Sprint(time.Now().UnixNano())))
				for ctx.Err() == nil {
					if _, err := once.Multi(r.t.Context(), client.Command{"INCR", upKey(i)}, client.Command{"DECR", downKey(i)}); err == nil {
						a[i].Add(1)
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	r.t.Cleanup(stop)
	r.await("every account has a transfer", func() bool { return !slices.Contains(a.read(), 0) })
	return a, stop
}

// restoredAccounts returns what the accounts' keys must hold, if each pair was taken at one instant of the backup.
func (r *rig) restoredAccounts(least, most []int64) (keys []sample.Key) {
	r.t.Helper()
	for i := range least {
		text, _ := sample.Do(r.t, r.client, "GET", upKey(i)).Text()
		up, _ := strconv.ParseInt(text, 10, 64)
		if up < least[i] || up > most[i]+1 { // the last may have been left in doubt
			r.t.Errorf("account %d has %d transfers; %d were acknowledged before the backup, and %d after it", i, up, least[i], most[i])
		}
		keys = append(keys,
			sample.Key{Name: upKey(i), Type: "string", Items: []string{fmt.Sprint(up)}},
			sample.Key{Name: downKey(i), Type: "string", Items: []string{fmt.Sprint(-up)}})
	}
	return keys
}
