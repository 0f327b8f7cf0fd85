package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"example.org/vostok/internal/sim/cpulimit"
)

const reportInterval = 200 * time.Millisecond

type operation string

const (
	operationSeed         operation = "seed"
	operationRun          operation = "run"
	operationFinish       operation = "finish"
	operationAudit        operation = "audit"
	operationAuditDevices operation = "audit-devices"
	operationFinal        operation = "final"
)

// request and reply are JSON lines between two processes of one executable.
// The first line to the client process is its Settings.
type request struct {
	Operation operation
	Start     time.Time
}

type reply struct {
	Counts Counts
	// Finished marks the last reply to a request.
	Finished bool
	Error    string
}

// Serve is the main function of a client process. It executes the requests of
// a [Process] until input ends.
func Serve(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) error {
	decoder := json.NewDecoder(input)
	var settings Settings
	if err := decoder.Decode(&settings); err != nil {
		return fmt.Errorf("read client process settings: %w", err)
	}
	if settings.ProcessIndex%2 == 1 {
		if err := lowerPriority(settings); err != nil {
			return err
		}
	}
	host, err := Open(settings, logger)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := host.attachMachine(ctx); err != nil {
		return err
	}
	if host.isResumed() {
		go host.waitForSchedule(ctx, settings.ResumedStart) //nolint:errcheck // The next request returns the error.
	}
	requests := make(chan request)
	go func() {
		defer cancel()
		for {
			var received request
			if decoder.Decode(&received) != nil {
				return
			}
			requests <- received
		}
	}()

	encoder := json.NewEncoder(output)
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	results := make(chan error, 1)
	for {
		var next reply
		select {
		case <-ctx.Done():
			return errors.New("the simulator that started this client process has stopped")
		case received := <-requests:
			go func() {
				results <- host.profileCPU(string(received.Operation), func() error { return host.execute(ctx, received) })
			}()
			continue
		case err := <-results:
			next.Finished = true
			if err != nil {
				next.Error = err.Error()
			}
		case <-ticker.C:
		}
		next.Counts = host.GetCounts()
		if err := encoder.Encode(next); err != nil {
			return fmt.Errorf("reply to the simulator: %w", err)
		}
	}
}

func lowerPriority(settings Settings) error {
	if niceness := settings.Scenario.Hosts.OfflineNiceness; niceness > 0 {
		return cpulimit.SetNiceness(os.Getpid(), niceness)
	}
	return nil
}

// waitForSchedule runs the schedule unless it has been started, and returns its result.
func (h *Host) waitForSchedule(ctx context.Context, start time.Time) error {
	h.scheduleOnce.Do(func() { h.scheduleErr = h.runSchedule(ctx, start) })
	return h.scheduleErr
}

func (h *Host) execute(ctx context.Context, received request) error {
	switch received.Operation {
	case operationSeed:
		return h.seedProfiles(ctx)
	case operationRun:
		return h.waitForSchedule(ctx, received.Start)
	case operationFinish:
		return errors.Join(h.waitForSchedule(ctx, h.settings.ResumedStart), h.finishDevices(ctx), h.Close())
	case operationAudit:
		return errors.Join(lowerPriority(h.settings), h.auditUsers(ctx, received.Start), h.Close())
	case operationAuditDevices:
		return errors.Join(h.auditAllDevices(ctx, received.Start), h.Close())
	case operationFinal:
		return errors.Join(h.runFinalPhase(ctx, received.Start), h.Close())
	}
	return fmt.Errorf("unknown operation %q", received.Operation)
}
