package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A row has a case's figure in each column.
type row struct {
	timed   timedCase
	figures []figure
}

// share is one column's rate over another's.
func (r row) share(column, of int) float64 {
	return r.figures[column].perSecond / r.figures[of].perSecond
}

func (r row) cpuRatio() float64 {
	return float64(r.figures[stockColumn].cpu) / float64(r.figures[valkeyColumn].cpu)
}

// lowestShare is that of Valkey's rate which Tallow has by its slowest route.
func (r row) lowestShare() float64 {
	slowest := slices.MinFunc(r.figures[stockColumn:], func(a, b figure) int { return cmp.Compare(a.perSecond, b.perSecond) })
	return slowest.perSecond / r.figures[valkeyColumn].perSecond
}

func tableHeading() string {
	return fmt.Sprintf("| family | command | value | %s /s | %s µs | CPU ratio |\n| --- | --- | --- |%s\n",
		strings.Join(columnNames, " /s | "), strings.Join(columnNames, " µs | "), strings.Repeat(" ---: |", 2*len(columnNames)+1))
}

func (r row) String() string {
	var rates, costs string
	for _, f := range r.figures {
		rates += fmt.Sprintf(" %.0f |", f.perSecond)
		costs += fmt.Sprintf(" %.1f |", f.cpu.Seconds()*1e6)
	}
	return fmt.Sprintf("| %v |%s%s %.1f |", r.timed, rates, costs, r.cpuRatio())
}

// summary has a line for each family, with its median shares of Valkey's rate and its lowest one.
func summary(rows []row) string {
	var names []string
	families := map[string][]row{}
	for _, r := range rows {
		name := r.timed.family
		if families[name] == nil {
			names = append(names, name)
		}
		families[name] = append(families[name], r)
	}
	if len(names) > 1 {
		names, families["all"] = append(names, "all"), rows
	}
	routes := columnNames[stockColumn:]
	text := fmt.Sprintf("| median share of Valkey's rate | cases | %s | go-redis, of synced Valkey's | lowest by any route |\n| --- |%s --- |\n",
		strings.Join(routes, " | "), strings.Repeat(" ---: |", len(routes)+2))
	for _, name := range names {
		text += summaryLine(name, families[name])
	}
	return text
}

func summaryLine(name string, rows []row) string {
	line := fmt.Sprintf("| %s | %d |", name, len(rows))
	for column := stockColumn; column < len(columnNames); column++ {
		line += fmt.Sprintf(" %.2f |", medianShare(rows, column, valkeyColumn))
	}
	worst := slices.MinFunc(rows, func(a, b row) int { return cmp.Compare(a.lowestShare(), b.lowestShare()) })
	return line + fmt.Sprintf(" %.2f | %.2f: %s, %s |\n",
		medianShare(rows, stockColumn, syncedColumn), worst.lowestShare(), worst.timed.name(), worst.timed.data.name)
}

func medianShare(rows []row, column, of int) float64 {
	var shares []float64
	for _, r := range rows {
		shares = append(shares, r.share(column, of))
	}
	slices.Sort(shares)
	return (shares[len(shares)/2] + shares[(len(shares)-1)/2]) / 2
}
