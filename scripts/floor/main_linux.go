// Floor times the least that a replicated write can take on this machine. A client sends a message to a primary, which passes it
// to two backups. All three sync a block, and the primary answers once it and one backup have. There is no store, and no
// message waits for another. It reports the stages that it shares with an update. scripts/floor.sh runs it.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/diskqueue"
	"lanternfall.example/tallow/internal/sys/raw"
	"lanternfall.example/tallow/internal/sys/wait"
)

var (
	rate      = flag.Float64("rate", 1600, "messages a second; the finale has as many bursts of updates")
	duration  = flag.Duration("duration", 8*time.Second, "how long to send")
	diskDelay = flag.Duration("disk-delay", 0, "as a node's --simulate-log-delay")
	port      = flag.Int("port", 7400, "the primary's loopback port; the backups have the next two")
)

// The sizes are those of a burst of updates, and of its write to the log.
const messageSize, writeSize, ringSize = 1 << 10, 8 << 10, 1 << 20

// The primary's own sync outweighs both backups'.
const backupVote, ownVote, enough = 1, 3, 4

func main() {
	flag.Parse()
	wait.MakeRoom(6 + 3*diskqueue.Depth) // every reader and writer sleeps in the kernel
	count := int(*rate * duration.Seconds())
	client, fromClient := connect(*port)
	votes := make([]atomic.Int32, count)
	traces := make([]trace, count)
	vote := func(number int, weight int32) {
		if sum := votes[number].Add(weight); sum >= enough && sum-weight < enough {
			traces[number].end(backup)
			send(fromClient, number)
		}
	}
	var backups []*os.File
	for i := range 2 {
		toBackup, fromPrimary := connect(*port + 1 + i)
		backups = append(backups, toBackup)
		sync := newLog()
		go receive(fromPrimary, func(number int) { sync(number, func() { send(fromPrimary, number) }) })
		go receive(toBackup, func(number int) { vote(number, backupVote) })
	}
	sync := newLog()
	go receive(fromClient, func(number int) {
		traces[number].end(request)
		for _, toBackup := range backups {
			send(toBackup, number)
		}
		traces[number].end(link)
		sync(number, func() {
			traces[number].end(disk)
			vote(number, ownVote)
		})
	})

	timeMessages(client, traces)
	report(traces)
}

// timeMessages polls, as tallow bench does with --spin. A wait counts from when its message was due.
func timeMessages(client *os.File, traces []trace) {
	message := make([]byte, messageSize)
	readable := []unix.PollFd{{Fd: int32(client.Fd()), Events: unix.POLLIN}}
	var yielder wait.Yielder
	for next, answered, due := 0, 0, time.Now(); answered < len(traces); {
		if next < len(traces) && time.Until(due) <= 0 {
			traces[next].due = due
			send(client, next)
			next, due = next+1, due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		}
		if ready, _ := unix.Poll(readable, 0); ready > 0 {
			traces[read(client, message)].end(reply)
			answered++
		}
		raw.YieldCore()
		yielder.Yield(time.Now())
	}
}

// newLog returns a function that starts a synced write over blocks that have been written before, and calls done after it.
func newLog() func(number int, done func()) {
	named := must(os.CreateTemp("", "tallow-floor"))
	must(named.Write(make([]byte, ringSize)))
	check(named.Sync())
	direct := file{must(os.OpenFile(named.Name(), os.O_RDWR|unix.O_DIRECT, 0))}
	check(os.Remove(named.Name()))
	block := must(unix.Mmap(-1, 0, writeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	queue := &diskqueue.Queue{Delay: *diskDelay}
	queue.KeepWriters()
	return func(number int, done func()) {
		queue.Submit(&diskqueue.Write{File: direct, Direct: true, Data: block, Offset: int64(number * writeSize % ringSize), Done: func(err error) {
			check(err)
			done()
		}})
	}
}

type file struct{ *os.File }

func (f file) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

// connect returns both ends of a connection, as files that block.
func connect(port int) (dialled, accepted *os.File) {
	listener := must(net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)))
	blocking := func(conn net.Conn) *os.File {
		fd := int(must(wait.TakeDescriptor(conn, 0)))
		check(unix.SetNonblock(fd, false))
		return os.NewFile(uintptr(fd), "socket")
	}
	return blocking(must(net.Dial("tcp", listener.Addr().String()))), blocking(must(listener.Accept()))
}

func send(socket *os.File, number int) {
	must(socket.Write(binary.BigEndian.AppendUint64(make([]byte, 0, messageSize), uint64(number))[:messageSize]))
}

func read(socket *os.File, message []byte) (number int) {
	must(io.ReadFull(socket, message))
	return int(binary.BigEndian.Uint64(message))
}

func receive(socket *os.File, handle func(number int)) {
	var yielder wait.Yielder
	for message := make([]byte, messageSize); ; yielder.Yield(time.Now()) {
		handle(read(socket, message))
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
