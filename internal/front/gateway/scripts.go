package gateway

import (
	"context"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

func newLibrary(cluster *driver.Client) *library.Library {
	return &library.Library{
		Cache:  new(script.Cache),
		Level:  (&knownLevel{cluster: cluster}).get,
		Dating: cluster.Dating,
		Do: func(ctx context.Context, args ...[]byte) (resp.Value, error) {
			reply, err := cluster.Do(ctx, args)
			if err != nil {
				return resp.Value{}, err
			}
			return resp.ParseValue(reply)
		},
	}
}
