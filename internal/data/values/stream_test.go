package values_test

import (
	"bytes"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestAStreamCanBeOpenedOnlyOnceAllItsPagesHaveBeenAdded(t *testing.T) {
	for _, length := range []int{1, 2000} {
		core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) {
			storetest.Write(core, 0, "source", func(k *values.Key) {
				s := k.CreateStream()
				for i := range length {
					s.Extend(storetest.MemberName(i))
					s.Add(stream.ID{Time: 1, Seq: uint64(i)})
				}
				s.Close()
			})
		})
		storetest.Install(t, core, 1, storetest.StreamOf(t, core, 0))
		pagesOf := func(k *values.Key) (pages []values.Element) {
			for page := range k.All {
				pages = append(pages, values.Element{Member: bytes.Clone(page.Member), Value: bytes.Clone(page.Value)})
			}
			return pages
		}
		expectOpen := func(name string, want bool) {
			t.Helper()
			opens := storetest.Read(core, 1, name, func(k *values.Key) bool {
				s := k.OpenStream()
				return s != nil && (!want || s.Count(stream.All, length+1) == length)
			})
			if opens != want {
				t.Fatalf("with %d entries, %s opens: %t", length, name, opens)
			}
		}

		pages := storetest.Read(core, 1, "source", pagesOf)
		slices.SortFunc(pages, func(a, b values.Element) int { return bytes.Compare(a.Member, b.Member) })
		var unfinished []values.Element
		for _, page := range pages {
			unfinished = storetest.Read(core, 1, "draft", pagesOf)
			storetest.Write(core, 1, "draft", func(k *values.Key) { k.Add(values.TypeStream, page) })
			expectOpen("draft", false)
		}
		storetest.Write(core, 1, "draft", (*values.Key).FinishAdding)
		expectOpen("draft", true)

		storetest.Write(core, 1, "restored draft", func(k *values.Key) {
			for _, page := range unfinished {
				k.Add(values.TypeStream, page)
			}
			k.FinishAdding()
		})
		expectOpen("restored draft", false)
	}
}
