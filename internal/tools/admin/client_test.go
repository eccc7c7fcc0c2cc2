package admin

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// To the controllers, an order that the network held up looks like one that was sent late.
func TestOrderOnALongSilentLinkIsDropped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.init(3, 1)
	must(f.client.Fetch(f.ctx))(t)
	time.Sleep(10 * time.Second)
	order := &failover.Order{Restore: &failover.RestoreStep{To: clustermap.Restore{Attempt: 1, Step: 1}}}
	if _, err := f.client.leader.Ask(f.ctx, &controller.AdminRequest{Order: order}); err == nil {
		t.Error("the order was answered")
	}
	if must(f.client.Fetch(f.ctx))(t).Restore.UnderWay() {
		t.Error("the order closed the cluster")
	}
}

// The client begins at version 10, sees version 20, and then a map that was rebuilt from an earlier one.
func TestClientFollowsARebuildThatLacksNothingItReliedOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		reported, rebuiltFrom clustermap.Version
		isOrder               bool
		restore               clustermap.Restore
		want                  error
	}{
		"no node had the later maps":                         {reported: 10, rebuiltFrom: 10},
		"a node had one of them":                             {reported: 15, rebuiltFrom: 15},
		"a node's map is lost":                               {reported: 15, rebuiltFrom: 14, want: ErrOtherHistory},
		"no node had the first map":                          {rebuiltFrom: 8},
		"the first map's last change to a partition is lost": {rebuiltFrom: 7, want: ErrOtherHistory},
		"the client's order is lost":                         {reported: 10, rebuiltFrom: 19, isOrder: true, want: ErrOtherHistory},
		"another run's restore is lost":                      {reported: 10, rebuiltFrom: 19, restore: clustermap.Restore{Attempt: 1, Step: 1}, want: ErrOtherHistory},
	} {
		client, eras := NewClient(nil, peer.Credentials{}), []clustermap.Era{{ID: 1, From: 1}}
		show := func(m clustermap.Map, have clustermap.Version, isOrder bool) (*Cluster, error) {
			m.Cluster, m.Partitions = 1, []*clustermap.Partition{{Changed: 8}}
			view := &controller.View{Map: m.Since(0), Health: []failover.NodeHealth{{Heard: true, Have: have}}}
			return client.accept(&controller.AdminReply{View: view}, isOrder)
		}
		must(show(clustermap.Map{Version: 10, Eras: eras}, 0, false))(t)
		must(show(clustermap.Map{Version: 20, Eras: eras, Restore: c.restore, Nodes: []*clustermap.Node{{ID: 1, Changed: 20}}}, c.reported, c.isOrder))(t)
		leap := []clustermap.Era{{ID: ^clustermap.EraID(2), From: c.rebuiltFrom + 1}, {ID: 2, From: 1000}}
		found, err := show(clustermap.Map{Version: 1000, Eras: leap}, 1000, false)
		if !errors.Is(err, c.want) || err == nil && (found.Version != 1000 || len(found.Nodes) > 0) {
			t.Errorf("%s: got %+v and the error %v", name, found, err)
		}
	}
}
