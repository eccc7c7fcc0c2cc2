package gateway

import (
	"context"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// AwaitLevel returns once some node says that the cluster has a feature level, or ctx ends. It tells waiting of each failure to ask.
func AwaitLevel(ctx context.Context, options driver.Options, level clustermap.Level, waiting func(error)) error {
	cluster, err := driver.New(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for ; ctx.Err() == nil; pause(ctx) {
		for _, address := range cluster.Addresses() {
			node, err := dialNode(ctx, cluster, address, users.Lease)
			if err != nil {
				waiting(err)
				continue
			}
			reply, err := node.ask(users.Lease, "TALLOW", "LEVEL")
			if node.close(); err == nil && reply.Int >= int64(level) {
				return nil
			}
		}
	}
	return nil
}
