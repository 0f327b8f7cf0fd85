package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// profileCPU calls run, and writes its CPU profile to the subdirectory phase of
// Settings.CPUProfileDirectory, if that is set.
func (h *Host) profileCPU(phase string, run func() error) error {
	if h.settings.CPUProfileDirectory == "" {
		return run()
	}
	directory := filepath.Join(h.settings.CPUProfileDirectory, phase)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("clients-%d.pprof", h.settings.ProcessIndex)))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = run()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
