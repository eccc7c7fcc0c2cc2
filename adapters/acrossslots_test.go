package adapters

import (
	"testing"

	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// An adapter does not know all the keys of a union, and so repeats it as it would a write of one slot.
func TestLostUnionAcrossSlotsIsRepeated(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	for name, fault := range map[string]proxy.Fault{"reply": {Marker: "ZUNIONSTORE"}, "request": {Marker: "ZUNIONSTORE", Holds: true}} {
		t.Run(name, func(t *testing.T) {
			scene{only: "gateway", play: func(b bench) {
				day := b.stranger()
				b.expect(b.order("calls", "ZADD "+day+" 10 ann"), "1")
				b.expectDespite(fault, b.order("pipeline", "ZUNIONSTORE @season 2 @season "+day, "EXPIRE @season 9999", "DEL "+day), "1 (?:1|true|OK) 1")
				b.expect(b.order("calls", "ZCOUNT @season 10 10"), "1")
			}}.playAll(t, cluster)
		})
	}
}
