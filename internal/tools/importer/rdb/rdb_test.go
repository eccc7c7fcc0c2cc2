package rdb_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/importer/rdb"
)

// readAll returns each key's elements, sorted unless it is a list.
func readAll(snapshot []byte) (map[string][]string, error) {
	keys := map[string][]string{}
	for reader := rdb.NewReader(bytes.NewReader(snapshot)); ; {
		key, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return keys, nil
		} else if err != nil {
			return nil, err
		}
		if err := reader.Elements(func(element []string) error {
			keys[key.Name] = append(keys[key.Name], strings.Join(element, " "))
			return nil
		}); err != nil {
			return nil, err
		}
		if key.Type != "list" {
			slices.Sort(keys[key.Name])
		}
	}
}

func snapshotOf(t *testing.T, commands ...[]any) []byte {
	t.Helper()
	socket := testcluster.Valkey(t).RemoteAddr().String()
	valkey := redis.NewClient(&redis.Options{Addr: socket, ReadTimeout: testcluster.Patience})
	defer valkey.Close()
	for _, command := range append(commands, []any{"SAVE"}) {
		if err := valkey.Do(t.Context(), command...).Err(); err != nil {
			t.Fatal(err)
		}
	}
	snapshot, err := os.ReadFile(filepath.Join(filepath.Dir(socket), "dump.rdb"))
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func TestTextsAtTheEdgesOfEveryEncoding(t *testing.T) {
	t.Parallel()
	var texts []string
	for bits := range 64 {
		for _, number := range []int64{1<<bits - 1, 1 << bits, -1 << bits, -1<<bits - 1} {
			texts = append(texts, strconv.FormatInt(number, 10))
		}
	}
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise[:20_000])
	for _, length := range []int{0, 63, 64, 125, 126, 4095, 4096, 16377, 16378, 16379, 16384, 2097146, 2097147} {
		texts = append(texts, string(noise[:length]), strings.Repeat("abc", length)[:length])
	}
	var commands [][]any
	want := map[string][]string{"list": texts}
	for i, text := range texts {
		commands = append(commands, []any{"RPUSH", "list", text}, []any{"SET", i, text}, []any{"SADD", -1 - i, text})
		want[strconv.Itoa(i)], want[strconv.Itoa(-1-i)] = []string{text}, []string{text}
	}
	if got, err := readAll(snapshotOf(t, commands...)); err != nil || !cmp.Equal(want, got) {
		t.Errorf("%v\n%.2000s", err, cmp.Diff(want, got))
	}
}

func TestDamageNeverPasses(t *testing.T) {
	t.Parallel()
	snapshot := snapshotOf(t, []any{"HSET", "h", "a", 1, "b", 2}, []any{"HPEXPIREAT", "h", 9_000_000_000_000, "FIELDS", 1, "b"},
		[]any{"XADD", "x", 1, "f", "v"}, []any{"XADD", "x", 2, "g", "w"}, []any{"XDEL", "x", 1}, []any{"XGROUP", "CREATE", "x", "g", 0},
		[]any{"SADD", "s", 7}, []any{"ZADD", "z", 0.5, "ann"})
	want := map[string][]string{"h": {"a 1", "b 2 9000000000000"}, "x": {"ENTRY 2-0 1 g w", "GROUP g 0-0 -1", "STATE 2-0 1-0 2"}, "s": {"7"}, "z": {"ann 0.5"}}
	if got, err := readAll(snapshot); err != nil || !cmp.Equal(want, got) {
		t.Fatalf("%v\n%s", err, cmp.Diff(want, got))
	}
	for at := range snapshot {
		damaged := bytes.Clone(snapshot)
		damaged[at] ^= 1 << (at % 6)
		for _, input := range [][]byte{damaged, snapshot[:at]} {
			if _, err := readAll(input); err == nil {
				t.Errorf("%d bytes passed, with damage at %d", len(input), at)
			}
		}
	}
}
