package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/tools/importer/rdb"
)

const (
	// linkPatience is how long a broken link is dialled again.
	linkPatience = time.Minute
	pollInterval = 100 * time.Millisecond
	// knownVersion is the newest Valkey whose snapshots package rdb reads.
	knownVersion = "9.1.0"
)

var (
	// errGap means that the source no longer has what a link has missed.
	errGap            = errors.New("the link broke, and the source cannot go on from that point; raise its repl-backlog-size and client-output-buffer-limit")
	errBrokenSnapshot = errors.New("its snapshot broke off, and its log says why; it may need a higher client-output-buffer-limit, " +
		"and Valkey 9.1 can make no snapshot until you delete each hash whose HLEN is 0")
	errUnknownCommand = errors.New("it does not know")
	// errOtherHistory is final. A replica would drop its data, but Tallow's may be the newest that is left.
	errOtherHistory = errors.New("it has restarted or failed over, and cannot go on from what Tallow has, which may be newer than its own data")
)

// A link is one connection on which the importer is a replica.
type link struct {
	conn  net.Conn
	in    *wireReader
	close context.CancelFunc
	// history is the source's replication ID.
	history string
	// full says that a snapshot comes first, which was taken at offset.
	full   bool
	offset int64
}

// Read gives up on a silent source. One that is idle sends pings.
func (l *link) Read(buffer []byte) (int, error) {
	_ = l.conn.SetReadDeadline(time.Now().Add(sourceTimeout))
	return l.conn.Read(buffer)
}

func (l *link) send(args ...string) error {
	_, err := l.conn.Write(resp.AppendCommand(nil, args...))
	return err
}

func (l *link) ask(args ...string) (string, error) {
	if err := l.send(args...); err != nil {
		return "", err
	}
	line, err := l.in.line()
	switch refusal, refused := strings.CutPrefix(line, "-"); {
	case strings.HasPrefix(line, "-ERR unknown command"):
		return "", fmt.Errorf("%w %s, which a replica needs", errUnknownCommand, args[0])
	case refused:
		return "", fmt.Errorf("it refuses %s, which a replica needs: %.200q", args[0], refusal)
	}
	return line, err
}

// askToSync sends PSYNC under the first of its names that the server knows.
func (l *link) askToSync(names []string, history string, offset int64) (line string, err error) {
	for _, name := range names {
		if line, err = l.ask(name, cmp.Or(history, "?"), decimal(offset+1)); !errors.Is(err, errUnknownCommand) {
			return line, err
		}
	}
	return "", fmt.Errorf("%w; if it has PSYNC under another name, as a managed service may, give that in --from-psync", err)
}

// handshake asks for what follows an offset of a history, or for everything if that is empty.
func (l *link) handshake(login *redis.Options, psyncNames []string, history string, offset int64) error {
	if login.Password != "" {
		if _, err := l.ask("AUTH", cmp.Or(login.Username, "default"), login.Password); err != nil {
			return err
		}
	}
	_, _ = l.ask("REPLCONF", "version", knownVersion) // Redis lacks this one
	if _, err := l.ask("REPLCONF", "capa", "eof", "capa", "psync2"); err != nil {
		return err
	}
	line, err := l.askToSync(psyncNames, history, offset)
	switch words := strings.Fields(line); {
	case err != nil:
	case len(words) == 2 && words[0] == "+CONTINUE":
		l.history, l.offset = words[1], offset
	case len(words) == 3 && words[0] == "+FULLRESYNC":
		l.history, l.full = words[1], true
		l.offset, err = strconv.ParseInt(words[2], 10, 64)
	case strings.HasPrefix(line, "$"):
		err = l.peekAtSnapshot(line)
	default:
		err = fmt.Errorf("it answers PSYNC with %.80q", line)
	}
	return err
}

// peekAtSnapshot takes the link's history and offset from a snapshot that has come unannounced, and leaves it to be read again.
// Valkey and Redis take a renamed PSYNC for the older SYNC, which ignores its arguments and sends a snapshot at once.
func (l *link) peekAtSnapshot(header string) (err error) {
	seen := bytes.NewBufferString(header + "\r\n")
	if l.history, l.offset, err = rdb.ReadPosition(io.TeeReader(l.in, seen)); err != nil {
		return fmt.Errorf("read the start of its snapshot: %w", err)
	}
	l.in, l.full = newWireReader(io.MultiReader(seen, l.in), 0), true
	return nil
}

// endMark returns what follows a snapshot whose header does not give its size.
func endMark(header string) string {
	_, mark, _ := strings.Cut(header, "$EOF:")
	return mark
}

// copySnapshot passes on the snapshot with its header.
func (l *link) copySnapshot(to io.Writer) error {
	header, err := l.in.line()
	if err == nil {
		_, err = fmt.Fprintln(to, header)
	}
	if err != nil {
		return err
	}
	mark := []byte(endMark(header))
	if len(mark) == 0 {
		size, _ := strconv.ParseInt(header[1:], 10, 64)
		_, err = io.CopyN(to, l.in, size)
		return err
	}
	// Nothing follows the mark until the first acknowledgement.
	for buffer := make([]byte, 0, pageBytes); !bytes.HasSuffix(buffer, mark); {
		kept := copy(buffer, buffer[max(len(buffer)-len(mark), 0):])
		count, err := l.in.Read(buffer[kept:cap(buffer)])
		if buffer = buffer[:kept+count]; err == nil {
			_, err = to.Write(buffer[kept:])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dial opens a link to whichever server now has the shard.
func (s *shard) dial(ctx context.Context, history string, offset int64) (*link, error) {
	server, err := s.server(ctx)
	if err != nil {
		return nil, err
	}
	options, l := server.Options(), new(link)
	if l.conn, err = options.Dialer(ctx, "tcp", options.Addr); err != nil {
		return nil, err
	}
	l.in = newWireReader(l, 0)
	ctx, l.close = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = l.conn.Close() })
	if err := l.handshake(options, s.psyncNames, history, offset); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// redial is dial after a break. It accepts a snapshot only of a history that has all the writes that the shard has followed.
func (s *shard) redial(ctx context.Context, history string, offset int64) (*link, error) {
	s.down.Store(true)
	defer s.down.Store(false)
	for deadline := time.Now().Add(linkPatience); ; time.Sleep(pollInterval) {
		s.source.refreshRoutes(ctx)
		s.source.findSuccessor(ctx, *s.history.Load())
		switch l, err := s.dial(ctx, history, offset); {
		case err == nil && l.full && l.history != *s.history.Load() && !s.hasAllWrites(ctx, l.history):
			l.close()
			return nil, errOtherHistory
		case err == nil:
			if !l.full { // a snapshot's history counts only once the spool has been applied
				s.history.Store(&l.history)
			}
			return l, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case time.Now().After(deadline):
			return nil, fmt.Errorf("the link has been down for %s: %s", linkPatience, err.Error())
		}
	}
}

// receiveSnapshot puts a link's snapshot in the spool.
func receiveSnapshot(ctx context.Context, l *link, to *spool) error {
	err := l.copySnapshot(to)
	if err != nil && !errors.Is(err, errSpool) {
		return cmp.Or(ctx.Err(), errBrokenSnapshot)
	}
	return err
}

// receiveCommands adds all that follows the snapshot, over as many links as that takes.
func (s *shard) receiveCommands(ctx context.Context, l *link, to *spool) error {
	for {
		go s.acknowledge(l)
		count, err := io.Copy(to, l.in)
		if l.close(); ctx.Err() != nil || errors.Is(err, errSpool) {
			return cmp.Or(ctx.Err(), err)
		}
		s.progress("the link to " + s.name + " broke; connecting again")
		if l, err = s.redial(ctx, l.history, l.offset+count); err != nil {
			return err
		}
		if l.full {
			l.close()
			return errGap
		}
	}
}

// acknowledge tells the source how much Tallow has committed, until the link is closed.
//
// It stays a byte short, since FAILOVER hands the data to the first replica that has all of it. WAIT is not held up, because
// its own question follows the write. SHUTDOWN does wait for the last byte, so a source that is shutting down gets that too.
func (s *shard) acknowledge(l *link) {
	for ; ; time.Sleep(pollInterval) {
		offset := s.applied.Load()
		if !s.shuttingDown.Load() {
			offset--
		}
		if l.send("REPLCONF", "ACK", decimal(max(offset, 0))) != nil {
			return
		}
	}
}
