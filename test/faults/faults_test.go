//go:build faults

// Package faults runs scenarios/faults. It needs the machine to itself, so it
// has a build tag that keeps it out of `go test ./...`:
//
//	go test -tags faults ./test/faults
package faults

import (
	"runtime"
	"strings"
	"testing"

	"example.org/vostok/internal/sim/run"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/internal/testbinary"
)

// timeScalePerCore keeps a small machine from falling behind the scenario's clock.
const timeScalePerCore = 15

var executable string

func TestMain(m *testing.M) { testbinary.Run(m, &executable) }

func TestPromisesHoldUnderEveryKindOfFault(t *testing.T) {
	settings, err := scenario.Load("../../scenarios/faults")
	if err != nil {
		t.Fatal(err)
	}
	settings.TimeScale = min(settings.TimeScale, float64(timeScalePerCore*runtime.NumCPU()))
	result, err := run.Run(t.Context(), settings, run.Options{Executable: executable})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if result.Print(&text); !result.Passed {
		t.Error(text.String())
	}
	for _, kind := range scenario.ListFaultKinds() {
		if result.FaultsFired[string(kind)] == 0 {
			t.Errorf("no fault of the kind %s took effect", kind)
		}
	}
	for _, promise := range result.Promises.List() {
		if promise.Checked == 0 {
			t.Errorf("nothing was checked for the promise %s", promise.Name)
		}
	}
}
