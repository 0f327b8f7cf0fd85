package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/sim/timeline"
)

// The geometry of a plot, in SVG user units. All plots share the time axis.
const (
	plotLeft, plotRight = 170.0, 870.0
	plotTop, plotHeight = 10.0, 160.0
	faultRowHeight      = 16.0
	labelHeight         = 24.0
	minFaultWidth       = 2.0
	maxTickCount        = 8
)

// plot is one figure of report.html.
type plot struct {
	Title string
	// Bottom is the position of the time axis, and Height includes its labels.
	Left, Right, Top, Bottom, Height float64
	XTicks, YTicks                   []tick
	Lines                            []line
	Bars                             []bar
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name   string
	Values []float64
	Points string
}

type bar struct{ X, Y, Width float64 }

// timeAxis maps simulated seconds to positions.
type timeAxis struct{ intervalSeconds, lengthSeconds float64 }

func (a timeAxis) getPosition(seconds float64) float64 {
	return math.Round(plotLeft + (plotRight-plotLeft)*min(max(seconds/a.lengthSeconds, 0), 1))
}

func (a timeAxis) newPlot(title string, height float64) plot {
	result := plot{Title: title, Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotTop + height, Height: plotTop + height + labelHeight}
	unit, suffix := 1.0, " s"
	for _, larger := range []struct {
		length time.Duration
		suffix string
	}{{time.Minute, " min"}, {time.Hour, " h"}, {24 * time.Hour, " d"}} {
		if a.lengthSeconds >= 5*larger.length.Seconds() {
			unit, suffix = larger.length.Seconds(), larger.suffix
		}
	}
	step := chooseStep(a.lengthSeconds/unit, maxTickCount)
	for value := 0.0; value*unit <= a.lengthSeconds; value += step {
		result.XTicks = append(result.XTicks, tick{a.getPosition(value * unit), formatNumber(value) + suffix})
	}
	return result
}

// chooseStep returns 1, 2 or 5 times a power of ten, so that at most count steps cover length.
func chooseStep(length float64, count int) float64 {
	power := math.Pow(10, math.Floor(math.Log10(length/float64(count))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*float64(count) >= length {
			return factor * power
		}
	}
	return 10 * power
}

func formatNumber(value float64) string {
	switch {
	case value >= 1e6:
		return formatNumber(value/1e6) + " M"
	case value >= 1e4:
		return formatNumber(value/1e3) + " k"
	}
	return strconv.FormatFloat(value, 'g', 4, 64)
}

func (a timeAxis) buildLinePlot(title string, lines ...line) plot {
	result := a.newPlot(title, plotHeight)
	var highest float64
	for _, current := range lines {
		highest = slices.Max(append([]float64{highest}, current.Values...))
	}
	if highest <= 0 {
		highest = 1
	}
	step := chooseStep(highest, 5)
	stepCount := math.Ceil(highest / step)
	getPosition := func(value float64) float64 { return math.Round(result.Bottom - plotHeight*value/(stepCount*step)) }
	for index := range int(stepCount) + 1 {
		result.YTicks = append(result.YTicks, tick{getPosition(float64(index) * step), formatNumber(float64(index) * step)})
	}
	for _, current := range lines {
		var points strings.Builder
		for index, value := range current.Values {
			fmt.Fprintf(&points, "%g,%g ", a.getPosition(float64(index+1)*a.intervalSeconds), getPosition(value))
		}
		if current.Points = points.String(); current.Points != "" {
			result.Lines = append(result.Lines, current)
		}
	}
	return result
}

// buildFaultPlot has one row for each kind of fault.
func (a timeAxis) buildFaultPlot(faults []timeline.Fault) plot {
	byKind := map[string][]timeline.Fault{}
	for _, fault := range faults {
		byKind[fault.Kind] = append(byKind[fault.Kind], fault)
	}
	result := a.newPlot("Faults", faultRowHeight*float64(len(byKind)))
	for row, kind := range slices.Sorted(maps.Keys(byKind)) {
		middle := plotTop + faultRowHeight*(float64(row)+0.5)
		result.YTicks = append(result.YTicks, tick{middle, kind})
		for _, fault := range byKind[kind] {
			start := a.getPosition(fault.StartSeconds)
			result.Bars = append(result.Bars, bar{start, middle, max(a.getPosition(fault.EndSeconds)-start, minFaultWidth)})
		}
	}
	return result
}

func newLine(name string, series timeline.Series, scale float64) line {
	result := line{Name: name}
	for _, value := range series {
		result.Values = append(result.Values, float64(value)*scale)
	}
	return result
}

// buildPlots returns the figures of a timeline, without those that have no data.
func buildPlots(course *timeline.Timeline) []plot {
	length := max(len(course.ContactsReached), len(course.ChatCount))
	var backlogs, cores []line
	for _, relay := range slices.SortedFunc(slices.Values(course.Relays), func(a, b timeline.Relay) int { return strings.Compare(a.Name, b.Name) }) {
		length = max(length, len(relay.Millicores))
		backlogs, cores = append(backlogs, newLine(relay.Name, relay.Backlog, 1)), append(cores, newLine(relay.Name, relay.Millicores, 1e-3))
	}
	if length == 0 || course.IntervalSeconds <= 0 {
		return nil
	}
	axis := timeAxis{float64(course.IntervalSeconds), float64(course.IntervalSeconds) * float64(length)}
	reached := newLine("in total", course.ContactsReached, 1)
	for index := 1; index < len(reached.Values); index++ {
		reached.Values[index] += reached.Values[index-1]
	}
	meanLatency := newLine("mean", course.ChatTotalMilliseconds, 1e-3)
	for index := range min(len(meanLatency.Values), len(course.ChatCount)) {
		meanLatency.Values[index] /= float64(max(course.ChatCount[index], 1))
	}
	return slices.DeleteFunc([]plot{
		axis.buildLinePlot("Contacts reached", reached),
		axis.buildLinePlot("Contacts reached per second", newLine("per second", course.ContactsReached, 1/axis.intervalSeconds)),
		axis.buildLinePlot("Queued deliveries on the busiest relays", backlogs...),
		axis.buildLinePlot("Cores used by the busiest relays", cores...),
		axis.buildLinePlot("Chat latency in seconds, by send time", meanLatency, newLine("maximum", course.ChatMaxMilliseconds, 1e-3)),
		axis.buildFaultPlot(course.Faults),
	}, func(figure plot) bool { return len(figure.Lines)+len(figure.Bars) == 0 })
}
