package gateway

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestRequestsOfOneSlotFollowAReferral(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	u, node := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), connect(t, cluster.Primary("wallet").Addr)
	names := requestid.NewGenerator()
	// referred returns an ID as a block leaves it that has met a hot board, and has then been stopped.
	referred := func(name string) string {
		id := "keep-600-" + name
		step := twophase.Step{
			Kind: twophase.Decide, Slot: clustermap.SlotOf("wallet"), Attempt: []byte(names.Next()),
			Identity: twophase.Identity{ID: []byte(id), Key: []byte("wallet")}.OfAnyCommands(),
			Refusal:  resp.AppendError(nil, fmt.Sprintf(`UNKNOWN this block is decided under the request ID keep-600-%s and the key "board"`, names.Next())),
		}
		if reply := node.ask(twophase.Command, "wallet", string(step.AppendPayload(nil, nil))); !strings.Contains(reply, "is decided under") {
			t.Fatal(reply)
		}
		return id
	}
	block := func(id, want string) []string {
		return []string{"MULTI => +OK", "ONCE " + id + " INCR wallet => +QUEUED", "EXEC => " + want}
	}

	id := referred("block")
	u.script(block(id, "*[:1]")...)
	u.script(append(block(id, "*[:1]"), `GET wallet => "1"`)...)
	u.script("ONCE " + id + " INCR wallet => -IDREUSED...")

	id = referred("bare")
	for range 2 {
		u.script("ONCE " + id + " INCR wallet => :2")
	}
	u.script(block(id, "-IDREUSED...")...)

	id = referred("watched")
	u.script("WATCH board => +OK")
	u.script(block(id, "*[:3]")...)
	u.script(append(block(id, "*[:3]"), "INCR wallet => :4")...)

	client, err := driver.New(driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	id = referred("client")
	if reply, err := client.Stream().Once(id).Do(t.Context(), "INCR", "wallet"); !strings.HasPrefix(fmt.Sprint(err), "IDREUSED") {
		t.Errorf("it might have run behind later writes of its stream, and got %q and %v", reply, err)
	}
	for range 2 {
		if reply, err := client.Once(id).Do(t.Context(), "INCR", "wallet"); string(reply) != ":5\r\n" {
			t.Errorf("the Go client got %q and %v", reply, err)
		}
	}
}
