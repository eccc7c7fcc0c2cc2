package node

import (
	"time"

	"github.com/prometheus/procfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A packetMeter counts the packets that the machine sends and receives, which a small one runs out of before its CPU.
type packetMeter struct{ last uint64 }

// rate returns those of a second, over the period since the last call. It is zero where the system does not tell.
func (m *packetMeter) rate(period time.Duration) int64 {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	devices, _ := files.NetDev()
	delete(devices, "lo")
	var count uint64
	for _, device := range devices { // one packet may pass several, such as a bond and its member
		count = max(count, device.RxPackets+device.TxPackets)
	}
	before := m.last
	if m.last = count; before == 0 || count < before {
		return 0
	}
	return int64(float64(count-before) / period.Seconds())
}

// floodLasts covers the time for which a lost packet counts, and the lulls in which TCP backs off.
const floodLasts = 3 * time.Second

// A floodMeter tells whether the machine has more packets than it can be trusted to carry.
type floodMeter struct {
	machine  packetMeter
	receives uint64
	left     time.Duration // of the flood
}

// observe is given the total of reads from clients' sockets, since the machine's count leaves out loopback, and is not known on every system.
func (m *floodMeter) observe(period time.Duration, receives uint64, cores int) {
	own := clustermap.PacketsOfExchange * float64(receives-m.receives) / period.Seconds()
	m.receives, m.left = receives, max(m.left-period, 0)
	if max(m.machine.rate(period), int64(own)) > clustermap.ComfortablePackets(cores) {
		m.left = floodLasts
	}
}
