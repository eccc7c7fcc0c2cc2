package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// editList makes one change to a list and to its model. Changes crowd round a spot, to use up the room there.
func editList(list values.List, model []string, spot int, random *rand.Rand, longBytes int) []string {
	text, end := fmt.Sprint(random.Uint32()), values.End(random.IntN(2))
	if random.IntN(5) == 0 {
		text += strings.Repeat("x", longBytes)
	}
	index := []int{random.IntN(len(model)), spot % len(model)}[random.IntN(2)]
	switch choice := random.IntN(100); {
	case len(model) < 300 || choice < 5:
		for range 1 + 200*random.IntN(2)*random.IntN(2) {
			list.Push(end, []byte(text))
			model = slices.Insert(model, int(end)*len(model), text)
			text = fmt.Sprint(random.IntN(500))
		}
	case choice < 45:
		for range 1 + random.IntN(20)/19*40 {
			list.Insert(index, []byte(text))
			model = slices.Insert(model, index, text)
		}
	case choice < 85:
		limit := random.IntN(3)
		list.Remove([]byte(model[index]), end, limit)
		model = without(model, model[index], end, limit)
	case choice < 97:
		list.Pop(end)
		model = model[1-end:][:len(model)-1]
	default:
		start, stop := random.IntN(140), len(model)-random.IntN(140)
		list.Trim(start, stop)
		model = model[start:stop]
	}
	return model
}

func TestListMatchesModelUnderChangesInTheMiddle(t *testing.T) {
	for name, encoding := range map[string]listEncoding{
		"a record each":               {values.Packing{Bytes: 2}, 0, 1},
		"bundled":                     {values.Packing{}, 0, 1},
		"in small bundles":            {values.Packing{Bytes: 64}, 0, 1},
		"some too long to be bundled": {values.Packing{Bytes: 400}, 300, 2},
	} {
		// Only the larger budget has room for a scan cache.
		for _, memory := range []int64{256 << 10, 64 << 20} {
			t.Run(fmt.Sprint(name, " in ", memory), func(t *testing.T) {
				t.Parallel()
				encoding.compareWithModel(t, memory)
			})
		}
	}
}

type listEncoding struct {
	packing values.Packing
	// longBytes is what some elements are padded with, and lastRecords is how many records one such element takes.
	longBytes, lastRecords int
}

func (e listEncoding) compareWithModel(t *testing.T, memory int64) {
	core, random, model := storetest.OpenPacked(t, records.Options{Memory: memory}, e.packing), rand.New(rand.NewPCG(uint64(memory), 0)), []string{"first"}
	storetest.Write(core, 0, "k", func(k *values.Key) { k.List().Push(values.Tail, []byte(model[0])) })
	for step := range 2000 {
		storetest.Write(core, 0, "k", func(k *values.Key) { model = editList(k.List(), model, step/100*97, random, e.longBytes) })
		if step%300 == 299 {
			core.Await(core.Store.Flush)
		}
		if step%700 == 699 {
			storetest.Install(t, core, 0, storetest.StreamOf(t, core, 0))
		}
		index := random.IntN(len(model))
		near := min(index+20, len(model))
		all := storetest.Read(core, 0, "k", func(k *values.Key) (all []string) {
			for _, run := range [][2]int{{0, k.Len()}, {index, near}} {
				for element := range k.List().Range(run[0], run[1]) {
					all = append(all, string(element))
				}
			}
			return append(all, string(k.List().Get(index)))
		})
		if !slices.Equal(all, slices.Concat(model, model[index:near], model[index:index+1])) {
			t.Fatalf("step %d: got %v, want %v and then from %d", step, all, model, index)
		}
	}
	storetest.Write(core, 0, "k", func(k *values.Key) {
		for range 70 { // past the last exception's bundle
			k.List().Push(values.Tail, []byte(strings.Repeat("x", e.longBytes)))
		}
		k.List().Trim(k.Len()-1, k.Len())
	})
	core.Await(core.Store.Flush)
	if records := core.DiskRecords(); records != 1+e.lastRecords {
		t.Errorf("the disk has %d records for one element and its header", records)
	}
}
