package driver

import (
	"context"
	"errors"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
	"lanternfall.example/tallow/internal/proto/resp"
)

var errNeedsTallow = errors.New("tallow: cluster-wide commands are not available with Options.RedisCluster")

// DBSize counts the keys in the cluster.
func (c Caller) DBSize(ctx context.Context) (int64, error) {
	all, err := c.partitions(ctx)
	if err != nil {
		return 0, err
	}
	return all.DBSize(ctx)
}

// RandomKey draws a key. It first counts the keys of every partition.
func (c Caller) RandomKey(ctx context.Context) (key string, found bool, err error) {
	all, err := c.partitions(ctx)
	if err != nil {
		return "", false, err
	}
	return all.RandomKey(ctx)
}

// FlushAll deletes every key, one partition at a time. If only some partitions answer, it fails with ErrUnknown.
func (c Caller) FlushAll(ctx context.Context) error { return c.Flush(ctx, "FLUSHALL") }

// Flush is FlushAll for FLUSHALL or FLUSHIDS.
func (c Caller) Flush(ctx context.Context, name string) error {
	all, err := c.partitions(ctx)
	if err != nil {
		return err
	}
	err = all.Flush(ctx, name)
	partial, isPartial := errors.AsType[keyspace.PartialError](err)
	switch {
	case !isPartial:
		return err
	case errors.Is(partial.Cause, ErrUnknown):
		return partial.Cause
	}
	return &UnknownError{Cause: partial.Cause}
}

// Scan returns some keys and the cursor for the next call. The options are those of SCAN.
func (c Caller) Scan(ctx context.Context, cursor uint64, options ...string) (keys []string, next uint64, err error) {
	all, err := c.partitions(ctx)
	if err != nil {
		return nil, 0, err
	}
	if cursor>>command.ScanCursorBits >= uint64(len(all.IDs)) {
		return nil, 0, Error(keyspace.ErrBadCursor)
	}
	return all.Scan(ctx, cursor, options...)
}

// DoOnPartition runs one partition's share of DBSIZE, RANDOMKEY, SCAN or FLUSHALL.
func (c Caller) DoOnPartition(ctx context.Context, id clustermap.PartitionID, args ...string) (Reply, error) {
	routes, err := c.client.topology(ctx)
	if err != nil {
		return nil, err
	}
	return c.client.await(ctx, c.newPartitionRequest(id, routes.partitionCount(), args))
}

// partitions returns all the cluster's partitions.
func (c Caller) partitions(ctx context.Context) (all keyspace.Partitions, err error) {
	if c.client.options.RedisCluster {
		return all, errNeedsTallow
	}
	routes, err := c.client.topology(ctx)
	if err != nil {
		return all, err
	}
	count := routes.partitionCount()
	all.IDs = make([]clustermap.PartitionID, count)
	for id := range all.IDs {
		all.IDs[id] = clustermap.PartitionID(id)
	}
	all.Ask = func(ctx context.Context, ids []clustermap.PartitionID, args ...string) ([]resp.Value, error) {
		replies := make([]resp.Value, len(ids))
		var requests group
		for i, id := range ids {
			c.client.submit(ctx, c.newPartitionRequest(id, count, args), requests.add(func(reply Reply) (err error) {
				replies[i], err = resp.ParseValue(reply.Clone())
				return err
			}))
		}
		return replies, requests.wait()
	}
	return all, nil
}

func (c Caller) newPartitionRequest(partition clustermap.PartitionID, count int, args []string) *request {
	slot, _ := partition.Slots(count)
	r := newRawRequest(slot, append([]string{"TALLOW", "PARTITION", strconv.Itoa(int(partition))}, args...)...)
	r.turn.Patient = true // one refusal would waste the whole walk
	if command.Lookup([]byte(args[0])).Is(command.Write) {
		r.access, r.lateAt = logged, c.lateAt
	}
	return r
}
