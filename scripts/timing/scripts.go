package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"
)

const updateScript = `return redis.call('ZINCRBY', KEYS[1], ARGV[1], ARGV[2])`

// timedScripts are loaded on both systems. In a case, "$" and the name stand for the digest.
var timedScripts = map[string]*redis.Script{
	"update": redis.NewScript(updateScript),
	"rank":   redis.NewScript(`return redis.call('ZREVRANK', KEYS[1], ARGV[1])`),
	"json":   redis.NewScript(`return #cjson.decode(cjson.encode(redis.call('ZRANGE', KEYS[1], 0, -1, 'WITHSCORES')))`),
	"long":   redis.NewScript(helperFunctions() + updateScript),
}

// helperFunctions returns 20 KB of them, such as a job queue's scripts begin with.
func helperFunctions() string {
	var text strings.Builder
	for i := range 40 {
		for line := range 3 {
			fmt.Fprintf(&text, "-- This comment is about as hard to compress as real ones: %s\n", redis.NewScript(fmt.Sprint(i, line)).Hash())
		}
		fmt.Fprintf(&text, `local function helper%d(key, id)
			if redis.call('EXISTS', key .. ':%[1]d:' .. id) == 1 then return cjson.decode(redis.call('HGET', key, 'field%[1]d')) end
			return {id = id, attempts = %[1]d}
		end`+"\n", i)
	}
	return text.String()
}

func loadTimedScripts(ctx context.Context, s *system) error {
	loader := clusterClient(s)
	defer loader.Close()
	for _, script := range timedScripts {
		if err := script.Load(ctx, loader).Err(); err != nil {
			return err
		}
	}
	return nil
}
