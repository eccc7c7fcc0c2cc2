package faults

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestAbandonedLockIsFreedWhileItsNodeIsCutFromThePivots(t *testing.T) {
	t.Parallel()
	const pivot, wallet = "a", "b"
	r := startRig(t, testcluster.Options{Partitions: 2})
	r.lead(pivot, r.Nodes[0])
	r.lead(wallet, r.Nodes[1])
	r.WaitHealthy()
	r.network.cut(r.Nodes[0].Name, r.Nodes[1].Name)

	var share command.Block
	incr, _ := command.Parse([][]byte{[]byte("INCR"), []byte(wallet)})
	if err := share.Add(incr); err != nil {
		t.Fatal(err)
	}
	atWallet := func(args ...any) (reply string) {
		testcluster.Eventually(t, func() (err error) {
			primary := redis.NewClient(&redis.Options{Addr: r.Primary(wallet).Addr, TLSConfig: r.tls, ReadTimeout: -1})
			defer primary.Close()
			reply, err = primary.Do(t.Context(), args...).Text()
			return err
		})
		return reply
	}
	step := twophase.Step{
		Kind: twophase.Prepare, Slot: clustermap.SlotOf(wallet), Pivot: clustermap.SlotOf(pivot), Attempt: []byte(requestid.NewGenerator().Next()),
	}
	vote, err := twophase.ParseAnswer([]byte(atWallet(twophase.Command, wallet, step.AppendPayload(nil, &share))))
	if hasLocked := vote.Outcome == twophase.Agreed || vote.Outcome == twophase.Ended; err != nil || !hasLocked { // a repeat may follow the sweep
		t.Fatalf("the vote is %v, %v", vote.Outcome, err)
	}
	if kind := atWallet("TYPE", wallet); kind != "none" {
		t.Errorf("the wallet is a %s", kind)
	}
}
