package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// shortQueue is the most writes that are searched one by one.
const shortQueue = 64

// writerIndex finds a connection's writes in a long queue. It is brought up to date only when asked.
type writerIndex struct {
	last    map[uint64]clustermap.Seq // each connection's latest, which may have left the queue
	indexed clustermap.Position       // the latest write in last
}

// has reports whether any of writes, which are in the order of the log, is from conn.
func (x *writerIndex) has(writes []pending, conn uint64) bool {
	if len(writes) <= shortQueue || writes[0].at.Epoch != writes[len(writes)-1].at.Epoch {
		*x = writerIndex{}
		return slices.ContainsFunc(writes, func(p pending) bool { return p.Conn == conn })
	}
	first := writes[0].at
	if x.last == nil || x.indexed.Epoch != first.Epoch || len(x.last) > 2*len(writes) {
		*x = writerIndex{last: map[uint64]clustermap.Seq{}}
	}
	fresh := len(writes)
	for fresh > 0 && writes[fresh-1].at.Seq > x.indexed.Seq {
		fresh--
	}
	for i := fresh; i < len(writes); i++ {
		if p := &writes[i]; i+1 == len(writes) || writes[i+1].Conn != p.Conn {
			x.last[p.Conn], x.indexed = p.at.Seq, p.at
		}
	}
	return x.last[conn] >= first.Seq
}
