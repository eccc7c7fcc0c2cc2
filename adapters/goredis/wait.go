package goredis

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// silenceLimit is above the 4 s for which a server may hold a request that does not wait.
	silenceLimit = 5 * time.Second
	forever      = 100 * 365 * 24 * time.Hour
	// A wait's ID must outlast its round and an outage.
	roundsPerRetention = 4
	defaultRetention   = 10 * time.Minute
)

// roundLength finds the end of the ID of a round with a timeout of its own. By that a repeat of the call can send the same command.
var roundLength = regexp.MustCompile(`^\d+-~\d+~.*\.\d+w(\d+)$`)

var errSilent = fmt.Errorf("goredis: the server is silent: %w", os.ErrDeadlineExceeded)

// A wait is the time of a blocking command. It is spent in rounds, since it may outlast a request ID.
type wait struct {
	// fromEnd says where the timeout is among the arguments.
	fromEnd       int
	unit, timeout time.Duration
	endsAt        time.Time
	// length is the present round's timeout, or 0 if that is the caller's.
	length time.Duration
	isLast bool
	// hadPulse says that the server was seen alive in this round.
	hadPulse bool
}

// newWait returns nil for a command that will not wait, as for a mistake in its timeout.
func newWait(args []any) *wait {
	name, at, unit := strings.ToLower(text(args[0])), len(args)-1, time.Second
	if strings.HasPrefix(name, "xread") {
		if at, unit = optionAt(args, "block")+1, time.Millisecond; at >= optionAt(args, "streams") {
			return nil
		}
	} else if strings.HasSuffix(name, "mpop") {
		at = 1
	}
	count, err := strconv.ParseFloat(text(args[at]), 64)
	if isValid := err == nil && count >= 0 && count < 1e12; !isValid {
		return nil
	}
	timeout := time.Duration(min(count*float64(unit), float64(forever)))
	return &wait{fromEnd: len(args) - at, unit: unit, timeout: cmp.Or(timeout, forever), isLast: true}
}

func (w *wait) begin() (isFirst bool) {
	if isFirst = w.endsAt.IsZero(); isFirst {
		w.endsAt = time.Now().Add(w.timeout)
	}
	return isFirst
}

// resume waits in one round, since a caller's ID can't be renewed.
func (w *wait) resume(id string) {
	w.begin()
	if match := roundLength.FindStringSubmatch(id); match != nil {
		w.length, _ = time.ParseDuration(match[1] + "ms") // no round has had one that is out of range
	}
}

// beginRound returns the end of the round's ID.
func (w *wait) beginRound(longest time.Duration) string {
	isFirst := w.begin()
	left := time.Until(w.endsAt)
	if w.isLast = left <= longest; w.isLast && (isFirst || w.timeout == forever) {
		return ""
	}
	w.length = max(min(left+time.Millisecond, longest), time.Millisecond).Truncate(time.Millisecond)
	return "w" + strconv.FormatInt(w.length.Milliseconds(), 10)
}

// apply returns the command for the present round.
func (w *wait) apply(args []any) []any {
	if w.length != 0 {
		args = slices.Clone(args)
		args[len(args)-w.fromEnd] = float64(w.length) / float64(w.unit)
	}
	return args
}

// hasWaited reports whether the latest round was served for a while, in a time that the caller still means to wait.
func (w *wait) hasWaited() bool { return w != nil && w.hadPulse && time.Now().Before(w.endsAt) }

// await sends a blocking command, and waits for as long as its server is alive and the reply not overdue.
// It leaves an overdue read to its own timeout, which follows soon.
func (a *adapter) await(ctx context.Context, server link, r *request, cmd redis.Cmder) {
	length := cmp.Or(r.wait.length, r.wait.timeout)
	setReadTimeout(r.sent, length)
	ended, pulses := make(chan error, 1), make(chan bool, 1)
	go func() { ended <- server.sendOne(ctx, cmd) }()
	check := time.AfterFunc(silenceLimit, func() { pulses <- a.isAlive(server.client.Options()) })
	defer check.Stop()
	for overdue := time.After(length + silenceLimit); ; check.Reset(silenceLimit) {
		select {
		case err := <-ended:
			cmd.SetErr(err)
			return
		case isAlive := <-pulses:
			if isAlive {
				r.wait.hadPulse = true
				continue
			}
			interruptReads(server.client, silenceLimit/2) // or waits that fill the pool would leave none for their retries
		case <-overdue:
		}
		r.sent = redis.NewRawCmd(ctx)
		r.sent.SetErr(errSilent)
		return
	}
}

// A pulse says whether a server is alive. All who wait for that server share it.
type pulse struct {
	mu      sync.Mutex
	foundAt time.Time
	isAlive bool
}

func (a *adapter) isAlive(server *redis.Options) bool {
	shared, _ := a.pulses.LoadOrStore(server.Addr, new(pulse))
	p := shared.(*pulse)
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.foundAt) >= silenceLimit/2 {
		p.isAlive = ping(server) == nil
		p.foundAt = time.Now()
	}
	return p.isAlive
}

// ping uses a connection of its own, since waits may fill the pool. Any reply will do, so it needs no login.
func ping(server *redis.Options) error {
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	conn, err := server.Dialer(ctx, server.Network, server.Addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err = conn.Write([]byte("*1\r\n$4\r\nPING\r\n")); err == nil {
		_, err = conn.Read(make([]byte, 512))
	}
	return err
}
