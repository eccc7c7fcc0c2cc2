package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestJobIsNotPushedBehindAWriteThatTimedOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 16})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Second}}))
	job := "job"
	for i := 0; cluster.Primary(job) == cluster.Primary("queue"); i++ {
		job = fmt.Sprint("job", i)
	}
	u.awaitValue("queue", "_")
	primary, _ := pauseControllers(t, cluster, job)
	primary.Kill()
	u.send("HSET "+job+" body x", "LPUSH queue "+job)
	if write, push := u.read().String(), u.read().String(); !strings.HasPrefix(write, "-") || !strings.HasPrefix(push, "-TRYAGAIN an earlier") {
		t.Errorf("the write got %s, and the push %s", write, push)
	}
	resumeControllers(cluster)
	u.awaitValue("queue", "_")
}
