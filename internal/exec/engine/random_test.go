package engine_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
)

// clusteredNames returns names of which nine in ten lie together in canonical order, as
// they do once a scan has removed most of the rest.
func clusteredNames(count int) []string {
	names := make([]string, 100*count)
	for i := range names {
		names[i] = playerName(i)
	}
	slices.SortFunc(names, func(a, b string) int { return values.CompareNames([]byte(a), []byte(b)) })
	chosen := slices.Clone(names[:count*9/10])
	for i := 1; len(chosen) < count; i++ {
		chosen = append(chosen, names[len(names)-i*900])
	}
	return chosen
}

// expectFair fails if the wins are further from equal than chance makes them once in a billion runs.
func expectFair(t *testing.T, names []string, wins map[string]int) {
	t.Helper()
	total := 0
	for _, count := range wins {
		total += count
	}
	expected, chiSquare := float64(total)/float64(len(names)), 0.0
	for _, name := range names {
		chiSquare += math.Pow(float64(wins[name])-expected, 2) / expected
	}
	freedom := float64(len(names) - 1)
	if len(wins) > len(names) || expected < 20 || chiSquare > freedom+7*math.Sqrt(2*freedom) {
		t.Errorf("%d draws gave %d winners of %d, with a chi-square of %.0f", total, len(wins), len(names), chiSquare)
	}
}

func TestRandomPicksAreUniformWhateverTheNames(t *testing.T) {
	names := clusteredNames(400)
	for line, draws := range map[string]int{
		"SRANDMEMBER {r}set": 10_000, "SRANDMEMBER {r}set -1000": 40, "SRANDMEMBER {r}set 30": 1000,
		"HRANDFIELD {r}hash": 10_000, "HRANDFIELD {r}hash -1000": 40, "HRANDFIELD {r}hash 30": 1000,
		"ZRANDMEMBER {r}board -1000": 40, "ZRANDMEMBER {r}board 30": 1000,
		"SPOP {r}set": 10_000, "SPOP {r}set 30": 1000,
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			n, wins := newNode(t, engine.Options{}), map[string]int{}
			n.fill("SADD", "{r}set", len(names), func(i int) []string { return names[i : i+1] })
			n.fill("HSET", "{r}hash", len(names), func(i int) []string { return []string{names[i], "1"} })
			n.fill("ZADD", "{r}board", len(names), func(i int) []string { return []string{"1", names[i]} })
			for range draws {
				reply := n.do(line)
				var winners []string
				for _, element := range reply.Elements {
					winners = append(winners, element.Text())
				}
				if winners == nil {
					winners = []string{reply.Text()}
				}
				for _, name := range winners {
					wins[name]++
				}
				if strings.HasPrefix(line, "SPOP") {
					n.expect("SADD {r}set "+strings.Join(winners, " "), fmt.Sprint(":", len(winners)))
				}
			}
			expectFair(t, names, wins)
		})
	}
}

func TestRandomKeyIsUniformAmongTheKeysThatHaveNotExpired(t *testing.T) {
	t.Parallel()
	n, names, wins := newNode(t, engine.Options{}), clusteredNames(400), map[string]int{}
	for i, name := range names {
		n.call("SET", name, "1")
		n.call("SET", fmt.Sprint("brief", i), "1", "PX", "10")
	}
	n.now += 100
	for range 10_000 {
		wins[n.do("RANDOMKEY").Text()]++
	}
	expectFair(t, names, wins)
}

func TestPopOfManyMembersTakesEachOnceAndReadsNoneByItself(t *testing.T) {
	t.Parallel()
	const size, popped = 60_000, 40_000
	n := newNode(t, engine.Options{})
	n.fill("SADD", "queue", size, func(i int) []string { return []string{playerName(i)} })
	n.reopen()
	seen := map[string]bool{}
	for _, line := range []string{fmt.Sprint("SPOP queue ", popped), "SMEMBERS queue"} {
		for _, member := range n.do(line).Elements {
			seen[member.Text()] = true
		}
	}
	n.expect("SCARD queue", fmt.Sprint(":", size-popped))
	n.onCore(func() {
		if waits := n.engine.Store().Stats().BlockingReads; len(seen) != size || waits != 0 {
			t.Errorf("%d members were popped or left, with %d waits for the disk", len(seen), waits)
		}
	})
}

func TestEntriesOfTheFirstReleaseKeepTheirPicks(t *testing.T) {
	t.Parallel()
	n, replies := newBlankNode(t, engine.Options{}), xxhash.New()
	for _, size := range []int{100, 2000} {
		n.fill("SADD", "{r}set", size, func(i int) []string { return []string{playerName(i)} })
		n.fill("HSET", "{r}hash", size, func(i int) []string { return []string{playerName(i), fmt.Sprint(i)} })
		n.fill("ZADD", "{r}board", size, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
		for _, count := range []string{"", "5", "90", "-20"} {
			reply := n.do(fmt.Sprintf("SRANDMEMBER {r}set %[1]s; HRANDFIELD {r}hash %[1]s; ZRANDMEMBER {r}board %[1]s; SPOP {r}set %[2]s",
				count, strings.TrimPrefix(count, "-")))
			fmt.Fprint(replies, reply)
		}
	}
	const ofFirstRelease = 0x92c1115f6a66ceda
	if got := replies.Sum64(); got != ofFirstRelease {
		t.Errorf("the replies hash to %#x", got)
	}
}

// A read starts again if its first try takes too long or needs the disk, which depends on what it has picked.
func TestRandomPicksAreUniformAlthoughSomeStartAgain(t *testing.T) {
	t.Parallel()
	n, names, wins := newNode(t, engine.Options{}), clusteredNames(400), map[string]int{}
	n.fill("SADD", "set", len(names), func(i int) []string { return names[i : i+1] })
	n.triedSteps = func() int { return 100 }
	for range 10_000 {
		wins[n.do("SRANDMEMBER set").Text()]++
	}
	expectFair(t, names, wins)
}
