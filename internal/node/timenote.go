package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/sys/host"
)

const (
	// The note is written anew when it is noteLife old, or would recall a time that is noteError milliseconds off.
	noteLife  = time.Minute
	noteError = control.ClockTolerance / 4
)

// timeNote ties the cluster's time to the kernel's own clocks, which nobody can set. So the folder's
// next process on the same kernel knows how much time has passed. Its file is JSON, and then a CRC-32 of that.
type timeNote struct {
	Epoch  clustermap.Version
	Time   int64
	Host   host.Identity
	Uptime uptime
}

// uptime is the time since the machine booted.
type uptime struct{ WithSleep, Awake, WithoutSlew time.Duration }

func readUptime() (uptime, error) {
	var all, awake, raw unix.Timespec
	err := errors.Join(unix.ClockGettime(clockWithSleep, &all), unix.ClockGettime(clockWithoutSleep, &awake), unix.ClockGettime(clockWithoutSlew, &raw))
	return uptime{time.Duration(all.Nano()), time.Duration(awake.Nano()), time.Duration(raw.Nano())}, err
}

// recall counts the time since the note as a running node would have: with sleep, and without slew.
func (note timeNote) recall(on host.Identity, now uptime) control.TimeMemory {
	memory, then := control.TimeMemory{Epoch: note.Epoch, Last: note.Time}, note.Uptime
	if on.SameBoot(note.Host) && now.WithSleep >= then.WithSleep {
		slew := slewMeter{raw: then.WithoutSlew, monotonic: then.Awake}
		slew.observe(now.WithoutSlew, now.Awake)
		memory.Now = note.Time + (now.WithSleep - then.WithSleep - slew.gained).Milliseconds()
	}
	return memory
}

// outdates reports whether a note must replace the saved one.
func (note timeNote) outdates(saved timeNote) bool {
	drift := saved.recall(note.Host, note.Uptime).Now - note.Time
	drifted := note.Host.SameBoot(saved.Host) && max(drift, -drift) > noteError
	return note.Epoch != saved.Epoch || drifted || note.Time-saved.Time > noteLife.Milliseconds()
}

func (note timeNote) encode() []byte {
	data, _ := json.Marshal(note) // it has only numbers and strings
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeTimeNote(data []byte) (note timeNote, err error) {
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return note, errors.New("it is damaged")
	}
	err = json.Unmarshal(data[:end], &note)
	return note, err
}

// loadTimeNote goes by the log if the folder has no sound note, as one of release 0.2 has not.
func (n *Node) loadTimeNote() (note timeNote) {
	data, err := os.ReadFile(n.folder.path(timeFile))
	if err == nil {
		note, err = decodeTimeNote(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("ignoring the note of the time", "file", n.folder.path(timeFile), "error", err)
	}
	note.Time = cmp.Or(note.Time, n.log.RecoveredTime())
	return note
}

// recallTime runs on the core. Like readTimeNote, it reads its clocks in the order in which a pause can only put the time behind.
func (n *Node) recallTime(note timeNote) {
	now, err := readUptime()
	if err != nil {
		n.fail(err)
		return
	}
	n.host.SetTime(time.Since(n.started))
	n.host.Recall(note.recall(n.config.Host, now))
}

// readTimeNote returns one whose Time is zero while the node has none.
func (n *Node) readTimeNote() (note timeNote, err error) {
	n.OnCore(func() {
		n.host.SetTime(time.Since(n.started))
		note = timeNote{Epoch: n.Map().Clock.Epoch, Time: n.host.Now(), Host: n.config.Host}
		note.Uptime, err = readUptime()
	})
	return note, err
}

// keepTimeNoted looks each second, and at once when the time has been set. A failure, as on a full disk, is tried again.
func (n *Node) keepTimeNoted(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var saved timeNote
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-n.timeSet:
		}
		note, err := n.readTimeNote()
		if err == nil && note.Time != 0 && note.outdates(saved) {
			if err = n.folder.replaceFile(timeFile, note.encode()); err == nil {
				saved = note
			}
		}
		if err != nil && !failing {
			n.logger.Warn("cannot note the time", "error", err)
		}
		failing = err != nil
	}
}
