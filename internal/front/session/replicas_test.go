package session

import (
	"bytes"
	"testing"
)

func TestOnlyKnownClientsAreShownMixedRoles(t *testing.T) {
	for greeting, want := range map[string]bool{
		"PING": false,
		"CLIENT SETINFO LIB-NAME go-redis(,go1.26)": true,
		"CLIENT SETINFO LIB-NAME redis-py":          false,
	} {
		s := open(Config{Cluster: true})
		s.Handle(nil, bytes.Fields([]byte(greeting)))
		if converse(t, s, "READONLY", "+OK"); s.BearsMixedRoles() != want {
			t.Errorf("after %s and READONLY, want mixed roles: %t", greeting, want)
		}
	}
}
