package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/adapters/goredis"
	"lanternfall.example/tallow/client"
)

// A route is one way to reach a system.
type route struct {
	system *system
	// send runs commands as one pipeline, and returns the first error.
	send func(ctx context.Context, commands [][]any) error
	// subscribe returns once a channel's messages will arrive. Each call of receive waits for one, until ctx ends.
	subscribe func(ctx context.Context, channel string) (receive func() error, err error)
	// spansSlots says that the route itself splits an MGET or MSET by slot.
	spansSlots bool
}

const patience = time.Minute

// connections is enough for every caller and listener to have one.
const connections = 200

func clusterClient(s *system) *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: s.nodes(), ReadTimeout: patience, PoolSize: connections})
}

func viaCluster(s *system) route { return viaStockClient(s, clusterClient(s)) }

func viaAdapter(s *system) route { return viaStockClient(s, goredis.Adapt(clusterClient(s))) }

func viaGateway(s *system) route {
	r := viaStockClient(s, redis.NewClient(&redis.Options{Addr: s.addresses["gateway"], ReadTimeout: patience, PoolSize: connections}))
	r.spansSlots = true
	return r
}

func viaStockClient(s *system, c redis.UniversalClient) route {
	return route{system: s, send: stockSender(c), subscribe: func(ctx context.Context, channel string) (func() error, error) {
		subscription := c.Subscribe(ctx, channel)
		context.AfterFunc(ctx, func() { _ = subscription.Close() })
		receive := func() error {
			_, err := subscription.Receive(ctx)
			return err
		}
		return receive, receive()
	}}
}

func isKey(word any) bool { return strings.HasPrefix(word.(string), keyStart) }

// splitByKey turns MGET or MSET into a command for each key, as the users of a cluster client must.
func splitByKey(commands [][]any) (split [][]any) {
	for _, words := range commands {
		for _, word := range words[1:] {
			if isKey(word) {
				split = append(split, []any{words[0]})
			}
			split[len(split)-1] = append(split[len(split)-1], word)
		}
	}
	return split
}

func stockSender(c redis.UniversalClient) func(context.Context, [][]any) error {
	return func(ctx context.Context, commands [][]any) error {
		pipeline := c.Pipeline()
		for _, words := range commands {
			command := redis.NewCmd(ctx, words...)
			command.SetFirstKeyPos(int8(slices.IndexFunc(words, isKey)))
			_ = pipeline.Process(ctx, command) // only queues it
		}
		results, _ := pipeline.Exec(ctx)
		for _, result := range results {
			if err := result.Err(); err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
		}
		return nil
	}
}

func viaGoClient(s *system, c *client.Client) route {
	subscribe := func(ctx context.Context, channel string) (func() error, error) {
		subscription, err := c.Subscribe(ctx, client.Channel(channel))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, subscription.Close)
		return func() error {
			_, err := subscription.Receive(ctx)
			return err
		}, nil
	}
	return route{system: s, subscribe: subscribe, send: func(ctx context.Context, commands [][]any) error {
		pipeline := make([]client.Command, len(commands))
		for i, words := range commands {
			pipeline[i] = words
		}
		for _, result := range c.Pipeline(ctx, pipeline...) {
			if result.Err != nil {
				return result.Err
			}
		}
		return nil
	}}
}

// withScripts loads Valkey's stand-ins, and returns a route that calls them in place of the commands that it lacks.
func withScripts(ctx context.Context, valkey route) (route, error) {
	loader := clusterClient(valkey.system)
	defer loader.Close()
	hashes := map[any]string{}
	for name, script := range scripts {
		var err error
		if hashes[name], err = loader.ScriptLoad(ctx, script).Result(); err != nil {
			return valkey, err
		}
	}
	scripted := valkey
	scripted.send = func(ctx context.Context, commands [][]any) error {
		for i, words := range commands {
			if hash, found := hashes[words[0]]; found {
				commands[i] = append([]any{"EVALSHA", hash, "1"}, words[1:]...)
			}
		}
		return valkey.send(ctx, commands)
	}
	return scripted, nil
}
