package queues

import "testing"

func TestBitsSketchesAndPlacesCombineAcrossSlots(t *testing.T) {
	p := connect(t, startCluster(t).Gateway)
	flip := once("BITOP XOR q q b")
	p.send("SETBIT q 1 1", "SETBIT b 900000 1", flip, flip, "BITCOUNT q").expect(":0", ":0", ":112501", ":112501", ":2")
	p.send("PFADD {q}p a b", "PFADD {b}p b c", "PFCOUNT {q}p {b}p absent", "PFMERGE {q}p {b}p", "PFCOUNT {q}p", "PFMERGE {q}p b").
		expect(":1", ":1", ":3", "+OK", ":3", "-WRONGTYPE")
	p.send("GEOADD {q}g 10 50 near 20 50 far", "GEOSEARCHSTORE b {q}g FROMMEMBER near BYRADIUS 100 km", "ZRANGE b 0 -1").expect(":2", ":1", `*["near"]`)
}
