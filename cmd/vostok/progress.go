package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

const (
	progressBarWidth = 24
	// plainProgressInterval limits the lines written to a file or a pipe.
	plainProgressInterval = 2 * time.Second
)

// progressBar is one count on its way to a total.
type progressBar struct {
	label        string
	count, total int
}

// progressDisplay shows a title and progress bars. On a terminal it redraws
// them in place; elsewhere it appends one line at intervals.
type progressDisplay struct {
	output     io.Writer
	isTerminal bool

	drawnLineCount      int
	lastTitle, lastLine string
	lastLineTime        time.Time
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	file, isFile := output.(*os.File)
	return &progressDisplay{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

// show replaces the display's content. title must be one line of trusted text.
func (d *progressDisplay) show(title string, bars ...progressBar) {
	if d.isTerminal {
		d.redraw(title, bars)
		return
	}
	line := title
	for _, bar := range bars {
		line += fmt.Sprintf(" | %s %d/%d", bar.label, bar.count, bar.total)
	}
	if title != d.lastTitle || line != d.lastLine && time.Since(d.lastLineTime) >= plainProgressInterval {
		fmt.Fprintln(d.output, line)
		d.lastTitle, d.lastLine, d.lastLineTime = title, line, time.Now()
	}
}

func (d *progressDisplay) redraw(title string, bars []progressBar) {
	const cursorUp, eraseBelow = "\x1b[A", "\x1b[J"
	frame := strings.Repeat(cursorUp, d.drawnLineCount) + eraseBelow + title + "\n"
	for _, bar := range bars {
		filled := progressBarWidth
		if bar.count < bar.total {
			filled = progressBarWidth * bar.count / bar.total
		}
		frame += fmt.Sprintf("  %s%s %s %d/%d\n",
			strings.Repeat("█", filled), strings.Repeat("░", progressBarWidth-filled), bar.label, bar.count, bar.total)
	}
	fmt.Fprint(d.output, frame)
	d.drawnLineCount = 1 + len(bars)
}
