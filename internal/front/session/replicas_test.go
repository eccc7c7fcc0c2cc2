package session

import (
	"bytes"
	"testing"
)

func TestOnlyKnownClientsAreShownMixedRoles(t *testing.T) {
	for greeting, want := range map[string]bool{
		"PING":      true,
		"READWRITE": false,
		"CLIENT SETINFO LIB-NAME go-redis(,go1.26)": true,
		"CLIENT SETINFO LIB-NAME redis-py":          false,
		"CLIENT SETINFO LIB-VER 7.4.0":              false,
		"CLIENT SETNAME ioredis-cluster(refresher)": false,
		"INFO": false,
	} {
		s := open(Config{Cluster: true})
		converse(t, s, "READONLY", "+OK")
		if s.Handle(nil, bytes.Fields([]byte(greeting))); s.BearsMixedRoles() != want {
			t.Errorf("after %s, want %t", greeting, want)
		}
	}
}
