// Package adapters has the tests that the adapters for go-redis, ioredis, node-redis and redis-py
// must all pass, on a real cluster. docs/clients.md#adapters says what they promise.
package adapters
