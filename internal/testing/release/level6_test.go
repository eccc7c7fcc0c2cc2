package release

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// This file has what releases store from feature level 6 on.

const (
	// standbyDir has the folders of a standby that was killed once it had all of its source's contents.
	standbyDir = "standby"
	feedName   = "ledger"
	feedKey    = "tallow-feed:{" + feedName + ".0}"
	fedPattern = "*{fed}*"
	// keptFor is the longest that a request ID can be kept, in seconds.
	keptFor = 366 * 24 * 3600
)

// addFeed must come before addLevel6.
func (want *contents) addFeed(cluster *testcluster.Cluster) {
	cluster.MustRun("feed", "create", feedName, "--match", fedPattern)
	want.AnsweredKeys++
	want.HasFeed = true
	want.Kept, want.KeptUntil = new(contents), time.Now().Add(keptFor*time.Second-time.Hour)
}

// addLevel6 writes a function library, a purchase and a match under kept request IDs, and changes for the feed.
func (want *contents) addLevel6(t *testing.T, c *client.Client, prefix string) {
	name := prefix[:len(prefix)-1]
	sample.Do(t, c, "FUNCTION", "LOAD", fmt.Sprintf(`#!lua name=%[1]s
redis.register_function('%[1]s_add', function(keys) return redis.call('INCRBY', keys[1], 7) end)
redis.register_function{function_name='%[1]s_name', callback=function() return '%[1]s' end, flags={'no-writes'}}`, name))
	wallet, board, wins := prefix+"{fed}wallet", prefix+"board", prefix+"wins"
	sample.Do(t, c, "FCALL", name+"_add", 1, wallet)
	sample.Do(t, c, "SET", prefix+"{fed}owner", "ann", "IFNE", "zoe")

	kept := func(text string) string { return fmt.Sprintf("keep-%d-%s%s", keptFor, prefix, text) }
	r := request{ID: kept("receipt"), Key: wallet}
	var err error
	r.Reply, err = c.Once(r.ID).IncrBy(t.Context(), r.Key, 1)
	check(t, err)
	sample.Do(t, c, "INCRBY", wallet, 10)
	want.Kept.Requests = append(want.Kept.Requests, r)
	match := storedBlock{ID: kept("match"), Commands: [][]string{{"ZINCRBY", board, "5", "ann"}, {"INCR", wins}}}
	match.Reply = match.send(t, c)
	want.Kept.Blocks = append(want.Kept.Blocks, match)

	want.FedRecords += 4
	testcluster.Eventually(t, func() error { return expectFedRecords(t, c, want.FedRecords) })
	for _, line := range []string{
		"FCALL_RO " + name + "_name 0", "GET " + wallet, "GET " + prefix + "{fed}owner", "ZSCORE " + board + " ann", "GET " + wins,
		fmt.Sprint("XRANGE ", feedKey, " - + COUNT ", want.FedRecords),
	} {
		want.Answers = append(want.Answers, answer{line, sample.Do(t, c, words(line)...).String()})
	}
	want.AnsweredKeys += 4
}

func expectFedRecords(t *testing.T, c *client.Client, want int64) error {
	if got, _ := sample.Do(t, c, "XLEN", feedKey).Int(); got != want {
		return fmt.Errorf("the feed has %d records, want %d", got, want)
	}
	return nil
}

// checkFeedGoesOn expects one record for one more change, and no gap before it.
func (want *contents) checkFeedGoesOn(t *testing.T, c *client.Client) {
	t.Helper()
	if !want.HasFeed {
		return
	}
	sample.Do(t, c, "SET", "{fed}later", 1)
	testcluster.Eventually(t, func() error { return expectFedRecords(t, c, want.FedRecords+1) })
	last := sample.Do(t, c, "XREVRANGE", feedKey, "+", "-", "COUNT", 1).String()
	if !strings.Contains(last, "{fed}later") {
		t.Errorf("the feed's last record is %s", last)
	}
}

func startStandby(t *testing.T, source *testcluster.Cluster) *testcluster.Cluster {
	standby := testcluster.Start(t, testcluster.Options{Partitions: partitions, Env: lastingIDs})
	standby.MustRun("standby", "follow", source.ControllerList())
	return standby
}

// saveStandby kills it once it has caught up, and copies its folders.
func saveStandby(t *testing.T, standby *testcluster.Cluster, dir string) {
	since := time.Now().Add(time.Second).UnixMilli()
	testcluster.Eventually(t, func() error {
		var status struct {
			Standby struct {
				Instant int64 `json:"instant_ms"`
			}
		}
		if _, err := standby.Status(&status); err != nil || status.Standby.Instant < since {
			return fmt.Errorf("the standby's instant is %d (%w)", status.Standby.Instant, err)
		}
		return nil
	})
	standby.KillAll()
	copyFolders(t, standby, filepath.Join(dir, standbyDir))
}

func TestStandbysFoldersArePromotedWhole(t *testing.T) {
	eachArchive(t, func(t *testing.T, dir string, want contents) {
		if _, err := os.Stat(filepath.Join(dir, standbyDir)); err != nil {
			t.Skip("this release had no standby")
		}
		standby := startOnFolders(t, filepath.Join(dir, standbyDir))
		testcluster.Eventually(t, func() error {
			_, _ = standby.Run("clock", "accept") // which it asks for once the folders are over a day old
			_, err := standby.Run("standby", "promote", "--accept-data-loss")
			return err
		})
		standby.WaitHealthy()
		want.check(t, sample.Connect(t, standby))
		expectNothingSetAside(t, standby)
	})
}
