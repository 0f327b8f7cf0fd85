package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
)

// The admin socket speaks HTTP. Its directory admits only the relay's user.
const (
	adminDirectoryName = "admin"
	adminSocketName    = "socket"
	adminStatusPath    = "/v1/status"
	// maxSocketPathLength fits sockaddr_un on Linux, macOS and the BSDs.
	maxSocketPathLength = 103
)

// ErrNotRunning means that no relay answers on the admin socket of a directory.
var ErrNotRunning = errors.New("relay is not running")

func (s *Server) startAdmin() (*http.Server, error) {
	socket, err := listenAdmin(s.config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open admin socket: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+adminStatusPath, func(writer http.ResponseWriter, request *http.Request) {
		status, err := s.GetStatus(request.Context())
		writeAdminResponse(writer, status, err)
	})
	mux.HandleFunc("POST "+adminBackupPath, s.serveBackup)
	handleProfiles(mux)
	s.addClusterRoutes(mux)
	s.handleShutdown(mux)
	s.handleSignUp(mux)
	s.handleDomains(mux)
	server := newHTTPServer(s.options.Logger, mux)
	s.adminSocket = socket
	go server.Serve(socket) //nolint:errcheck // Serve retries failed accepts, and returns only after Close.
	return server, nil
}

func writeAdminResponse(writer http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(writer).Encode(result) // It fails only if the client is gone.
}

// listenAdmin replaces the socket, and removes the checkpoints, that an earlier process left behind.
func listenAdmin(directory string) (net.Listener, error) {
	adminDirectory := filepath.Join(directory, adminDirectoryName)
	if err := errors.Join(os.RemoveAll(adminDirectory), os.Mkdir(adminDirectory, 0o700), removeCheckpointDirectories(directory)); err != nil {
		return nil, err
	}
	socket, err := openAdminSocket(directory, func(path string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: path})
	})
	if err != nil {
		return nil, err
	}
	socket.SetUnlinkOnClose(false) // The path may have been temporary.
	return socket, nil
}

// openAdminSocket calls open with a path to the admin socket. On Linux, a path
// too long for a socket address is shortened by way of a file descriptor.
func openAdminSocket[Socket any](directory string, open func(path string) (Socket, error)) (socket Socket, err error) {
	path := filepath.Join(directory, adminDirectoryName, adminSocketName)
	if len(path) <= maxSocketPathLength || runtime.GOOS != "linux" {
		return open(path)
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return socket, err
	}
	defer parent.Close() //nolint:errcheck // Nothing was written.
	return open(fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), adminSocketName))
}

// handleAdminPost serves a function that [postAdmin] calls.
func handleAdminPost[Request, Result any](mux *http.ServeMux, path string, serve func(context.Context, Request) (Result, error)) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
		var body Request
		var result Result
		err := json.NewDecoder(request.Body).Decode(&body)
		if err == nil {
			result, err = serve(request.Context(), body)
		}
		writeAdminResponse(writer, result, err)
	})
}

// postAdmin sends body to the relay in directory and returns the result.
func postAdmin[Result any](ctx context.Context, directory, path string, body any) (result Result, err error) {
	encoded, err := json.Marshal(body)
	if err == nil {
		err = sendAdminRequest(ctx, directory, http.MethodPost, path, bytes.NewReader(encoded), &result)
	}
	return result, err
}

// callAdmin sends a request without a body and decodes the result.
func callAdmin(ctx context.Context, directory, method, path string, result any) error {
	return sendAdminRequest(ctx, directory, method, path, nil, result)
}

func sendAdminRequest(ctx context.Context, directory, method, path string, requestBody io.Reader, result any) error {
	body, err := openAdminResponse(ctx, directory, method, path, requestBody)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(result)
}

// openAdminResponse returns the body of a successful response.
func openAdminResponse(ctx context.Context, directory, method, path string, requestBody io.Reader) (io.ReadCloser, error) {
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return openAdminSocket(directory, func(path string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", path)
			})
		},
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://relay"+path, requestBody)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("%w in %s", ErrNotRunning, directory)
	}
	if err != nil {
		return nil, fmt.Errorf("admin socket of %s: %w", directory, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("admin socket of %s: %w", directory, err)
	}
	return nil, errors.New(strings.TrimSpace(string(message)))
}
