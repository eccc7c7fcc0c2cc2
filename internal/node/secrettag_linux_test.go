package node

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

func TestSavedMapFollowsASecretThatWasChangedInPlace(t *testing.T) {
	n := nodeOnANewFolder(t)
	n.config.Credentials = peer.Credentials{Secret: "old", Renew: func() peer.Credentials { return peer.Credentials{Secret: "new"} }}
	for _, step := range []func() error{n.loadMap, func() error { return n.saved.write(&clustermap.Map{Cluster: 1}) }, n.loadMap} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	if n.saved.secretTagBefore != tagOf("new") {
		t.Error("the saved map stands for the old secret")
	}
}
