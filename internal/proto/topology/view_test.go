package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// threeNodes returns a map with a partition for each given primary, backed up by the next two nodes.
func threeNodes(primaries ...clustermap.NodeID) *clustermap.Map {
	layout := &clustermap.Map{Cluster: 0xab, Version: 9}
	for id := clustermap.NodeID(1); id <= 3; id++ {
		layout.Nodes = append(layout.Nodes, &clustermap.Node{ID: id, ClientAddr: fmt.Sprintf("host:%d", id)})
	}
	for id, primary := range primaries {
		members := []clustermap.Member{{Node: primary}, {Node: primary%3 + 1}, {Node: (primary+1)%3 + 1}}
		layout.Partitions = append(layout.Partitions,
			&clustermap.Partition{ID: clustermap.PartitionID(id), Leader: members[0], InSync: members})
	}
	return layout
}

// shown decodes a reply, and shortens each node's name to #n.
func shown(t *testing.T, wire []byte) string {
	t.Helper()
	value, err := resp.ParseValue(wire)
	if err != nil {
		t.Fatal(err)
	}
	return strings.NewReplacer(fmt.Sprintf("%032x", 0xab), "", fmt.Sprintf("%08x%024x", 1, 0xab), "r", "0000000", "#").Replace(value.String())
}

func TestReplies(t *testing.T) {
	layout := threeNodes(1, 1, 2, 1)
	layout.Nodes[2].Down = true
	v := NewView(layout, 1)
	node := func(id int) string {
		return fmt.Sprintf(`"nodes" *[%%["id" "#%d" "port" :%[1]d "ip" "host" "endpoint" "host" "role" "master" "replication-offset" :0 "health" "online"]]`, id)
	}
	for _, test := range []struct {
		wire []byte
		want string
	}{
		{v.Slots(resp.RESP2), `*[*[:0 :8191 *["host" :1 "#1"]] *[:8192 :12287 *["host" :2 "#2"]] *[:12288 :16383 *["host" :1 "#1"]]]`},
		{v.Shards(resp.RESP3), `*[%["slots" *[:0 :8191 :12288 :16383] ` + node(1) + `] %["slots" *[:8192 :12287] ` + node(2) + `]]`},
		{v.Nodes(resp.RESP3, Primary), `"#1 host:1@0 myself,master - 0 0 1 connected 0-8191 12288-16383\n#2 host:2@0 master - 0 0 2 connected 8192-12287\n` +
			`#3 host:3@0 master,fail - 0 0 3 disconnected\n"`},
	} {
		if got := shown(t, test.wire); got != test.want {
			t.Errorf("\n got %s\nwant %s", got, test.want)
		}
	}
	if own := v.OwnPartitions(); !slices.Equal(own, []clustermap.PartitionID{0, 1, 3}) {
		t.Errorf("own partitions are %v", own)
	}
	if first, second := v.Slots(resp.RESP2), v.Slots(resp.RESP2); &first[0] != &second[0] {
		t.Error("the reply was encoded twice")
	}
}

func TestStoppingNodeStillListsItself(t *testing.T) {
	layout := threeNodes(1, 2)
	layout.Nodes[2].Stopping = true
	if nodes := shown(t, NewView(layout, 3).Nodes(resp.RESP2, Primary)); !strings.Contains(nodes, "#3 host:3@0 myself,master") {
		t.Errorf("CLUSTER NODES is %s", nodes)
	}
}

func TestEverySlotHasALiveOwnerDuringAFailover(t *testing.T) {
	layout := threeNodes(1, 1, 1, 2)
	layout.Nodes[0].Down = true
	sealing, levelling := layout.Partitions[1], layout.Partitions[2]
	sealing.Phase, sealing.Leader = clustermap.Sealing, clustermap.Member{}
	levelling.Phase, levelling.Leader = clustermap.Levelling, clustermap.Member{Node: 3}

	want := []slotRange{{last: 8191, owner: 2}, {first: 8192, last: 12287, owner: 3}, {first: 12288, last: 16383, owner: 2}}
	if v := NewView(layout, 2); !slices.Equal(v.ranges, want) {
		t.Errorf("got %v, want %v", v.ranges, want)
	} else if info := shown(t, v.Info(resp.RESP2)); !strings.Contains(info, "cluster_state:ok") {
		t.Errorf("CLUSTER INFO is %s", info)
	}
}

// withReadPorts gives node n the read port 10+n.
func withReadPorts(layout *clustermap.Map) *clustermap.Map {
	layout.Level = clustermap.Level6
	for _, node := range layout.Nodes {
		node.ReadPort = 10 + uint16(node.ID)
	}
	return layout
}

const (
	n1, n2     = ` *["host" :1 "#1"]`, ` *["host" :2 "#2"]`
	r1, r2, r3 = ` *["host" :11 "#1r"]`, ` *["host" :12 "#2r"]`, ` *["host" :13 "#3r"]`
)

func TestByDefaultAReadPortIsTheReplicaOfItsOwnNode(t *testing.T) {
	layout := withReadPorts(threeNodes(1, 2))
	layout.Nodes[2].ReadPort = 0
	v := NewView(layout, 1)
	if got, want := shown(t, v.Slots(resp.RESP2)), `*[*[:0 :8191`+n1+r1+`] *[:8192 :16383`+n2+r2+`]]`; got != want {
		t.Errorf("\n got %s\nwant %s", got, want)
	}
	const want = `"#1 host:1@0 master - 0 0 1 connected 0-8191\n#1r host:11@0 myself,slave #1 0 0 1 connected\n` +
		`#2 host:2@0 master - 0 0 2 connected 8192-16383\n#2r host:12@0 slave #2 0 0 2 connected\n#3 host:3@0 master - 0 0 3 connected\n"`
	if got := shown(t, v.Nodes(resp.RESP2, v.RoleAt(11))); got != want || v.RoleAt(1) != Primary {
		t.Errorf("\n got %s\nwant %s", got, want)
	}
}

func TestBackupsFollowTheirPrimary(t *testing.T) {
	layout := withReadPorts(threeNodes(1, 1, 1, 2))
	slices.Reverse(layout.Partitions[1].Backups())
	expect := func(want string) {
		t.Helper()
		if got := shown(t, NewView(layout, 1).WithBackups().Slots(resp.RESP2)); got != want {
			t.Errorf("\n got %s\nwant %s", got, want)
		}
	}
	expect(`*[*[:0 :12287` + n1 + r2 + r3 + `] *[:12288 :16383` + n2 + r1 + r3 + `]]`)
	// One range is left with only n3, so its primary's other ranges list one replica too.
	layout.Partitions[1].InSync = layout.Partitions[1].InSync[:2]
	expect(`*[*[:0 :4095` + n1 + r2 + `] *[:4096 :8191` + n1 + r3 + `] *[:8192 :12287` + n1 + r2 + `] *[:12288 :16383` + n2 + r1 + r3 + `]]`)
	shards := shown(t, NewView(layout, 1).WithBackups().Shards(resp.RESP3))
	if strings.Count(shards, `"master"`) != 4 || strings.Count(shards, `"replica"`) != 4 {
		t.Errorf("CLUSTER SHARDS is %s", shards)
	}
	layout.Nodes[2].Down = true
	expect(`*[*[:0 :4095` + n1 + r2 + `] *[:4096 :8191` + n1 + r1 + `] *[:8192 :12287` + n1 + r2 + `] *[:12288 :16383` + n2 + r1 + `]]`)
	layout.Nodes[1].ReadPort = 0
	expect(`*[*[:0 :12287` + n1 + r1 + `] *[:12288 :16383` + n2 + r1 + `]]`)
	layout.Level = clustermap.Level5
	expect(`*[*[:0 :12287` + n1 + `] *[:12288 :16383` + n2 + `]]`)
}

func TestANodesEpochChangesOnlyWithItsOwnPartitions(t *testing.T) {
	epoch := func(primaries ...clustermap.NodeID) string {
		_, epoch, _ := strings.Cut(shown(t, NewView(threeNodes(primaries...), 1).Info(resp.RESP2)), "cluster_my_epoch")
		return epoch
	}
	if before := epoch(1, 2); before != epoch(1, 3) || before == epoch(1, 1) {
		t.Errorf("the epochs are %s, %s and %s", before, epoch(1, 3), epoch(1, 1))
	}
}
