package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A copyingGateway runs in this process.
type copyingGateway struct {
	t       *testing.T
	address string
	*copier
}

func startCopying(t *testing.T, cluster *testcluster.Cluster, room int64, source string, keys ...string) *copyingGateway {
	c := &copyingGateway{t: t}
	config := Config{
		Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}, CopyKeys: keys,
		Copies: keeper.Config{Memory: func() int64 { return room }, Source: source},
	}
	c.address, _ = startObserved(t, config, func(g *gateway) { c.copier = g.copies })
	return c
}

func (c *copyingGateway) count(name string) int64 {
	for _, count := range c.Counts() {
		if count.Name == name {
			return count.Value
		}
	}
	c.t.Fatalf("no figure is called %s", name)
	return 0
}

// fromCopy repeats a read until the copy has answered it, since a starved gateway may relay any.
func (c *copyingGateway) fromCopy(u *user, read string) (reply []byte) {
	c.t.Helper()
	testcluster.Eventually(c.t, func() error {
		before := c.count("copy_reads_total")
		if reply = u.raw(read); c.count("copy_reads_total") == before {
			return fmt.Errorf("%s was relayed: %+v", read, c.Status())
		}
		return nil
	})
	return reply
}

// raw gives each command the whole of Patience, since one connection may send thousands.
func (u *user) raw(command string) []byte {
	u.t.Helper()
	_ = u.socket.SetDeadline(time.Now().Add(testcluster.Patience))
	u.send(command)
	reply, err := u.replies.ReadRaw()
	if err != nil {
		u.t.Fatal(err)
	}
	return bytes.Clone(reply)
}

func (u *user) fillBoard(key string, members int) {
	for first := 0; first < members; first += 1000 {
		command := []string{"ZADD", key}
		for i := first; i < min(first+1000, members); i++ {
			command = append(command, strconv.FormatFloat(float64(i%977)/4, 'g', -1, 64), "p"+strconv.Itoa(i))
		}
		u.script(strings.Join(command, " ") + " => :...")
	}
}

// A gatedConn holds back what it has read for as long as its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Read(into []byte) (int, error) {
	size, err := c.Conn.Read(into)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return size, err
}

var boardReads = []string{
	"ZCARD b", "ZSCORE b p7", "ZSCORE b nobody", "ZMSCORE b p1 nobody p99", "ZRANK b p50 WITHSCORE", "ZREVRANK b p50", "ZCOUNT b (3 +inf",
	"ZLEXCOUNT b - +", "ZRANGE b 0 9 WITHSCORES", "ZREVRANGE b 0 999 WITHSCORES", "ZRANGE b (5 9 BYSCORE LIMIT 3 20", "ZRANGEBYLEX b - + LIMIT 0 3",
	"ZREVRANGEBYSCORE b +inf 100 WITHSCORES LIMIT 0 5", "ZREVAROUND b p60 5", "ZAROUND b p60 2", "ZMREVRANK b p3 nobody", "ZSCAN b 0 COUNT 20",
	"ZRANDMEMBER b 0", "ZRANGE b x y", "GEOPOS b p4", "GEOSEARCH b FROMLONLAT 0 0 BYRADIUS 1 km",
}

// longReads go to the primary if the board is large.
var longReads = []string{"ZUNION 1 b WITHSCORES", "ZINTERCARD 1 b", "ZDIFF 1 b", "ZRANGE b 0 5000", "ZSCAN b 0 COUNT 4000", "ZRANDMEMBER b -100000000"}

func TestCopies(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	const room = 1 << 30
	relaying := startCopying(t, cluster, 0, "")

	t.Run("give the primary's bytes through every change of their key", func(t *testing.T) {
		t.Parallel()
		first := startCopying(t, cluster, room, "", "b")
		second := startCopying(t, cluster, room, first.address, "b")
		primary := connect(t, relaying.address)
		compare := func(after string) {
			for _, hello := range []string{"HELLO 2", "HELLO 3"} {
				primary.raw(hello)
				for _, g := range []*copyingGateway{second, first} {
					u := connect(t, g.address)
					u.raw(hello)
					for _, read := range boardReads {
						if got, want := g.fromCopy(u, read), primary.raw(read); !bytes.Equal(got, want) {
							t.Fatalf("after %s, %s gave %.200q, want %.200q", after, read, got, want)
						}
					}
				}
			}
		}
		testcluster.Eventually(t, func() error {
			if first.count("copy_served_pulls_total") == 0 {
				return errors.New("the second gateway pulls from the primary")
			}
			return nil
		})
		compareLong := func() {
			u := connect(t, first.address)
			primary.raw("HELLO 2")
			for _, read := range longReads {
				if got, want := u.raw(read), primary.raw(read); !bytes.Equal(got, want) {
					t.Fatalf("%s gave %.200q, want %.200q", read, got, want)
				}
			}
		}
		compare("nothing")
		primary.fillBoard("b", 100)
		compare("a small set")
		compareLong()
		primary.fillBoard("b", 30_000)
		primary.fillBoard("{b}other", 500)
		compare("a large set")
		compareLong()
		for _, change := range []string{
			"ZINCRBY b 1e300 p7", "ZADD b -inf p1 0.1 new", "ZREM b p50 p99", "ZPOPMAX b 3", "ZREMRANGEBYRANK b 100 199", "EXPIRE b 1000",
			"ZREMRANGEBYRANK b 1000 -1", "RENAME {b}other b", "ZUNIONSTORE b 1 b WEIGHTS 2", "PEXPIRE b 1", "ZADD b 1 p7", "DEL b",
		} {
			if reply := primary.raw(change); reply[0] == '-' {
				t.Fatalf("%s: %s", change, reply)
			}
			if change == "PEXPIRE b 1" {
				testcluster.Eventually(t, func() error {
					if got := string(connect(t, first.address).raw("ZCARD b")); got != ":0\r\n" {
						return fmt.Errorf("the key has %s members", got)
					}
					return nil
				})
			}
			compare(change)
		}
		primary.script("SET b text => +OK")
		connect(t, second.address).script("ZSCORE b p7 => -WRONGTYPE...", "DEL b => :1")
		if wrong := first.count("copy_mismatches_total") + second.count("copy_mismatches_total"); wrong > 0 {
			t.Errorf("%d copies differed", wrong)
		}
	})

	t.Run("keep a connection's order", func(t *testing.T) {
		t.Parallel()
		g := startCopying(t, cluster, room, "", "order")
		u, random := connect(t, g.address), rand.New(rand.NewPCG(1, 1))
		u.fillBoard("order", 2500)
		u.script("ZADD order 0 me => :1")
		g.fromCopy(u, "ZCARD order")
		score := 0
		for goal := g.count("copy_reads_total") + 200; (g.count("copy_reads_total") < goal || g.count("copy_relayed_reads_total") < 20) && !t.Failed(); {
			var lines []string
			for range 1 + random.IntN(12) {
				switch random.IntN(8) {
				case 0, 1:
					score++
					lines = append(lines, fmt.Sprintf(`ZINCRBY order 1 me => "%d"`, score))
				case 2:
					lines = append(lines, "ZRANGE order 0 -1 => *[...") // which the copy hands back
				case 3:
					score++
					lines = append(lines, "MULTI => +OK", "ZINCRBY order 1 me => +QUEUED", "INCR elsewhere => +QUEUED", "EXEC => *[...")
				default:
					lines = append(lines, fmt.Sprintf(`ZSCORE order me => "%d"`, score))
				}
			}
			u.script(lines...)
		}
		u.script("ZCARD order => :2501", "DEL order elsewhere => :2", "ZCARD order => :0")
	})

	t.Run("let updates pass reads, also while the board is replaced", func(t *testing.T) {
		t.Parallel()
		g := startCopying(t, cluster, room, "", "marked")
		other, ids, random := connect(t, relaying.address), requestid.NewGenerator(), rand.New(rand.NewPCG(2, 2))
		other.fillBoard("marked", 2500)
		users, scores := []*user{connect(t, g.address), connect(t, g.address)}, []int{1000, 1000}
		users[1].raw("HELLO 3")
		other.script("ZADD marked 1000 me0 1000 me1 => :2")
		for replaced, marks := 0, int64(0); replaced < 8 && !t.Failed(); {
			who := random.IntN(len(users))
			u, name := users[who], "me"+strconv.Itoa(who)
			g.fromCopy(u, "ZCARD marked")
			var commands, wants []string
			for range 1 + random.IntN(60) {
				command := []string{"ZSCORE marked ", "ZREVAROUND marked ", "ONCE " + ids.Next() + " ZINCRBY marked 1 "}[random.IntN(3)] + name
				if command[0] == 'O' {
					scores[who]++
				} else if command[1] == 'R' {
					command += " 0"
				}
				score := strconv.Itoa(scores[who])
				commands, wants = append(commands, command), append(wants, []string{"$" + strconv.Itoa(len(score)) + "\r\n", ","}[who]+score+"\r\n")
			}
			replaces := g.count("copy_marks_total") > marks+100
			if replaces {
				other.send("ZUNIONSTORE marked 1 marked")
			}
			u.send(commands...)
			for i, want := range wants {
				if got, err := u.replies.ReadRaw(); err != nil || !strings.HasSuffix(string(got), want) {
					t.Fatalf("%s gave %q (%v), want %q", commands[i], got, err, want)
				}
			}
			if replaces {
				other.read()
				replaced, marks = replaced+1, g.count("copy_marks_total")
			}
		}
	})

	t.Run("end only the updates of a pipeline that times out", func(t *testing.T) {
		t.Parallel()
		var gate sync.RWMutex
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return gatedConn{socket, &gate}, err
		}
		g := &copyingGateway{t: t}
		g.address, _ = startObserved(t, Config{
			Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour, QuietAfter: time.Hour, Dial: dial}, CopyKeys: []string{"shared"},
			Clients: conn.Config{PlainWriteTimeout: 200 * time.Millisecond}, Copies: keeper.Config{Memory: func() int64 { return room }},
		}, func(running *gateway) { g.copier = running.copies })
		connect(t, relaying.address).fillBoard("shared", 2500)
		patient, hasty, ids := connect(t, g.address), connect(t, g.address), requestid.NewGenerator()
		update := func(member string) string { return "ONCE " + ids.Next() + " ZINCRBY shared 1 " + member }
		for score, shared := 1, 0; shared < 3 && !t.Failed(); score++ { // a starved gateway may keep the updates out of its stream
			g.fromCopy(hasty, "ZCARD shared")
			g.fromCopy(patient, "ZCARD shared")
			marks, doubtful := g.count("copy_marks_total"), update("hasty")
			gate.Lock()
			patient.send("ZCARD shared", update("patient"), "ZSCORE shared patient")
			hasty.send("ZCARD shared", doubtful, "SET {shared}plain 1")
			ended := []string{hasty.read().String(), hasty.read().String(), hasty.read().String()}
			gate.Unlock()
			if ended[1][0] != '-' || ended[2][0] != '-' {
				t.Errorf("without a word from the nodes, a pipeline gets %q", ended)
			}
			want := fmt.Sprintf(`"%d"`, score)
			if got := []string{patient.read().String(), patient.read().String(), patient.read().String()}; got[0][0] != ':' || got[1] != want || got[2] != want {
				t.Errorf("beside a pipeline that times out, another gets %q", got)
			}
			hasty.script(doubtful + " => " + want)
			if g.count("copy_marks_total") > marks {
				shared++
			}
		}
	})

	t.Run("obey the user's permissions", func(t *testing.T) {
		t.Parallel()
		g := startCopying(t, cluster, room, "", "secret")
		u := connect(t, g.address)
		u.script("ZADD secret 1 m => :1", "ACL SETUSER guest on >pw ~public +@all => +OK", "ACL SETUSER ranker on >pw ~* +zrank => +OK")
		g.fromCopy(u, "ZCARD secret")
		u.script("AUTH guest pw => +OK", "ZCARD secret => -NOPERM...", "ZCHANGES secret 0 0 => -NOPERM...", "ZPAGE secret a b 0 1 1 => -NOPERM...",
			"AUTH ranker pw => +OK", "ZSCORE secret m => -NOPERM...")
		if got := string(g.fromCopy(u, "ZRANK secret m")); got != ":0\r\n" {
			t.Errorf("the rank is %q", got)
		}
	})

	t.Run("are made of a key that is hot", func(t *testing.T) {
		t.Parallel()
		g := startCopying(t, cluster, room, "")
		u := connect(t, g.address)
		u.fillBoard("hot", 1000)
		for g.count("copy_reads_total") == 0 && !t.Failed() {
			u.script(slices.Repeat([]string{"ZCARD hot => :1000"}, 1000)...)
		}
	})

	t.Run("stay within their memory", func(t *testing.T) {
		t.Parallel()
		connect(t, relaying.address).fillBoard("large", 2000)
		g := startCopying(t, cluster, 2<<20, "", "large")
		testcluster.Eventually(t, func() error {
			if status := g.Status()[0]; status.Obstacle == nil {
				return fmt.Errorf("the copy is %+v", status)
			}
			return nil
		})
		u := connect(t, g.address)
		u.script("ZCARD large => :2000")
		if info := string(u.raw("INFO copies")); !strings.Contains(info, "is left for copies") || g.count("copy_fills_total") > 0 {
			t.Errorf("INFO says %s", info)
		}
	})

	t.Run("are fed one entry's changes whole, however long", func(t *testing.T) {
		t.Parallel()
		u, ids := connect(t, relaying.address), requestid.NewGenerator()
		pull := func(line string) changes.Pull {
			u.send(line)
			reply := u.read()
			pull, err := changes.ParsePull(reply.Bytes)
			if err != nil {
				t.Fatalf("%s gives %.200v", line, reply)
			}
			return pull
		}
		u.fillBoard("long", 2000)
		for i := range 64 { // since a ring has an eighth of its board's size
			u.script(fmt.Sprintf("ZADD long 1 %0250000d => :1", i))
		}
		for _, count := range []int{1, 12} { // a reply of over a megabyte is fetched in pieces
			line, add, want := fmt.Sprintf("ZCHANGES long %d 0", pull("ZCHANGES long 0 0").Version), "ZADD long", changes.List{}
			for i := range count {
				name := fmt.Sprintf("%0100000d", count+i)
				add, want = add+" 1 "+name, want.WithScore([]byte(name), 1)
			}
			u.script(add + " => :...")
			for _, got := range []changes.Pull{pull(line), pull("ONCE " + ids.Next() + " " + line)} {
				if !bytes.HasPrefix(got.List, want) {
					t.Errorf("%d long names give a pull of kind %d, with %d bytes", count, got.Kind, len(got.List))
				}
			}
		}
	})

	t.Run("are fed only by lone, valid commands", func(t *testing.T) {
		t.Parallel()
		connect(t, relaying.address).script("MULTI => +OK", "ZADD w 1 m => +QUEUED", "ZCHANGES w 0 0 => -ERR...", "EXEC => -EXECABORT...", "STRICT ZCHANGES w 0 0 => -ERR...",
			"ZCHANGES w x 0 => -ERR...", "ZPAGE w a b 0 1 1 => -ERR syntax...", "ZPAGE w \x03\x00 \x03\x00 0 1 0 => -ERR...")
	})
}
