package movetest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

var largest = flag.Int("largest", 100_000, "elements in the largest collection of each type")

// elementBytes divides every boundary that is counted in bytes.
const elementBytes = 16

// sample is a collection whose elements can be made again.
type sample struct {
	kind          string
	count, length int
}

func (s sample) key() string { return fmt.Sprintf("{sample}%s:%d:%d", s.kind, s.count, s.length) }

// longestMember is the limit on a field or member.
const longestMember = 256 << 10

// element returns a member that is unique and out of order, and its value or score.
// Together they have s.length bytes. A hash's value takes what its field cannot.
func (s sample) element(i int) (member, value string) {
	scrambled := uint32(i) * 2654435761
	value, length := fmt.Sprint(10_000_000+scrambled%1000), s.length
	if s.kind == "hash" || s.kind == "zset" {
		length -= len(value)
	}
	if s.kind == "hash" && length > longestMember {
		value, length = value+strings.Repeat("-", length-longestMember), longestMember
	}
	return fmt.Sprintf("%08x", scrambled) + strings.Repeat("-", length-8), value
}

// samples straddle each size at which the store changes a collection's encoding
// (128 or 256 elements, 2 or 8 KiB), lists it as big (256 KiB), or cuts a snapshot
// into frames and tables (64 KiB) or into batches (1 MiB).
func samples() (all []sample) {
	for _, kind := range []string{"hash", "set", "list", "zset"} {
		for _, boundary := range []int{2, 128, 256, 8 << 10 / elementBytes, 64 << 10 / elementBytes, 256 << 10 / elementBytes, 1 << 20 / elementBytes} {
			for count := boundary - 1; count <= boundary+1; count++ {
				all = append(all, sample{kind, count, elementBytes})
			}
		}
		for _, boundary := range []int{64, 2 << 10, 8 << 10, 64 << 10, 1 << 20} {
			for length := boundary - 1; length <= boundary+1; length++ {
				if length > longestMember && (kind == "set" || kind == "zset") {
					// It takes four of the longest members to reach this size.
					all = append(all, sample{kind, 4 + length - boundary, longestMember}, sample{kind, 12 + length - boundary, longestMember})
				} else {
					all = append(all, sample{kind, 1, length}, sample{kind, 3, length})
				}
			}
		}
		all = append(all, sample{kind, *largest, elementBytes})
	}
	return all
}

func (s sample) write(r *rig) {
	verb := map[string]string{"hash": "HSET", "set": "SADD", "list": "RPUSH", "zset": "ZADD"}[s.kind]
	const batch = 1000
	for from := 0; from < s.count; from += batch {
		command := []any{verb, s.key()}
		for i := from; i < min(from+batch, s.count); i++ {
			switch member, value := s.element(i); s.kind {
			case "hash":
				command = append(command, member, value)
			case "zset":
				command = append(command, value, member)
			default:
				command = append(command, member)
			}
		}
		r.do(command...)
	}
}

// want returns a line for each element, in the order that read gives.
func (s sample) want() (lines []string) {
	for i := range s.count {
		member, value := s.element(i)
		if s.kind == "hash" || s.kind == "zset" {
			member = value + " " + member
		}
		lines = append(lines, member)
	}
	if s.kind != "list" {
		slices.Sort(lines)
	}
	return lines
}

// read sorts only what has no order of its own.
func (s sample) read(t *testing.T, client *redis.Client) (lines []string, err error) {
	switch ctx := t.Context(); s.kind {
	case "list":
		return client.LRange(ctx, s.key(), 0, -1).Result()
	case "zset":
		members, err := client.ZRangeWithScores(ctx, s.key(), 0, -1).Result()
		for _, z := range members {
			lines = append(lines, fmt.Sprint(int(z.Score), " ", z.Member))
		}
		return lines, err
	case "set":
		lines, err = client.SMembers(ctx, s.key()).Result()
	default:
		var fields map[string]string
		fields, err = client.HGetAll(ctx, s.key()).Result()
		for field, value := range fields {
			lines = append(lines, value+" "+field)
		}
	}
	slices.Sort(lines)
	return lines, err
}

func TestCollectionsArriveWhole(t *testing.T) {
	r := start(t, 4, 1, shortLog)
	all := samples()
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, s := range all {
		s.write(r)
	}
	r.outrunLog("{sample}filler")
	target := r.outsider("{sample}")
	r.MustRun("move", "--key", "{sample}", "--to", target.Name)
	if r.figure(target, "snapshots_installed_total") == 0 {
		t.Fatal("the move needed no snapshot")
	}
	client := r.direct(target)
	for _, s := range all {
		var got []string
		r.untilServed(func() (err error) { // after a failover, until the target leads again
			got, err = s.read(t, client)
			return err
		})
		if !slices.Equal(got, s.want()) {
			t.Errorf("%s arrived with other contents: %d elements", s.key(), len(got))
		}
	}
}
