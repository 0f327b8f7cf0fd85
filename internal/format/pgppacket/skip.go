package pgppacket

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// Skip is [Cut] for a stream: it discards the next packet and returns its tag.
func Skip(stream *bufio.Reader) (Tag, error) {
	var err error
	readNumber := func(byteCount int) (number int) {
		for ; byteCount > 0 && err == nil; byteCount-- {
			var digit byte
			digit, err = stream.ReadByte()
			number = number<<8 | int(digit)
		}
		return number
	}
	discardBytes := func(byteCount int) {
		if err == nil {
			_, err = stream.Discard(byteCount)
		}
	}
	first := readNumber(1)
	tag := Tag(first >> 2 & 0x0F)
	switch {
	case err != nil:
	case first>>6 == 0b11:
		tag = Tag(first & 0x3F)
		length := readNumber(1)
		for ; length >= 224 && length < 255; length = readNumber(1) {
			discardBytes(1 << (length & 0x1F))
		}
		if length == 255 {
			length = readNumber(4)
		} else if length >= 192 {
			length = (length-192)<<8 + readNumber(1) + 192
		}
		discardBytes(length)
	case first>>6 != 0b10:
		err = fmt.Errorf("byte 0x%02x does not start an OpenPGP packet", first)
	case first&3 == 3:
		_, err = io.Copy(io.Discard, stream)
	default:
		discardBytes(readNumber(1 << (first & 3)))
	}
	if errors.Is(err, io.EOF) {
		err = errTruncated
	}
	return tag, err
}
