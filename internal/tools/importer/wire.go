package importer

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// A wireReader reads arrays of strings in RESP one string at a time, so an array may be of any size.
type wireReader struct {
	*bufio.Reader
	// offset counts the bytes of the headers and strings.
	offset int64
}

// newWireReader takes the size of the input, or 0 if that is not known.
func newWireReader(in io.Reader, size int) *wireReader {
	return &wireReader{Reader: bufio.NewReaderSize(in, cmp.Or(size, 64<<10))}
}

// header reads the length of an array or a string.
func (r *wireReader) header(mark byte) (int, error) {
	line, err := r.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	r.offset += int64(len(line))
	length, err := strconv.Atoi(strings.TrimSpace(string(line[1:])))
	if err != nil || line[0] != mark || length < 0 {
		return 0, fmt.Errorf("got %.80q in place of a length", line)
	}
	return length, nil
}

func (r *wireReader) text() (string, error) {
	const lineEnd = len("\r\n")
	length, err := r.header('$')
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for text.Len() < length {
		data, err := r.Peek(min(length-text.Len(), r.Size()))
		if err != nil {
			return "", err
		}
		text.Write(data)
		_, _ = r.Discard(len(data))
	}
	r.offset += int64(length + lineEnd)
	_, err = r.Discard(lineEnd)
	return text.String(), err
}

func (r *wireReader) texts(count int) ([]string, error) {
	texts := make([]string, 0, min(count, maxPageElements))
	for range count {
		text, err := r.text()
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	return texts, nil
}

// line returns the next one that is not empty. A source sends empty ones while it prepares a snapshot.
func (r *wireReader) line() (string, error) {
	for {
		line, err := r.ReadSlice('\n')
		if text := strings.TrimSpace(string(line)); text != "" || err != nil {
			return text, err
		}
	}
}
