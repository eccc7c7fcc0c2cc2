package queues

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const counting = "EVAL return{redis.call('incr',KEYS[1]),redis.call('publish',ARGV[1],'m')} "

func TestScriptsKnowOfSubscribers(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	connect(t, cluster.Gateway).send("SUBSCRIBE news", "PSUBSCRIBE new*", "PSUBSCRIBE job:*").expect("*", "*", "*")
	connect(t, cluster.Primary("q")).send("SUBSCRIBE news", "SSUBSCRIBE q").expect("*", "*")
	atEachDoor(t, cluster, "each question", func(_ *testing.T, open func() *plain) {
		p := open()
		for call, want := range map[string]string{
			"'publish','news','m'": ":3", "'spublish','q','m'": ":1", "'publish','void','m'": ":0",
			"'pubsub','numsub','news','void'": `*["news" :2 "void" :0]`, "'pubsub','shardnumsub','q'": `*["q" :1]`, "'pubsub','numsub'": "*[]",
			"'pubsub','channels'": `*["news"]`, "'pubsub','shardchannels','?'": `*["q"]`, "'pubsub','numpat'": ":2",
			"'pubsub','help'": "-ERR unknown subcommand",
		} {
			script := " return(redis.call(" + call + ")) "
			p.send("EVAL"+script+"1 q", "EVAL"+script+"0").expect(want, want)
			p.run(multi("EVAL"+script+"1 q", "PUBLISH news m"), "*["+want)
			if strings.HasPrefix(call, "'pubsub'") {
				p.send("EVAL_RO"+script+"1 q", "SET q 0", "EVAL_RO"+script+"1 q", "DEL q").expect(want, "+OK", want, ":1")
			}
		}
		p.run(multi("PUBSUB NUMPAT"), "-EXECABORT")
	})
	atEachDoor(t, cluster, "a pipeline runs once and in order", func(_ *testing.T, open func() *plain) {
		pipeline, want := []string{"DEL q"}, []string{":"}
		for i := range 20 {
			pipeline = append(pipeline, fmt.Sprint(counting, "1 q job:", i), "INCR q")
			want = append(want, fmt.Sprintf("*[:%d :1]", 2*i+1), fmt.Sprint(":", 2*i+2))
		}
		open().send(pipeline...).expect(want...)
	})
	atEachDoor(t, cluster, "channels that differ from run to run", func(_ *testing.T, open func() *plain) {
		p := open()
		for _, name := range []string{"math.random(1e9)", "redis.call('time')[2]", "redis.call('spop','{q}set')"} {
			p.send(`EVAL string.rep('x',5000):gsub('()',function(i)redis.call('sadd','{q}set',i)end) 1 q`).expect("_")
			p.send("EVAL return(redis.call('publish','job:'.." + name + ",'m')) 1 q").expect(":1")
		}
		p.send("SET q 0").expect("+OK")
		const rivals, each = 4, 5
		var all []*plain
		for range rivals {
			all = append(all, open().send(slices.Repeat([]string{"EVAL return(redis.call('publish','job:'..redis.call('incr','q'),'m')) 1 q"}, each)...))
		}
		for _, rival := range all {
			rival.expect(slices.Repeat([]string{":1"}, each)...)
		}
		p.send("GETDEL q").expect(fmt.Sprintf(`"%d"`, rivals*each))
	})
	t.Run("across slots", func(t *testing.T) {
		p, subscriber := connect(t, cluster.Gateway), connect(t, cluster.Gateway).send("SUBSCRIBE once").expect("*")
		const storing = "EVAL return(redis.call('incrby',KEYS[1],10*redis.call('publish','once',KEYS[1]))) "
		p.run(multi(storing+"1 a", storing+"1 b", "COPY b c", "PUBLISH once end"), "*[:10 :10 :1 :1]")
		p.send("MGET a b c").expect(`*["10" "10" "10"]`)
		p.send("EVAL return(redis.call('pubsub','numsub','once')) 2 a b", "PUBLISH once last").expect(`*["once" :1]`, ":1")
		subscriber.expect("*", "*", "*", message("once", "last"))
	})
	t.Run("too many channels", func(t *testing.T) {
		const script = "EVAL redis.call('set','big',1);string.rep('x',300):gsub('()',function(i)redis.call('pubsub','numsub',('c'):rep(4000)..i)end) 1 big"
		connect(t, cluster.Gateway).send(script).expect("-ERR a script may learn").send("EXISTS big").expect(":0")
	})
}
