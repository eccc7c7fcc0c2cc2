package client

import (
	"context"
	"iter"
)

// The commands here span the cluster. They address partitions, not nodes, so a failover or a move
// can't make them miss a partition or count it twice. They are not atomic across partitions.

// DBSize counts the keys in the cluster.
func (c *Client) DBSize(ctx context.Context) (int64, error) {
	span := c.hook.begin(ctx, "DBSIZE", 1)
	count, err := c.driver.DBSize(ctx)
	return count, span.end(err)
}

// RandomKey draws a key, or returns ErrNull if there is none. It first counts the keys of every partition.
func (c *Client) RandomKey(ctx context.Context) (string, error) {
	span := c.hook.begin(ctx, "RANDOMKEY", 1)
	key, found, err := c.driver.RandomKey(ctx)
	if span.end(err) == nil && !found {
		return "", ErrNull
	}
	return key, err
}

// FlushAll deletes every key, one partition at a time. If only some partitions answer, it fails with ErrUnknown.
func (c *Client) FlushAll(ctx context.Context) error {
	return c.hook.begin(ctx, "FLUSHALL", 1).end(c.driver.FlushAll(ctx))
}

// Scan returns some keys and the cursor for the next call. Start at cursor 0, and stop when it is 0 again.
// Every key that exists throughout is returned. The options are those of SCAN: MATCH, COUNT and TYPE.
func (c *Client) Scan(ctx context.Context, cursor uint64, options ...string) (keys []string, next uint64, err error) {
	span := c.hook.begin(ctx, "SCAN", 1)
	keys, next, err = c.driver.Scan(ctx, cursor, options...)
	return keys, next, span.end(err)
}

// ScanAll walks the whole cluster with Scan, and yields each page of keys. It ends after an error.
func (c *Client) ScanAll(ctx context.Context, options ...string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for cursor := uint64(0); ; {
			keys, next, err := c.Scan(ctx, cursor, options...)
			if !yield(keys, err) || err != nil || next == 0 {
				return
			}
			cursor = next
		}
	}
}
