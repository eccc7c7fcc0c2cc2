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
			if reached, err := levelAt(ctx, cluster, address); err != nil {
				waiting(err)
			} else if reached >= level {
				return nil
			}
		}
	}
	return nil
}

// levelAt returns zero for a node that does not tell, as one of release 0.3 doesn't.
func levelAt(ctx context.Context, cluster *driver.Client, address string) (clustermap.Level, error) {
	node, err := dialNode(ctx, cluster, address, users.Lease)
	if err != nil {
		return 0, err
	}
	defer node.close()
	reply, _ := node.ask(users.Lease, "TALLOW", "LEVEL")
	return clustermap.Level(reply.Int), nil
}
