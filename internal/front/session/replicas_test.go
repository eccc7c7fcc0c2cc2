package session

import (
	"bytes"
	"testing"
)

func TestOnlyKnownClientsAreShownMixedRoles(t *testing.T) {
	for greeting, want := range map[string]struct{ bears, ignores bool }{
		"PING": {},
		"CLIENT SETINFO LIB-NAME go-redis(,go1.26)": {bears: true, ignores: true},
		"CLIENT SETINFO LIB-NAME redis-py":          {ignores: true},
		"CLIENT SETNAME ioredis-cluster(refresher)": {ignores: true},
	} {
		s := open(Config{Cluster: true})
		if s.Handle(nil, bytes.Fields([]byte(greeting))); s.IgnoresReplicas() != want.ignores {
			t.Errorf("after %s, want %+v", greeting, want)
		}
		if converse(t, s, "READONLY", "+OK"); s.IgnoresReplicas() || s.BearsMixedRoles() != want.bears {
			t.Errorf("after %s and READONLY, want replicas, and mixed roles: %t", greeting, want.bears)
		}
	}
}
