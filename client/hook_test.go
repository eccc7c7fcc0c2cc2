package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/tallowtest"
)

func TestAHookSeesEachCallOnce(t *testing.T) {
	t.Parallel()
	cluster := tallowtest.Start(t, tallowtest.Options{Binary: testcluster.Binary(t)})
	ctx := t.Context()
	var seen []string
	hook := func(given context.Context, call client.Call) func(error) {
		if given != ctx {
			t.Errorf("%s came with another context", call.Name)
		}
		return func(err error) { seen = append(seen, fmt.Sprint(call.Name, " ", call.Commands, " ", err == nil)) }
	}
	c, err := client.Dial(ctx, client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Patient: true, Hook: hook})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	cluster.KillPrimary("k")
	_, _ = c.At("k").Do(ctx, "set", "k", "text")
	_, _ = c.Stream().Do(ctx, []byte("INCR"), "k")
	watching, _ := c.Watch(ctx, "k")
	_, _ = watching.Multi(ctx, client.Command{"GET", "k"}, client.Command{"SET", "elsewhere", 1})
	c.Pipeline(ctx, client.Command{"GET", "k"}, client.Command{"INCR", "k"}, client.Command{"GET", "k"})
	answered := make(chan struct{})
	c.Send(ctx, func(client.Reply, error) { close(answered) }, "GET", "absent")
	<-answered
	_, _ = c.DBSize(ctx)
	type verb string
	for _, args := range []client.Command{{[]string{"ttl", "k"}}, {[][]byte{[]byte("type")}, "k"}, {[]string{}, verb("strlen"), "k"}} {
		_, _ = c.Do(ctx, args...)
	}

	want := []string{"SET 1 true", "INCR 1 false", "WATCH 1 true", "MULTI 2 true", "PIPELINE 3 false", "GET 1 true", "DBSIZE 1 true",
		"TTL 1 true", "TYPE 1 true", "STRLEN 1 true"}
	if !slices.Equal(seen, want) {
		t.Errorf("\n got %q\nwant %q", seen, want)
	}
}
