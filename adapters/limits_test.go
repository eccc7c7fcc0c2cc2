package adapters

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The nodes are small, so that a plain write can pass the limit of one command.
func TestNoJobLacksTheDataThatALimitHasStopped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_MEMORY=256MiB"}})
	scene{play: func(b bench) {
		for _, s := range limits {
			if s.suits(b.to) {
				b.Run(s.name, func(t *testing.T) { s.play(bench{t, b.to, b.obey, b.proxies, b.witness}) })
			}
		}
	}}.playAll(t, cluster)
}

const (
	tooLong   = `-ERR [a-z ]+ exceeds maximum allowed size \(\d+ bytes\)`
	outOfTurn = "-" + string(command.ErrOutOfTurn)
	// pong matches the reply to a PING, which also ends an adapter's round.
	pong = `\S+`
)

var (
	longKey   = "@" + strings.Repeat("k", command.MaxKeyBytes)
	longField = strings.Repeat("f", command.MaxMemberBytes+1)
)

// limits: what hands over work fails behind a write that a limit has stopped, as on a bare connection, and nothing else does.
var limits = []scene{
	{name: "a write that is too long", play: func(b bench) {
		for _, write := range []string{"HSET @data " + longField + " 1", "SET " + longKey + " 1", "EVAL " + strings.Repeat("-", command.MaxScriptBytes+1) + " 1 @data"} {
			b.expectNoHandoverBehind(write, tooLong)
		}
	}},
	{name: "a write that is stopped as it is applied", only: "go-client", play: func(b bench) {
		b.expect(b.sendTogether("SETRANGE @value 1000000 x", "RPUSH @names"+strings.Repeat(" value", 50)), "1000001 50")
		b.expectNoHandoverBehind("SORT @names BY nosort GET @* STORE @data", "-OOM .*")
	}},
	// A server lets a push share a commit with its partition's writes, so other clients need a block for that.
	{name: "such a write in a block", except: "go-client", play: func(b bench) {
		b.expect(b.sendTogether("SETRANGE @value 1000000 x", "RPUSH @names"+strings.Repeat(" value", 50)), "1000001 50")
		b.expect(b.order("block", "STRICT SORT @names BY nosort GET @* STORE @data", "RPUSH @jobs job"), "-OOM .*")
		b.expect(b.order("calls", "LLEN @jobs"), "0")
	}},
	{name: "a late first attempt whose repeat is refused keeps its turn", except: "go-client|node-redis/cluster", play: func(b bench) {
		const inDoubt = "-UNKNOWN it may commit\r\n"
		b.expect(b.order("calls", "RPUSH @names"+strings.Repeat(" value", 50)), "50")
		// The connection is cut, or both writes are left in doubt, or only the first is.
		for _, reply := range []string{"", "+OK\r\n" + inDoubt + inDoubt, "+OK\r\n" + inDoubt + outOfTurn + "\r\n"} {
			b.expect(b.order("calls", "DEL @data", "SETRANGE @value 1000000 x"), `\d 1000001`)
			writes := b.sendTogether("SORT @names BY nosort GET @* STORE @data", "LTRIM @data 0 0")
			b.expectDespite(proxy.Fault{Marker: "LTRIM", Holds: true, Reply: reply}, writes, "unknown .*")
			b.expect(b.order("calls", "DEL @value"), "1")
			b.proxies.Release(b.T)
			testcluster.Eventually(b.T, func() error {
				length, err := b.witness.Do(b.Context(), "LLEN", b.expand("@data"))
				if err == nil && length.String() != ":1" {
					err = fmt.Errorf("after the reply %q, the list's length is %s", reply, length)
				}
				return err
			})
		}
	}},
	{name: "a block that is too long", except: "go-client|node-redis|redis-py", play: func(b bench) {
		o := b.sendTogether("MULTI", "HSET @data "+longField+" 1", "EXEC", "RPUSH @jobs job")
		b.expect(o, ".*-EXECABORT.* "+outOfTurn)
		b.expect(b.order("calls", "LLEN @jobs"), "0")
	}},
	{name: "calls that are not awaited", only: "ioredis|node-redis", play: func(b bench) {
		b.expect(b.order("calls", "SET "+longKey+" 1", "LRANGE @jobs 0 -1", "RPUSH @jobs job"), tooLong+"  "+outOfTurn)
		b.expect(b.order("calls", "SET "+longKey+" 1", "PUBLISH @ news"), tooLong+" "+outOfTurn)
	}},
	{name: "every command that hands over work", except: "go-client|node-redis/cluster", play: func(b bench) {
		for _, spec := range command.All() {
			var staging command.Staging
			if staging.AddWrite(spec.Flags); staging.Awaits() == command.NoStage || spec.Is(command.Read) {
				continue
			}
			handover := spec.Name + " @a @a 1"
			if spec.Is(command.RunsScript) {
				handover = spec.Name + " return(1) 1 @a"
			}
			b.expect(b.sendTogether("SET "+longKey+" 1", "PING", handover), tooLong+" "+pong+" "+outOfTurn)
		}
	}},
	{name: "a request that passes the limits of the protocol", except: "go-client|node-redis/cluster", play: func(b bench) {
		const refusal = "-ERR Protocol error: the request's size in bytes exceeds the limit of 67108864"
		o := b.sendTogether("HSET @data field 1", "PING", "RPUSH @jobs job")
		b.expectDespite(proxy.Fault{Marker: "HSET", Holds: true, Reply: refusal + "\r\n"}, o, refusal+" "+pong+" "+outOfTurn)
	}},
	{name: "a command that carries too much across slots", only: "gateway", play: func(b bench) {
		b.expect(b.order("calls", "SETRANGE @large 3000000 x"), "3000001")
		b.expect(b.sendTogether("COPY @large "+b.stranger(), "PING", "RPUSH @jobs job"), "-CROSSSLOT .* "+pong+" "+outOfTurn)
	}},
	{name: "a read that is too long stops nothing", play: func(b bench) {
		b.expect(b.sendTogether("GET "+longKey, "RPUSH @jobs job", "PUBLISH @ news"), tooLong+" 1 0")
	}},
	{name: "a write stops no push in another partition", only: "cluster", except: "node-redis", play: func(b bench) {
		b.expect(b.sendTogether("SET "+longKey+" 1", "PING", "RPUSH "+b.stranger()+" job"), tooLong+" "+pong+" 1")
	}},
	{name: "but for a gateway's", only: "gateway", play: func(b bench) {
		b.expect(b.sendTogether("SET "+longKey+" 1", "PING", "RPUSH "+b.stranger()+" job"), tooLong+" "+pong+" "+outOfTurn)
	}},
	{name: "a write stops none of its own kind", except: "go-client|node-redis/cluster", play: func(b bench) {
		for _, pair := range [][2]string{{"LPUSH @a job", "RPUSH @b job"}, {"ZINCRBY @c 1 bo", "ZADD @d 1 bo"}} {
			full := proxy.Fault{Marker: strings.Fields(pair[0])[0], Holds: true, Reply: "-OOM no room\r\n"}
			b.expectDespite(full, b.sendTogether(pair[0], "PING", pair[1]), "-OOM no room "+pong+" 1")
		}
	}},
	{name: "a write whose refusal is lost", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "EXISTS @n"), "0")
		b.proxies.Inject(proxy.Fault{Marker: "IFVERSION", Garbles: true, Mutes: true, Times: 1})
		replies := make(chan []string, 1)
		go func() {
			replies <- b.obey(b.sendTogether("IFVERSION 0 SET @data 1", "INCR @n", "IFVERSION 0 RPUSH @jobs job"))
		}()
		b.awaitKey("@n")
		b.awaitRequest("RPUSH")
		b.proxies.Cut()
		if got := <-replies; len(got) != 3 || !strings.Contains(got[0], "a later one has run") || got[1] != "1" {
			b.Errorf("the pipeline gave %q", got)
		}
		b.expect(b.order("calls", "LLEN @jobs"), "0")
	}},
}

// sendTogether orders a pipeline. That of node-redis shows only its first error, so its calls are made at once instead.
// A PING then ends no round in cluster mode.
func (b bench) sendTogether(commands ...string) order {
	if b.to.library == "node-redis" {
		return b.order("calls", commands...)
	}
	return b.order("pipeline", commands...)
}

// expectNoHandoverBehind sends a push and a message in the round of a write that fails, and then in a later one.
func (b bench) expectNoHandoverBehind(write, refusal string) {
	b.Helper()
	for _, between := range [][]string{{"INCR @n"}, {"INCR @n", "PING"}} {
		for _, handover := range []string{"RPUSH @jobs job", "PUBLISH @ news", "BLMOVE @jobs @taken LEFT LEFT 1"} {
			o := b.sendTogether(slices.Concat([]string{write}, between, []string{handover})...)
			b.expect(o, refusal+` \d+ (?:`+pong+" )?"+outOfTurn)
		}
	}
	b.expect(b.order("calls", "LLEN @jobs"), "0")
}
