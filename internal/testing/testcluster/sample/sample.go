// Package sample makes keys of every type and encoding for tests that copy data,
// and checks that a cluster holds exactly those.
package sample

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Key is a key and its whole value.
type Key struct {
	Name, Type string
	// Items are the arguments that build the value: a field precedes its value, and a score its member.
	Items     []string
	ExpiresAt int64
	Frozen    bool
}

// FarFuture is an expiry, in Unix milliseconds, that no test will see pass.
const FarFuture = 4_102_444_800_123

var writers = map[string]string{"string": "SET", "hash": "HSET", "set": "SADD", "list": "RPUSH", "zset": "ZADD"}

// Keys returns some small keys and one large one of each type. Every third one expires.
func Keys(seed uint64, prefix string, small, largeElements int) []Key {
	random := rand.New(rand.NewPCG(seed, 0))
	var keys []Key
	for _, kind := range []string{"string", "hash", "set", "list", "zset"} {
		for i := range small {
			keys = append(keys, newKey(random, fmt.Sprint(prefix, kind, ":", i), kind, 1+random.IntN(8)))
		}
		keys = append(keys,
			newKey(random, prefix+"large "+kind, kind, largeElements),
			newKey(random, prefix+"{}\x00\r\n\xff"+kind, kind, 3))
	}
	for i := 0; i < len(keys); i += 3 {
		keys[i].ExpiresAt = FarFuture + int64(i)
	}
	return keys
}

func newKey(random *rand.Rand, name, kind string, elements int) Key {
	key := Key{Name: name, Type: kind}
	for i := range elements {
		var member string // the first is empty
		if i > 0 {
			member = strings.Repeat("m\xfe", i%3) + strconv.Itoa(i)
		}
		switch kind {
		case "hash":
			key.Items = append(key.Items, member, strings.Repeat("v", random.IntN(12)))
		case "zset":
			scores := []float64{math.Inf(1), math.Inf(-1), 0, 0.1, 5e-324, float64(random.IntN(50)), random.NormFloat64()}
			key.Items = append(key.Items, formatScore(scores[random.IntN(len(scores))]), member)
		case "set":
			key.Items = append(key.Items, member)
		default:
			key.Items = append(key.Items, strconv.Itoa(random.IntN(40)))
		}
	}
	if kind == "string" {
		key.Items = []string{strings.Join(key.Items, "\r\n\x00")}
	}
	return key
}

func formatScore(score float64) string { return strconv.FormatFloat(score, 'g', -1, 64) }

// Commands returns what creates the key, in Tallow or, unless it is frozen, in Valkey.
func (k Key) Commands() (commands []client.Command) {
	for items := range slices.Chunk(k.Items, 1000) {
		command := client.Command{writers[k.Type], k.Name}
		for _, item := range items {
			command = append(command, item)
		}
		commands = append(commands, command)
	}
	if k.ExpiresAt != 0 {
		commands = append(commands, client.Command{"PEXPIREAT", k.Name, k.ExpiresAt})
	}
	if k.Frozen {
		commands = append(commands, client.Command{"FREEZE", k.Name})
	}
	return commands
}

// Connect returns a patient client of a cluster.
func Connect(t testing.TB, cluster *testcluster.Cluster) *client.Client {
	t.Helper()
	return ConnectWith(t, client.Options{Seeds: cluster.Seeds(), Timeout: time.Minute, Patient: true})
}

// ConnectWith returns a client that is closed when the test ends.
func ConnectWith(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// Write creates keys in a cluster.
func Write(t testing.TB, c *client.Client, keys []Key) {
	t.Helper()
	for _, key := range keys {
		for _, command := range key.Commands() {
			Do(t, c, command...)
		}
	}
}

// Do runs a command that must not fail.
func Do(t testing.TB, c *client.Client, args ...any) client.Reply {
	t.Helper()
	reply, err := c.Do(t.Context(), args...)
	if err != nil {
		t.Fatalf("%.40q: %v", fmt.Sprint(args[:min(len(args), 3)]), err)
	}
	return reply
}

// Check fails the test unless the cluster holds these keys and no others.
func Check(t testing.TB, c *client.Client, keys []Key) {
	t.Helper()
	CheckEach(t, c, keys)
	CheckCount(t, c, len(keys))
}

// CheckEach fails the test unless the cluster holds these keys.
func CheckEach(t testing.TB, c *client.Client, keys []Key) {
	t.Helper()
	for _, want := range keys {
		got := Read(t, c, want.Name)
		if got.Type != want.Type || got.ExpiresAt != want.ExpiresAt || got.Frozen != want.Frozen || !slices.Equal(got.content(), want.content()) {
			t.Errorf("key %q:\n got %.300s\nwant %.300s", want.Name, got, want)
		}
	}
}

// CheckCount fails the test unless the cluster holds so many keys.
func CheckCount(t testing.TB, c *client.Client, want int) {
	t.Helper()
	if count, err := c.DBSize(t.Context()); err != nil || count != int64(want) {
		t.Errorf("the cluster has %d keys (%v), want %d", count, err, want)
	}
}

// Read returns what a cluster holds under a name.
func Read(t testing.TB, c *client.Client, name string) Key {
	t.Helper()
	key := Key{Name: name}
	key.Type, _ = Do(t, c, "TYPE", name).Text()
	expiresAt, _ := Do(t, c, "PEXPIRETIME", name).Int()
	frozen, _ := Do(t, c, "FROZEN", name).Int()
	key.ExpiresAt, key.Frozen = max(expiresAt, 0), frozen == 1
	switch key.Type {
	case "string":
		value, _ := Do(t, c, "GET", name).Text()
		key.Items = []string{value}
	case "hash":
		key.Items, _ = Do(t, c, "HGETALL", name).Strings()
	case "set":
		key.Items, _ = Do(t, c, "SMEMBERS", name).Strings()
	case "list":
		key.Items, _ = Do(t, c, "LRANGE", name, 0, -1).Strings()
	case "zset":
		key.Items, _ = Do(t, c, "ZRANGE", name, 0, -1, "WITHSCORES").Strings()
		for pair := range slices.Chunk(key.Items, 2) {
			score, _ := strconv.ParseFloat(pair[1], 64)
			pair[0], pair[1] = formatScore(score), pair[0]
		}
	}
	return key
}

// content returns the elements in an order that depends only on the value.
func (k Key) content() (elements []string) {
	width := 1
	if k.Type == "hash" || k.Type == "zset" {
		width = 2
	}
	for element := range slices.Chunk(k.Items, width) {
		elements = append(elements, fmt.Sprintf("%q", element))
	}
	if k.Type != "list" {
		slices.Sort(elements)
	}
	return elements
}

func (k Key) String() string {
	return fmt.Sprintf("%s, expiry %d, frozen %t, %d items: %s", k.Type, k.ExpiresAt, k.Frozen, len(k.Items), k.content())
}
