// Plot draws latency against load as SVG, with one panel for each workload:
//
//	go run ./scripts/plot <docs/headline.csv >docs/headline.svg
//
// The input has a header, and then rows of workload, system, operations a second and p99 in milliseconds.
package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"io"
	"log"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const panelWidth, panelHeight, margin vg.Length = 480, 270, 12

// Systems differ in shape too, for readers who can't tell the colours apart.
var (
	colours = []color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}, {130, 130, 130, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}}
	shapes  = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}, draw.PyramidGlyph{}, draw.CrossGlyph{}}
)

type point struct {
	workload, system string
	rate, p99        float64
}

func main() {
	if err := render(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func render(in io.Reader, out io.Writer) error {
	points, err := read(in)
	if err != nil {
		return err
	}
	workloads := distinct(points, func(p point) string { return p.workload })
	systems := distinct(points, func(p point) string { return p.system })
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.rate, b.rate) })

	plot.DefaultFont.Variant = "Sans"
	picture := vgsvg.New(panelWidth*vg.Length(len(workloads)), panelHeight)
	canvas := draw.New(picture)
	// An opaque background keeps the text legible on a dark page.
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	tiles := draw.Tiles{Rows: 1, Cols: len(workloads), PadTop: margin, PadBottom: margin, PadLeft: margin, PadRight: margin, PadX: margin}
	for i, workload := range workloads {
		panel := newPanel(workload)
		for style, system := range systems {
			if err := addLine(panel, system, style, series(points, workload, system)); err != nil {
				return err
			}
		}
		labelPowersOfTen(&panel.Y)
		panel.Draw(tiles.At(canvas, i, 0))
	}
	_, err = picture.WriteTo(out)
	return err
}

func read(in io.Reader) (points []point, err error) {
	rows, err := csv.NewReader(in).ReadAll()
	if err != nil || len(rows) < 2 || len(rows[0]) != 4 {
		return nil, errors.Join(errors.New("want a header and rows of four columns"), err)
	}
	for _, row := range rows[1:] {
		rate, rateErr := strconv.ParseFloat(row[2], 64)
		p99, p99Err := strconv.ParseFloat(row[3], 64)
		if err := errors.Join(rateErr, p99Err); err != nil {
			return nil, err
		}
		if p99 <= 0 {
			return nil, fmt.Errorf("a p99 of %v has no place on a logarithmic axis", p99)
		}
		points = append(points, point{row[0], row[1], rate, p99})
	}
	return points, nil
}

// distinct returns the values of a column, in the order in which they first appear.
func distinct(points []point, column func(point) string) (values []string) {
	for _, p := range points {
		if !slices.Contains(values, column(p)) {
			values = append(values, column(p))
		}
	}
	return values
}

func series(points []point, workload, system string) (xys plotter.XYs) {
	for _, p := range points {
		if p.workload == workload && p.system == system {
			xys = append(xys, plotter.XY{X: p.rate / 1000, Y: p.p99})
		}
	}
	return xys
}

func newPanel(title string) *plot.Plot {
	panel := plot.New()
	panel.Title.Text, panel.Title.Padding = title, margin
	panel.X.Label.Text = "Thousands of operations a second"
	panel.Y.Label.Text = "p99 in ms (lower is better)"
	panel.Legend.Top, panel.Legend.Left, panel.Legend.Padding = true, true, 2
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 225}
	panel.Add(grid)
	return panel
}

func addLine(panel *plot.Plot, name string, style int, xys plotter.XYs) error {
	line, dots, err := plotter.NewLinePoints(xys)
	if err != nil || len(xys) == 0 {
		return err
	}
	line.Color, line.Width = colours[style%len(colours)], 2
	dots.GlyphStyle = draw.GlyphStyle{Color: line.Color, Radius: 3.5, Shape: shapes[style%len(shapes)]}
	panel.Add(line, dots)
	panel.Legend.Add(name, line, dots)
	return nil
}

// labelPowersOfTen makes the axis logarithmic, and widens it to end at such powers.
func labelPowersOfTen(axis *plot.Axis) {
	lowest, highest := int(math.Floor(math.Log10(axis.Min))), int(math.Floor(math.Log10(axis.Max)))+1
	var ticks plot.ConstantTicks
	for power := lowest; power <= highest; power++ {
		ticks = append(ticks, plot.Tick{Value: math.Pow10(power), Label: humanize.Commaf(math.Pow10(power))})
	}
	axis.Scale, axis.Tick.Marker = plot.LogScale{}, ticks
	axis.Min, axis.Max = math.Pow10(lowest), math.Pow10(highest)
}
