package node

import "golang.org/x/sys/unix"

// These clocks differ only in that the first runs on while the machine is suspended.
const clockWithSleep, clockWithoutSleep = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW

// clockWithoutSlew is the monotonic clock at the hardware's own rate.
const clockWithoutSlew = unix.CLOCK_UPTIME_RAW
