package records_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestPanicInEvictionCostsOnlyTheCache(t *testing.T) {
	t.Parallel()
	const keys = 4000
	core := storetest.Open(t, records.Options{Memory: 4 << 20})
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 2000) }
	for i := range keys {
		if i == keys/2 {
			core.Do(core.Store.BreakEviction)
		}
		storetest.Write(core, records.PartitionID(i%2), fmt.Sprint(i), func(k *values.Key) { k.SetValue(value(i)) })
	}
	core.Do(func() {
		for i := range keys {
			tx := core.Store.Partition(records.PartitionID(i % 2)).Read()
			if !bytes.Equal(tx.Key(fmt.Append(nil, i)).Value(), value(i)) {
				t.Errorf("key %d is wrong", i)
			}
			tx.End()
		}
	})
}

func TestPanicInTheCutAfterACommitFailsTheStore(t *testing.T) {
	t.Parallel()
	var fatal error
	core := storetest.Open(t, records.Options{Memory: 4 << 20, OnFatal: func(err error) { fatal = err }})
	core.Do(func() {
		p := core.Store.Partition(1)
		tx := p.Apply(storetest.Position(1), 1)
		tx.Key([]byte("key")).SetValue(make([]byte, 16<<10)) // which fills a layer
		defer p.BreakNextCut()()
		defer func() { _ = recover() }() // a node's OnFatal does not return
		tx.End()
	})
	if _, ok := errors.AsType[*records.UpkeepPanic](fatal); !ok {
		t.Errorf("the store failed with %v", fatal)
	}
}

func TestPanicInTheCutOfALayerNamesItsPartition(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{Memory: 4 << 20, OnFatal: func(error) {}})
	storetest.Write(core, 1, "key", func(k *values.Key) { k.SetValue(nil) })
	core.Do(func() {
		p := core.Store.Partition(1)
		defer func() {
			err, _ := recover().(error)
			if panicked, ok := errors.AsType[*records.UpkeepPanic](err); !ok || panicked.Culprits[1] != p.Applied() {
				t.Errorf("the store failed with %v", err)
			}
		}()
		p.CutIntoNoLayer()
	})
}
