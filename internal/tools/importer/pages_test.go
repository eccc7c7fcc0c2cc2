package importer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestUnevenCollectionsAreReadInBoundedPages(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source, err := openSource(ctx, Address{HostPort: testcluster.Valkey(t).RemoteAddr().String()}, nil, time.Now)
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	items := append(slices.Repeat([]string{strings.Repeat("x", 50)}, 2000), slices.Repeat([]string{strings.Repeat("x", 512<<10)}, 16)...)
	pipe := source.Pipeline()
	for i, item := range items {
		pipe.RPush(ctx, "list", item)
		pipe.HSet(ctx, "hash", i, item)
		pipe.Do(ctx, "XADD", "stream", "*", "f", item)
	}
	if _, err := pipe.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	keys, err := source.open(ctx, []string{"list", "hash", "stream"})
	if len(keys) != 3 || err != nil {
		t.Fatal(keys, err)
	}
	for _, key := range keys {
		found := 0
		for more := true; more; more = key.cursor != "0" {
			if err := key.takePage(key.fetch(ctx, key.nextRead)); err != nil || sizeOf(key.page) > 5<<20 {
				t.Fatalf("a page of the %s has %d bytes (error: %v)", key.name, sizeOf(key.page), err)
			}
			found += len(slices.DeleteFunc(key.page, func(text string) bool { return !strings.HasPrefix(text, "x") }))
		}
		if found != len(items) {
			t.Errorf("the %s gave %d of its %d elements", key.name, found, len(items))
		}
	}
}
