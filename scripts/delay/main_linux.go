// Delay makes a network device that gives back each packet a fixed time after it was sent there. It stands in for
// netem, which some kernels lack. scripts/network.sh sends the packets between nodes through it.
//
//	delay DEVICE DURATION
//
// It polls, so that it is exact to a few microseconds, and needs a core of its own.
package main

import (
	"errors"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/base/fifo"
)

type packet struct {
	due   time.Time
	bytes []byte
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: delay DEVICE DURATION")
	}
	delay, err := time.ParseDuration(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	device, err := attach(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(carry(device, delay))
}

func attach(name string) (device int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	if device, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return device, unix.IoctlIfreq(device, unix.TUNSETIFF, request)
}

func carry(device int, delay time.Duration) error {
	var held fifo.Queue[packet]
	var spare []byte
	for input := make([]byte, 1<<16); ; {
		size, err := unix.Read(device, input)
		if err == nil {
			held.Push(packet{time.Now().Add(delay), append(spare, input[:size]...)})
			spare = nil
		} else if !errors.Is(err, unix.EAGAIN) {
			return err
		}
		for held.Len() > 0 && time.Until(held.Front().due) <= 0 {
			due := held.Pop().bytes
			if _, err := unix.Write(device, due); err != nil {
				return err
			}
			spare = due[:0]
		}
	}
}
