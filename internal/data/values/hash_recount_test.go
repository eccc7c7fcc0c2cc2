package values_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestRecountMendsAHashWithStrayExpiries(t *testing.T) {
	const expiring, lasting, expiry = 1000, 3, 5000
	remove := func(k *values.Key, field []byte) { k.IgnoringExpiries(func() { k.Hash().Remove(field) }) }
	prolong := func(k *values.Key, field []byte) { k.Hash().AddExpiry(field, expiry+1) }
	for _, test := range []struct {
		name    string
		damage  func(*values.Key, []byte)
		fields  int
		foundAt int64
	}{
		{"removed", remove, lasting, 1}, {"removed", remove, 1, expiry}, {"removed", remove, 10, expiry},
		{"prolonged", prolong, lasting, 1}, {"prolonged", prolong, 10, expiry + 1},
	} {
		t.Run(fmt.Sprint(test.name, test.fields, "at", test.foundAt), func(t *testing.T) {
			core, name := storetest.Open(t, records.Options{}), []byte("hash")
			reports := 0
			core.Store.Miscounted = func(records.PartitionID, []byte) { reports++ }
			isReported := func() bool {
				before, snapshot := reports, storetest.SnapshotOf(core, 0)
				_, _ = snapshot.Digest() // some of the damage fails it
				storetest.Must(t, snapshot.Close())
				return reports > before
			}
			storetest.Fill(core, 0, "hash", values.TypeHash, expiring+lasting)
			storetest.Write(core, 0, "hash", func(k *values.Key) {
				for i := range expiring {
					k.Hash().SetExpiresAt(storetest.MemberName(i), expiry)
				}
			})
			if isReported() {
				t.Fatal("a sound hash was reported")
			}
			storetest.Write(core, 0, "hash", func(k *values.Key) {
				for i := range test.fields {
					test.damage(k, storetest.MemberName(i))
				}
			})
			storetest.ApplyAt(core, 0, test.foundAt, func(*values.Tx) {})
			if !isReported() {
				t.Fatal("the damage was not reported")
			}
			storetest.ApplyAt(core, 0, test.foundAt, func(tx *values.Tx) { tx.Recount(name) })
			storetest.ApplyAt(core, 0, 2*expiry, func(*values.Tx) {})
			if count := storetest.Read(core, 0, "hash", (*values.Key).Len); count != lasting || isReported() {
				t.Errorf("the hash counts %d fields, or is reported again", count)
			}
			if fields := storetest.Read(core, 0, "hash", storetest.ElementsOf); len(fields) != lasting {
				t.Errorf("the hash has %q", fields)
			}
		})
	}
}
