package node_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The longer members make pages that are streamed, unless an increment has passed them.
func TestEachPageOfAPipelineShowsJustTheIncrementsBeforeIt(t *testing.T) {
	const members, rounds = 3, 100
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=512MiB"}})
	plain := settlePrimary(t, cluster, "{k}")
	for _, length := range []int{8, command.MaxMemberBytes / 2} {
		board, top := fmt.Sprint("{k}", length), ""
		for i := range members {
			top = fmt.Sprintf("%0*d", length, i)
			requireReply(t, plain, "1", "ZADD", board, 0, top)
		}
		pipeline := plain.Pipeline()
		var pages []*redis.ZSliceCmd
		for range rounds {
			pages = append(pages, pipeline.ZRevRangeWithScores(t.Context(), board, 0, members-1))
			pipeline.ZIncrBy(t.Context(), board, 1, top)
		}
		if _, err := pipeline.Exec(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i, page := range pages {
			if got := page.Val(); len(got) != members || got[0].Member != top || got[0].Score != float64(i) {
				t.Fatalf("with members of %d bytes, page %d is %.20v", length, i, got)
			}
		}
	}
}
