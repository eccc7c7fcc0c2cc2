package queues

import (
	"testing"
	"time"
)

func TestExpiriesOfFieldsGoWhereverTheirHashDoes(t *testing.T) {
	cluster := startCluster(t)
	c, p := dialClient(t, cluster), connect(t, cluster.Gateway)
	fill := func(key string, lifetime time.Duration) {
		const script = "for i = 1, 600 do redis.call('hsetex', KEYS[1], 'px', ARGV[1] + i % 50, 'fields', 1, i, ('v'):rep(300)) end return 1"
		if _, err := c.Do(t.Context(), "EVAL", script, 1, key, lifetime.Milliseconds()); err != nil {
			t.Fatal(err)
		}
		p.send("HSET " + key + " lasting 1").expect(":1")
	}
	fill("q", time.Hour)
	first := once("HSETEX q FNX EX 9000 FIELDS 1 once 1")
	expiries := p.send(first, "HEXPIRIES q").expect(":1").read()
	p.send("COPY q b", "DEL q", "RENAME b q", "HEXPIRIES q").expect(":1", ":1", "+OK", expiries)
	cluster.MustRun("move", "--key", "q", "--to", cluster.Locate("q").Backups[0])
	p.eventually("HEXPIRIES q", expiries)

	dir := t.TempDir()
	fill("quick", 2*time.Second) // which usually outlasts the backup, so that whole batches of a restore have expired
	cluster.MustRun("backup", dir)
	p.eventually("HKEYS quick", `*["lasting"]`)
	for _, restore := range [][]string{{"restore", dir}, {"restore", dir, "--match", "q*", "--yes"}} {
		p.send("FLUSHALL").expect("+OK")
		cluster.MustRun(restore...)
		p.eventually("HLEN q", ":602")
		p.eventually("HKEYS quick", `*["lasting"]`)
		p.send("HEXPIRIES q").expect(expiries)
	}

	cluster.WaitHealthy()
	cluster.Primary("q").Kill()
	p.eventually(first, ":1")
	p.send("HEXPIRIES q", "HPEXPIRE q 1 XX FIELDS 1 600").expect(expiries, "*[:1]")
	p.eventually("HLEN q", ":601")
}
