package relay

import (
	"bytes"
	"context"
	"net/http"
	"runtime/pprof"
	"sync"
)

const adminCPUProfilePath, adminHeapProfilePath = "/v1/cpu-profile", "/v1/heap-profile"

// StartCPUProfile starts to profile the relay process that runs in directory.
func StartCPUProfile(ctx context.Context, directory string) error {
	return callAdmin(ctx, directory, http.MethodPost, adminCPUProfilePath, new(any))
}

// StopCPUProfile ends the profile that [StartCPUProfile] started, and returns it
// in the format of `go tool pprof`. The result is empty if none was running.
func StopCPUProfile(ctx context.Context, directory string) ([]byte, error) {
	var profile []byte
	err := callAdmin(ctx, directory, http.MethodDelete, adminCPUProfilePath, &profile)
	return profile, err
}

// GetHeapProfile returns the allocations of the relay process that runs in directory, and
// the memory that was live at its last collection, in the format of `go tool pprof`.
func GetHeapProfile(ctx context.Context, directory string) ([]byte, error) {
	var profile []byte
	err := callAdmin(ctx, directory, http.MethodGet, adminHeapProfilePath, &profile)
	return profile, err
}

func handleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET "+adminHeapProfilePath, func(writer http.ResponseWriter, _ *http.Request) {
		var profile bytes.Buffer
		err := pprof.WriteHeapProfile(&profile)
		writeAdminResponse(writer, profile.Bytes(), err)
	})
	var mutex sync.Mutex
	var profile bytes.Buffer
	mux.HandleFunc("POST "+adminCPUProfilePath, func(writer http.ResponseWriter, _ *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		writeAdminResponse(writer, nil, pprof.StartCPUProfile(&profile))
	})
	mux.HandleFunc("DELETE "+adminCPUProfilePath, func(writer http.ResponseWriter, _ *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		pprof.StopCPUProfile()
		writeAdminResponse(writer, profile.Bytes(), nil)
		profile = bytes.Buffer{}
	})
}
