package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// redeem sends each receipt's block through the gateway and the Go client. It spans slots, and must only ever count the first time.
func redeem(t *testing.T, cluster *testcluster.Cluster, receipts int) {
	t.Helper()
	ctx, own, stock := t.Context(), sample.Connect(t, cluster), redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr})
	defer stock.Close()
	for i := range receipts {
		gems, receipt := fmt.Sprint("gems:", i), strings.Repeat("a store's receipt\r\n", i)+"."
		want := []any{"OK", int64(5), int64(i + 1)}
		testcluster.Eventually(t, func() error {
			block := stock.TxPipeline()
			opened := block.Do(ctx, "ONCEKEY", gems, receipt, "KEEP", 30*24*3600)
			balance, sales := block.IncrBy(ctx, gems, 5), block.Incr(ctx, "sales")
			_, err := block.Exec(ctx)
			if got := []any{opened.Val(), balance.Val(), sales.Val()}; err == nil && !slices.Equal(got, want) {
				t.Fatalf("receipt %d gave %v", i, got)
			}
			return err
		})
		reply, err := own.Multi(ctx, client.Command{"ONCEKEY", gems, receipt, "KEEP", 60}, client.Command{"INCRBY", gems, 5}, client.Command{"INCR", "sales"})
		if !strings.HasSuffix(string(reply), fmt.Sprintf(":5\r\n:%d\r\n", i+1)) {
			t.Fatalf("receipt %d gave the Go client %q, %v", i, reply, err)
		}
		if _, err := own.Once(client.KeptRequestID(receipt, time.Hour)).IncrBy(ctx, gems, 5); !strings.HasPrefix(fmt.Sprint(err), "IDREUSED") {
			t.Fatalf("another command under receipt %d gave %v", i, err)
		}
	}
	if sales := integer(t, own, "INCRBY", "sales", 0); sales != int64(receipts) {
		t.Fatalf("%d receipts made %d sales", receipts, sales)
	}
}

func TestKeptRequestIDsGoWhereverTheDataGoes(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Partitions: 2, Gateway: true})
	redeem(t, source, 10)
	source.KillAll()
	source.StartAll()
	source.WaitHealthy()
	added := source.AddNode()
	testcluster.Eventually(t, func() error { _, err := source.Run("move", "--key", "sales", "--to", added.Name); return err })
	redeem(t, source, 15)

	backup := takeBackup(t, source)
	archiver, archive := startArchive(t, source)
	redeem(t, source, 20)
	awaitCut(t, source)
	archiver.Kill()
	source.KillAll()

	for dir, receipts := range map[string]int{backup: 15, archive: 20} {
		target := testcluster.Start(t, testcluster.Options{Partitions: 8, Gateway: true})
		target.MustRun("restore", dir)
		redeem(t, target, receipts)
		target.KillAll()
	}
}
