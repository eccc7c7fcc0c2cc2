package node

import (
	"time"

	"github.com/prometheus/procfs"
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
