package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A file is the header followed by frames. A frame is the length and the
// CRC-32 of its body, both 32-bit little-endian, and then the body: one or
// more events.
const (
	fileHeader        = "vostok history 2\n"
	fileExtension     = ".history"
	frameHeaderLength = 8
	maxEventsPerFrame = 4096
	maxFrameLength    = 4 << 20
)

// Writer appends events to one file. It is safe for concurrent use.
//
// Append returns after the write system call, so recorded events survive
// SIGKILL of the process. They are not synced: keep the directory on a disk
// that faults do not touch.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	buffer []byte
	err    error
}

// Create starts a new file in directory. A restarted process gets a new file,
// so an incomplete last frame is never followed by more data. File names sort
// by creation time, which keeps the events of a device in order across restarts.
func Create(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	file, err := os.CreateTemp(directory, fmt.Sprintf("%020d-*%s", time.Now().UnixNano(), fileExtension))
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	if _, err := file.WriteString(fileHeader); err != nil {
		return nil, errors.Join(fmt.Errorf("write history header: %w", err), file.Close())
	}
	return &Writer{file: file}, nil
}

// Append records events. Pass many at once to save system calls. It returns no
// error, so that event callbacks can call it: Close reports the first failure.
func (w *Writer) Append(events ...Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for batch := range slices.Chunk(events, maxEventsPerFrame) {
		if w.err != nil {
			return
		}
		w.buffer = append(w.buffer[:0], make([]byte, frameHeaderLength)...)
		for index := range batch {
			w.buffer = appendEvent(w.buffer, &batch[index])
		}
		body := w.buffer[frameHeaderLength:]
		binary.LittleEndian.PutUint32(w.buffer, uint32(len(body)))
		binary.LittleEndian.PutUint32(w.buffer[4:], crc32.ChecksumIEEE(body))
		_, w.err = w.file.Write(w.buffer)
	}
}

// Close closes the file and returns the first error of any Append.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// ReadDirectory calls visit for each event of each history file in directory,
// oldest file first. It may run while writers append.
func ReadDirectory(directory string, visit func(Event)) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return fmt.Errorf("read history directory: %w", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != fileExtension {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("open history file: %w", err)
		}
		if err := errors.Join(Read(file, visit), file.Close()); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	return nil
}

// Read calls visit for each event of one file. It ignores an incomplete last
// frame, which a killed writer can leave, and returns an error for any other
// damage.
func Read(source io.Reader, visit func(Event)) error {
	reader := bufio.NewReaderSize(source, 1<<16)
	header := make([]byte, len(fileHeader))
	length, err := io.ReadFull(reader, header)
	if !strings.HasPrefix(fileHeader, string(header[:length])) {
		return fmt.Errorf("header is %q, expected %q", header[:length], fileHeader)
	}
	var body []byte
	for err == nil {
		if body, err = readFrame(reader, body); err == nil {
			err = Decode(body, visit)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	var header [frameHeaderLength]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxFrameLength {
		return nil, fmt.Errorf("frame length %d exceeds the limit of %d bytes", length, maxFrameLength)
	}
	body := slices.Grow(buffer[:0], int(length))[:length]
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errors.New("frame checksum mismatch")
	}
	return body, nil
}

// Decode calls visit for each event in the concatenated results of Encode.
func Decode(body []byte, visit func(Event)) error {
	for len(body) > 0 {
		event, rest, err := decodeEvent(body)
		if err != nil {
			return err
		}
		visit(event)
		body = rest
	}
	return nil
}

// Encode appends event to buffer, for a transfer to another host.
func Encode(buffer []byte, event Event) []byte { return appendEvent(buffer, &event) }
