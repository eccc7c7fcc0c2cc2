package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestCopyOfSeveralTablesArrivesWhole(t *testing.T) {
	t.Parallel()
	source, target := storetest.Open(t, records.Options{}), storetest.Open(t, records.Options{})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 3000)
	for i := range 14_000 {
		_, _ = random.Read(value)
		storetest.Write(source, 1, fmt.Sprint("text", i), func(k *values.Key) { k.SetValue(value) })
		storetest.AwaitRelief(source)
	}
	storetest.Install(t, target, 1, storetest.StreamOf(t, source, 1))
	if storetest.DigestOf(t, source, 1) != storetest.DigestOf(t, target, 1) {
		t.Error("the digests differ")
	}
}
