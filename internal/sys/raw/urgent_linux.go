package raw

import (
	"time"

	"golang.org/x/sys/unix"
)

// leastResendWait is the least that a kernel with 100 ticks a second takes.
const leastResendWait = 20 * time.Millisecond

// ResendSoon has a TCP socket send a lost packet again after 20 ms more than a round trip, where the usual is 200, and
// without doubling that while little is under way. It is for the few connections on which many clients depend.
// Linux takes the shorter wait from 6.15 on. A refusal only leaves the usual one.
func ResendSoon(socket uintptr) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastResendWait.Microseconds()))
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}
