package top

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/tools/admin"
)

// usualRows bounds each table, so that a frame of 200 nodes is as short as one of ten.
const usualRows = 10

// Text returns the frame as plain lines.
func (f *Frame) Text() string { return f.text(usualRows) }

// Screen returns what replaces a terminal's content by as much of the frame as fits.
func (f *Frame) Screen(width, height int) string {
	const home, clearLine, clearBelow = "\x1b[H", "\x1b[K", "\x1b[J"
	rows := usualRows
	for rows > 1 && strings.Count(f.text(rows), "\n") >= height {
		rows--
	}
	screen := []byte(home)
	for line := range strings.Lines(f.text(rows)) {
		if height--; height > 0 {
			screen = fmt.Appendf(screen, "%.*s%s\n", width-1, strings.TrimSuffix(line, "\n"), clearLine)
		}
	}
	return string(screen) + clearBelow
}

func (f *Frame) text(rows int) string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s  %s\n%s ops/s, %s errors/s, %d connections; reads p50 %s, p99 %s; writes p50 %s, p99 %s\n",
		f.Time.Format(time.TimeOnly), f.Verdict, rate(f.Ops), rate(f.Errors), f.Connections, span(f.Reads.P50), span(f.Reads.P99), span(f.Writes.P50), span(f.Writes.P99))
	fmt.Fprintf(&out, "moves: %d under way; %d planned, with %s to copy\n", len(f.Moves), f.Backlog.Partitions, humanize.IBytes(uint64(f.Backlog.Bytes)))
	table(&out, "NODE\tSTATE\t"+ratesHeading, f.Nodes, rows, func(n Node) []string { return append([]string{word(n.Name), n.State}, n.cells()...) })
	table(&out, "GATEWAY\t"+ratesHeading, f.Gateways, rows, func(g Gateway) []string { return append([]string{word(g.Name)}, g.cells()...) })
	table(&out, "COMMAND\tCALLS/S\tERRORS/S\tMEAN RUN\tMEAN WAIT", f.Commands, rows, func(c Command) []string {
		return []string{strings.ToUpper(c.Name), rate(c.Calls), rate(c.Errors), span(c.Run), span(c.Wait)}
	})
	table(&out, "HOT KEY\tOPS/S\tNODE", f.HotKeys, rows, func(k admin.KeyStatus) []string {
		return []string{word(k.Key), humanize.Comma(k.Amount), word(k.Node)}
	})
	table(&out, "EDGE\tSTATE\tOF KEY\tOPS/S\tPULLS FROM", f.Edges, rows, func(e Edge) []string {
		return []string{word(e.Node), e.State, word(e.Key), humanize.Comma(e.OpsPerSecond), word(e.Source)}
	})
	table(&out, "SLOW AT\tTOOK\tNODE\tUSER\tCLIENT\tCOMMAND", f.Slow, rows, func(s Slow) []string {
		client := word(s.Client)
		if s.Name != "" {
			client += " " + word(s.Name)
		}
		return []string{s.Time.Format(time.TimeOnly), span(s.Seconds), word(s.Node), word(s.User), client, words(s.Args)}
	})
	table(&out, "MOVING\tCAUSE\tTO COPY\tTO", f.Moves, rows, func(m admin.MoveStatus) []string {
		return []string{fmt.Sprint("partition ", m.Partition), m.Cause, humanize.IBytes(uint64(m.BytesLeft)), words(m.To)}
	})
	return out.String()
}

const ratesHeading = "OPS/S\tERRORS/S\tREAD P99\tWRITE P99\tCONNECTIONS"

func (r Rates) cells() []string {
	return []string{rate(r.Ops), rate(r.Errors), span(r.Reads.P99), span(r.Writes.P99), humanize.Comma(r.Connections)}
}

func table[T any](out *strings.Builder, heading string, items []T, rows int, cells func(T) []string) {
	if len(items) == 0 {
		return
	}
	if len(items) > rows {
		heading, items = fmt.Sprintf("%s  (%d of %d)", heading, rows, len(items)), items[:rows]
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n%s\n", heading)
	for _, item := range items {
		fmt.Fprintln(w, strings.Join(cells(item), "\t"))
	}
	_ = w.Flush() // a Builder takes everything
}

// word shortens a user's text, and quotes it if it could otherwise steer a terminal or pass for several.
func word(text string) string {
	const mostRunes = 60
	if short := fmt.Sprintf("%.*s", mostRunes, text); short != text {
		text = short + "..."
	}
	if quoted := strconv.Quote(text); text == "" || strings.Contains(text, " ") || quoted != `"`+text+`"` {
		return quoted
	}
	return text
}

func words(texts []string) (line string) {
	const enoughBytes = 80
	for _, text := range texts {
		if len(line) > enoughBytes {
			return line + "..."
		}
		line += word(text) + " "
	}
	return strings.TrimSuffix(line, " ")
}

func rate(perSecond float64) string { return humanize.Comma(int64(math.Ceil(perSecond))) }

func span(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return humanize.SIWithDigits(seconds, 1, "s")
}
