//go:build !race

package network

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxRawBytes bounds the time for which one system call holds a processor.
const maxRawBytes = 256 << 10

// UseRawSystemCalls returns connection with a Read and a Write that do not notify
// the Go scheduler of their system calls, which never block. That notification
// wakes the runtime's monitor thread in a process that was idle, which costs more
// than a small request; see journal/links.md. Only TCP on Linux is affected.
func UseRawSystemCalls(connection net.Conn) net.Conn {
	socket, isTCP := connection.(interface {
		net.Conn
		syscall.Conn
		SetNoDelay(bool) error
	})
	if !isTCP {
		return connection
	}
	descriptor, err := socket.SyscallConn()
	if err != nil {
		return connection
	}
	wrapped := &rawSocket{Conn: socket, descriptor: descriptor}
	wrapped.input.trap, wrapped.input.attempt = syscall.SYS_READ, wrapped.input.transfer
	wrapped.output.trap, wrapped.output.attempt = syscall.SYS_WRITE, wrapped.output.transfer
	return wrapped
}

type rawSocket struct {
	net.Conn
	descriptor    syscall.RawConn
	input, output rawDirection
}

// rawDirection holds the arguments and results of a call, which a closure would
// allocate each time.
type rawDirection struct {
	trap    uintptr
	attempt func(descriptor uintptr) (isDone bool)

	mutex sync.Mutex
	data  []byte
	count int
	errno syscall.Errno
}

func (d *rawDirection) transfer(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(d.trap, descriptor, uintptr(unsafe.Pointer(&d.data[0])), uintptr(min(len(d.data), maxRawBytes)))
		if errno != syscall.EINTR {
			d.count, d.errno = int(count), errno
			return errno != syscall.EAGAIN
		}
	}
}

// run makes one successful system call through wait. The caller holds d.mutex.
func (d *rawDirection) run(operation string, wait func(func(uintptr) bool) error, data []byte) (int, error) {
	d.data = data
	err := wait(d.attempt)
	if d.data = nil; err != nil {
		return 0, err
	}
	if d.errno != 0 {
		return 0, &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, d.errno)}
	}
	return d.count, nil
}

func (s *rawSocket) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	s.input.mutex.Lock()
	defer s.input.mutex.Unlock()
	count, err := s.input.run("read", s.descriptor.Read, data)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = s.output.run("write", s.descriptor.Write, data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}
