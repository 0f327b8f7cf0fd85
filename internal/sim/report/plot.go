package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/sim/timeline"
)

// The geometry of a plot. All plots share the time axis. Horizontal positions are percentages and
// vertical ones pixels, so that the text keeps its size on a narrow screen.
const (
	plotWidth, minFaultWidth         = 100.0, 0.4
	plotTop, plotHeight              = 10.0, 140.0
	faultRowHeight, faultLabelHeight = 28.0, 17.0
	labelHeight                      = 24.0
	maxTickCount                     = 6
)

// plot is one figure of report.html.
type plot struct {
	Title string
	// Bottom is the position of the time axis, and Height includes its labels.
	Top, Bottom, Height float64
	XTicks, YTicks      []tick
	Lines               []line
	// RowLabels name the rows of Bars.
	RowLabels []tick
	Bars      []bar
	// Marks show the faults above a line plot, and Jumps the calendar jumps.
	Marks []bar
	Jumps []tick
}

type tick struct {
	Position float64
	Label    string
}

// line has a NaN for each interval without a value.
type line struct {
	Name   string
	Values []float64
	// Segments has the points of each part without a gap.
	Segments []string
}

type bar struct {
	X, Y, Width float64
	// Description is shown on hover.
	Description string
	IsPermanent bool
}

// timeAxis maps simulated seconds to positions.
type timeAxis struct {
	intervalSeconds, lengthSeconds float64
	course                         *timeline.Timeline
}

func (a timeAxis) getPosition(seconds float64) float64 {
	return math.Round(10*plotWidth*min(max(seconds/a.lengthSeconds, 0), 1)) / 10
}

func (a timeAxis) newPlot(title string, height float64) plot {
	result := plot{Title: title, Top: plotTop, Bottom: plotTop + height, Height: plotTop + height + labelHeight}
	for _, jump := range a.course.Jumps {
		result.Jumps = append(result.Jumps, tick{a.getPosition(a.course.RemoveJumps(jump.Start).Seconds()), "+" + formatNumber(jump.Length.Hours()/24) + " d"})
	}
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
	case value >= 1e9:
		return formatNumber(value/1e9) + " G"
	case value >= 1e6:
		return formatNumber(value/1e6) + " M"
	case value >= 1e4:
		return formatNumber(value/1e3) + " k"
	}
	return strconv.FormatFloat(value, 'g', 4, 64)
}

// scale maps a value to its share of a plot's height.
type scale struct {
	getShare func(value float64) float64
	ticks    []float64
}

// chooseScale is logarithmic if allowed and if the greatest value would flatten most others.
func chooseScale(lines []line, allowsLogarithm bool) (result scale, isLogarithmic bool) {
	var values []float64
	for _, current := range lines {
		values = append(values, slices.DeleteFunc(slices.Clone(current.Values), func(value float64) bool { return !(value > 0) })...)
	}
	if slices.Sort(values); len(values) == 0 {
		values = []float64{1}
	}
	highest := values[len(values)-1]
	if allowsLogarithm && highest > 20*values[len(values)/2] {
		first, last := math.Floor(math.Log10(values[0])), math.Ceil(math.Log10(highest))
		for exponent := first; exponent <= last; exponent++ {
			result.ticks = append(result.ticks, math.Pow(10, exponent))
		}
		result.getShare = func(value float64) float64 { return max(math.Log10(value)-first, 0) / (last - first) }
		return result, true
	}
	step := chooseStep(highest, 5)
	stepCount := math.Ceil(highest / step)
	for index := range int(stepCount) + 1 {
		result.ticks = append(result.ticks, float64(index)*step)
	}
	result.getShare = func(value float64) float64 { return max(value, 0) / (stepCount * step) }
	return result, false
}

func (a timeAxis) buildLinePlot(title string, allowsLogarithm bool, lines ...line) plot {
	vertical, isLogarithmic := chooseScale(lines, allowsLogarithm)
	if isLogarithmic {
		title += " (logarithmic)"
	}
	result := a.newPlot(title, plotHeight)
	getPosition := func(value float64) float64 { return math.Round(result.Bottom - plotHeight*vertical.getShare(value)) }
	for _, value := range vertical.ticks {
		result.YTicks = append(result.YTicks, tick{getPosition(value), formatNumber(value)})
	}
	for _, current := range lines {
		isAfterGap := true
		for index, value := range current.Values {
			if math.IsNaN(value) {
				isAfterGap = true
				continue
			}
			point := fmt.Sprintf("%g,%g ", a.getPosition((float64(index)+0.5)*a.intervalSeconds), getPosition(value))
			if isAfterGap { // The first point is repeated, so that a single one is drawn as a dot.
				current.Segments, isAfterGap = append(current.Segments, point), false
			}
			current.Segments[len(current.Segments)-1] += point
		}
		if current.Segments != nil {
			result.Lines = append(result.Lines, current)
		}
	}
	for _, fault := range a.course.Faults {
		result.Marks = append(result.Marks, a.newBar(fault, 0))
	}
	return result
}

// newBar marks only the start of a permanent fault, which would otherwise hide all later ones.
func (a timeAxis) newBar(fault timeline.Fault, top float64) bar {
	start, end := a.getPosition(fault.StartSeconds), a.getPosition(fault.EndSeconds)
	period := fmt.Sprintf("%.0f s to %.0f s", fault.StartSeconds, fault.EndSeconds)
	if fault.IsPermanent {
		end, period = start, fmt.Sprintf("from %.0f s on", fault.StartSeconds)
	}
	return bar{
		X: start, Y: top, Width: max(math.Round(10*(end-start))/10, minFaultWidth),
		Description: fault.Kind + " " + fault.Target + ", " + period,
	}
}

// buildFaultPlot has a labelled row for each entry of the scenario, in order of their starts.
func (a timeAxis) buildFaultPlot() plot {
	var labels []tick
	var bars []bar
	tops := map[string]float64{}
	for _, fault := range a.course.Faults {
		if _, found := tops[fault.Key]; !found {
			tops[fault.Key] = plotTop + faultRowHeight*float64(len(labels)) + faultLabelHeight
			labels = append(labels, tick{tops[fault.Key], formatFaultTitle(fault.Key, fault.Kind)})
			if rest := a.newBar(fault, tops[fault.Key]); fault.IsPermanent {
				rest.Width, rest.IsPermanent = math.Round(10*(plotWidth-rest.X))/10, true
				bars = append(bars, rest)
			}
		}
		bars = append(bars, a.newBar(fault, tops[fault.Key]))
	}
	result := a.newPlot("Faults", faultRowHeight*float64(len(labels)))
	result.RowLabels, result.Bars = labels, bars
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
	axis := timeAxis{float64(course.IntervalSeconds), float64(course.IntervalSeconds) * float64(length), course}
	reached := newLine("in total", course.ContactsReached, 1)
	for index := 1; index < len(reached.Values); index++ {
		reached.Values[index] += reached.Values[index-1]
	}
	meanLatency, maxLatency := newLine("mean", course.ChatTotalMilliseconds, 1e-3), newLine("maximum", course.ChatMaxMilliseconds, 1e-3)
	for index := range min(len(meanLatency.Values), len(maxLatency.Values), len(course.ChatCount)) {
		if meanLatency.Values[index] /= float64(max(course.ChatCount[index], 1)); course.ChatCount[index] <= 0 {
			meanLatency.Values[index], maxLatency.Values[index] = math.NaN(), math.NaN()
		}
	}
	return slices.DeleteFunc([]plot{
		axis.buildLinePlot("Contacts reached", false, reached),
		axis.buildLinePlot("Contacts reached per second", true, newLine("per second", course.ContactsReached, 1/axis.intervalSeconds)),
		axis.buildLinePlot("Chat latency in seconds, by send time", true, meanLatency, maxLatency),
		axis.buildLinePlot("Queued deliveries on the busiest relays", true, backlogs...),
		axis.buildLinePlot("Cores used by the busiest relays", false, cores...),
		axis.buildLinePlot("Record reads per second", true, newLine("all relays", course.RecordReads, 1/axis.intervalSeconds)),
		axis.buildFaultPlot(),
	}, func(figure plot) bool { return len(figure.Lines)+len(figure.Bars) == 0 })
}
