package maildir

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/transform"
)

// maxZstdWindowBytes is above the window of every level but the "ultra" ones.
const maxZstdWindowBytes = 8 << 20

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// UseContent calls use with the message, decompressed and with CRLF line ends, as
// Dovecot serves it. It returns an error that matches fs.ErrNotExist if the message
// has been deleted. use must limit how much it reads.
func (m Message) UseContent(use func(content io.Reader, receivedAt time.Time) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("message %s: %w", filepath.Base(m.path), err)
		}
	}()
	file, info, err := openRegular(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		file, info, err = openRegular(m.findRenamedPath())
	}
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	buffered := bufio.NewReader(file)
	var content io.Reader = buffered
	switch magic, _ := buffered.Peek(4); { // A shorter file is not compressed.
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		decompressor, _ := gzipReaders.Get().(*gzip.Reader)
		defer gzipReaders.Put(decompressor)
		content, err = decompressor, decompressor.Reset(buffered)
	case bytes.HasPrefix(magic, []byte("BZh")):
		content = bzip2.NewReader(buffered)
	case bytes.Equal(magic, []byte("\x28\xb5\x2f\xfd")):
		var decompressor *zstd.Decoder
		if decompressor, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes)); err == nil {
			defer decompressor.Close()
		}
		content = decompressor
	case bytes.Equal(magic, []byte("\xfd7zX")), bytes.Equal(magic, []byte("Dove")):
		err = errors.New("it is compressed with xz or LZ4, expected gzip, bzip2 or Zstandard")
	}
	if err != nil {
		return err
	}
	return use(transform.NewReader(content, new(lineEndConverter)), info.ModTime())
}

// findRenamedPath returns the path of a message whose flags have changed since Read.
func (m Message) findRenamedPath() string {
	var current Mailbox
	baseName, _, _ := strings.Cut(filepath.Base(m.path), ":2,")
	if current.addFiles(filepath.Dir(filepath.Dir(m.path)), "", map[string]uint32{baseName: 1}) == nil {
		for _, candidate := range current.Messages {
			if candidate.UID == 1 {
				return candidate.path
			}
		}
	}
	return m.path
}

// lineEndConverter puts a CR before each LF that has none.
type lineEndConverter struct{ previous byte }

func (c *lineEndConverter) Reset() { c.previous = 0 }

func (c *lineEndConverter) Transform(output, input []byte, _ bool) (written, read int, err error) {
	for ; read < len(input); read++ {
		if written+2 > len(output) {
			return written, read, transform.ErrShortDst
		}
		if input[read] == '\n' && c.previous != '\r' {
			output[written] = '\r'
			written++
		}
		c.previous, output[written] = input[read], input[read]
		written++
	}
	return written, read, nil
}
