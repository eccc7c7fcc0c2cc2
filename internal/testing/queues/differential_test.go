package queues

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

var (
	sceneCount = flag.Uint64("scenes", 100, "how many random scenes of blocked clients to compare with Valkey, at each door")
	firstScene = flag.Uint64("first-scene", 0, "the seed of the first of them")
)

// A scene has some clients block in turn, and then another send one pipeline. All its keys have the tag {q}.
type scene struct {
	*rand.Rand
	lists, sorted, streams []string
	setup, waits, pipeline []string
	// hasID says which waiters use a request ID at Tallow. The pops of the others are provisional.
	hasID    []bool
	elements int
}

func newScene(seed uint64) *scene {
	s := &scene{Rand: rand.New(rand.NewPCG(seed, 0))}
	named := func(names string) (keys []string) {
		for name := range strings.FieldsSeq(names) {
			keys = append(keys, fmt.Sprintf("{q}%d.%s", seed, name))
		}
		return keys
	}
	s.lists, s.sorted, s.streams = named("a b c d")[:2+s.IntN(3)], named("y z"), named("s t")
	for _, key := range s.streams {
		s.setup = append(s.setup, "XGROUP CREATE "+key+" g $ MKSTREAM", "XGROUP CREATE "+key+" h $")
	}
	kinds, share := s.one("lists", "lists", "lists", "sorted", "streams", "all"), []float64{0, 0.5, 1}[s.IntN(3)]
	kind := func() string {
		if kinds == "all" {
			return s.one("lists", "sorted", "streams")
		}
		return kinds
	}
	for range 2 + s.IntN(6) {
		wait := s.wait(kind())
		s.waits, s.hasID = append(s.waits, wait), append(s.hasID, s.Float64() < share && !strings.HasPrefix(wait, "XREAD "))
	}
	for range 1 + s.IntN(7) {
		if s.IntN(4) > 0 {
			s.pipeline = append(s.pipeline, s.command(kind()))
			continue
		}
		s.pipeline = append(s.pipeline, "MULTI", s.command(kind()), s.command(kind()), s.command(kind()), "EXEC")
	}
	return s
}

func (s *scene) one(choices ...string) string { return choices[s.IntN(len(choices))] }

// some returns one or more different keys, and how many.
func (s *scene) some(keys []string) (int, string) {
	var chosen []string
	for _, i := range s.Perm(len(keys))[:1+s.IntN(len(keys))] {
		chosen = append(chosen, keys[i])
	}
	return len(chosen), strings.Join(chosen, " ")
}

func (s *scene) element() string {
	s.elements++
	return fmt.Sprint("e", s.elements)
}

func (s *scene) side() string { return s.one("LEFT", "RIGHT") }

func (s *scene) wait(kind string) string {
	switch kind {
	case "lists":
		count, keys := s.some(s.lists)
		move := fmt.Sprint("BLMOVE ", s.one(s.lists...), " ", s.one(s.lists...), " ", s.side(), " ", s.side(), " 0")
		return s.one("BLPOP "+keys+" 0", "BRPOP "+keys+" 0", "BLPOP "+s.one(s.lists...)+" 0", move, move,
			fmt.Sprint("BLMPOP 0 ", count, " ", keys, " ", s.side(), " COUNT ", 1+s.IntN(3)))
	case "sorted":
		count, keys := s.some(slices.Concat(s.sorted, s.lists[:s.IntN(2)]))
		return s.one("BZPOPMIN "+keys+" 0", "BZPOPMAX "+keys+" 0", fmt.Sprint("BZMPOP 0 ", count, " ", keys, " MIN COUNT 2"))
	}
	count, keys := s.some(s.streams)
	options := s.one("", "COUNT 1 ", "COUNT 2 ") + "BLOCK 0 STREAMS "
	// Valkey sends a member to the back of all its lines when another gets an entry. Tallow does not, which shows unless a group's members name the same streams.
	groupAndStreams := strings.Split(s.one("g/"+s.streams[0]+" >", "g/"+s.streams[1]+" >", "h/"+strings.Join(s.streams, " ")+" > >"), "/")
	member := "XREADGROUP GROUP " + groupAndStreams[0] + " " + s.element() + " " + s.one("", "", "NOACK ") + options + groupAndStreams[1]
	return s.one(member, member, "XREAD "+options+keys+strings.Repeat(" $", count))
}

func (s *scene) command(kind string) string {
	switch kind {
	case "lists":
		key, other := s.one(s.lists...), s.one(s.lists...)
		push := s.one("RPUSH ", "RPUSH ", "LPUSH ") + key + " " + s.element() + s.one("", "", " "+s.element(), " "+s.element()+" "+s.element())
		script := "EVAL " + s.one(
			"redis.call('rpush',KEYS[2],ARGV[1]);redis.call('rpush',KEYS[1],ARGV[2])",
			"redis.call('llen',KEYS[1]);redis.call('rpush',KEYS[2],ARGV[1]);redis.call('rpush',KEYS[1],ARGV[2])",
			"return(redis.call('lpop',KEYS[1]))", "return(0)") + " 2 " + key + " " + other + " " + s.element() + " " + s.element()
		rare := s.one("DEL "+key, "LTRIM "+key+" 1 -1", "EXPIRE "+key+" 1000", "SET "+key+" text", "RENAME "+key+" "+other,
			"RPUSHX "+key+" "+s.element(), "LLEN "+key, "LRANGE "+key+" 0 -1", "RPOP "+key+" 2", "COPY "+key+" "+other+" REPLACE")
		return s.one(push, push, push, push, script, rare, rare, "LPOP "+key, "LMOVE "+key+" "+other+" "+s.side()+" "+s.side())
	case "sorted":
		key, scored := s.one(s.sorted...), func() string { return fmt.Sprint(" ", s.IntN(9), " ", s.element()) }
		return s.one("ZADD "+key+scored(), "ZADD "+key+scored(), "ZADD "+key+scored()+scored(), "ZINCRBY "+key+scored(), "ZPOPMIN "+key,
			"ZCARD "+key, "ZUNIONSTORE "+key+" 1 "+s.one(s.sorted...), "RPUSH "+s.lists[0]+" "+s.element())
	}
	key, fields := s.one(s.streams...), " f "+s.element()
	return s.one("XADD "+key+" *"+fields, "XADD "+key+" *"+fields, "XADD "+key+" *"+fields, "XADD "+key+" 1-1"+fields, "XADD "+key+" MAXLEN 1 *"+fields,
		"XREADGROUP GROUP g other COUNT 1 STREAMS "+key+" >", "XLEN "+key, "EVAL redis.call('xadd',KEYS[1],'*','f',ARGV[1]) 1 "+key+" "+s.element())
}

var generatedID = regexp.MustCompile(`\d{13}-\d+`)

// outcome sends the pipeline, and returns its replies. Those of the waiters follow, and then what the keys hold.
func (s *scene) outcome(writer *plain, ofWaiters func() []string) (outcome []string) {
	writer.send(s.pipeline...)
	for _, command := range s.pipeline {
		reply := writer.read()
		// A push does not wait for a provisional pop at the list's other end, so it counts that one's element.
		if isPush := strings.HasPrefix(command[1:], "PUSH "); (isPush || command == "EXEC") && slices.Contains(s.hasID, false) {
			reply = regexp.MustCompile(`:\d+`).ReplaceAllString(reply, "a length")
		}
		outcome = append(outcome, command+" => "+reply)
	}
	for i, reply := range ofWaiters() {
		outcome = append(outcome, fmt.Sprint(s.waits[i], " (ID: ", s.hasID[i], ") => ", reply))
	}
	for _, key := range slices.Concat(s.lists, s.sorted) {
		outcome = append(outcome, key+" => "+writer.send("LRANGE "+key+" 0 -1").read()+writer.send("ZRANGE "+key+" 0 -1").read())
	}
	for i := range outcome {
		outcome[i] = generatedID.ReplaceAllString(outcome[i], "an ID")
	}
	return outcome
}

// atValkey returns the scene's outcome there, and which waiters are served.
func (s *scene) atValkey(t *testing.T, writer *plain) (outcome []string, isServed []bool) {
	writer.send(s.setup...).expect(make([]string, len(s.setup))...)
	var waiters []*plain
	var ids []string
	for i, wait := range s.waits {
		socket, err := new(net.Dialer).DialContext(t.Context(), "unix", writer.RemoteAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		waiters = append(waiters, &plain{socket, t, resp.NewReader(socket)})
		ids = append(ids, waiters[i].send("CLIENT ID", wait).read()[1:])
		for !strings.Contains(writer.send("INFO clients").read(), fmt.Sprintf(`blocked_clients:%d\r`, i+1)) {
			if t.Context().Err() != nil {
				t.FailNow()
			}
		}
	}
	outcome = s.outcome(writer, func() (replies []string) {
		for i, waiter := range waiters {
			isServed = append(isServed, writer.send("CLIENT UNBLOCK "+ids[i]).read() == ":0")
			replies = append(replies, waiter.read())
		}
		return replies
	})
	return outcome, isServed
}

func (s *scene) atTallow(t *testing.T, door, primary *testcluster.Process, isServed []bool) []string {
	writer, probe := connect(t, door), connect(t, primary)
	defer writer.Close()
	defer probe.Close()
	awaitBlocked := func(count int) {
		testcluster.Eventually(t, func() error {
			for range 50 {
				// The write makes sure that the core has seen what the connections have counted.
				if info := probe.send("INFO clients").read(); probe.send("INCR {q}turns").read() != "" && strings.Contains(info, fmt.Sprintf(`blocked_clients:%d\r`, count)) {
					return nil
				}
			}
			return fmt.Errorf("%d clients should be blocked, after %q and %q", count, s.waits, s.pipeline)
		})
	}
	writer.send(s.setup...).expect(make([]string, len(s.setup))...)
	var waiters []*plain
	awaitBlocked(0)
	for i, wait := range s.waits {
		if s.hasID[i] {
			wait = once(wait)
		}
		waiters = append(waiters, connect(t, door).send(wait))
		defer waiters[i].Close()
		if awaitBlocked(i + 1); strings.Contains(wait, "XREAD") { // it first looks, and is confirmed or logged
			awaitBlocked(i + 1)
		}
	}
	return s.outcome(writer, func() (replies []string) {
		awaitBlocked(len(slices.DeleteFunc(slices.Clone(isServed), func(is bool) bool { return is })))
		for i, waiter := range waiters {
			if replies = append(replies, "_"); isServed[i] {
				replies[i] = waiter.read()
			}
		}
		return replies
	})
}

func TestBlockedClientsAreServedAsByValkey(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	socket, primary := testcluster.Valkey(t), cluster.Primary("q")
	seeds := []uint64{144, 953, 1107} // each has found a mistake
	for seed := *firstScene; seed < *firstScene+*sceneCount; seed++ {
		if !slices.Contains(seeds[:3], seed) {
			seeds = append(seeds, seed)
		}
	}
	for name, door := range map[string]*testcluster.Process{"node": primary, "gateway": cluster.Gateway} {
		connect(t, cluster.Gateway).send("FLUSHALL").expect("+OK")
		valkey := (&plain{socket, t, resp.NewReader(socket)}).send("FLUSHALL").expect("+OK")
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				s := newScene(seed)
				want, isServed := s.atValkey(t, valkey)
				if got := s.atTallow(t, door, primary, isServed); !slices.Equal(got, want) {
					for i := range want {
						if got[i] != want[i] {
							want[i] += "\n\t\tbut got " + got[i]
						}
					}
					t.Error("\n" + strings.Join(want, "\n"))
				}
			})
		}
	}
}
