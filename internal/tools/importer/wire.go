package importer

import (
	"bufio"
	"cmp"
	"context"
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

// marked returns what follows the mark that starts the next line.
func (r *wireReader) marked(mark byte) (string, error) {
	line, err := r.ReadSlice('\n')
	if err != nil {
		return "", err
	}
	if r.offset += int64(len(line)); line[0] != mark {
		return "", fmt.Errorf("got %.200q in place of a line that starts with %c", line, mark)
	}
	return strings.TrimSpace(string(line[1:])), nil
}

func (r *wireReader) status() (string, error) { return r.marked('+') }

func (r *wireReader) integer() (int64, error) {
	digits, err := r.marked(':')
	return number(digits), err
}

// scalar reads a string, or the digits of an integer.
func (r *wireReader) scalar() (string, error) {
	if next, _ := r.Peek(1); string(next) == ":" {
		return r.marked(':')
	}
	return r.text()
}

// header reads the length of an array or a string.
func (r *wireReader) header(mark byte) (int, error) {
	digits, err := r.marked(mark)
	if err != nil {
		return 0, err
	}
	length, err := strconv.Atoi(digits)
	if err != nil || length < 0 {
		return 0, fmt.Errorf("got %.80q in place of a length", digits)
	}
	return length, nil
}

// each calls read for every so many items of an array, as they arrive.
func (r *wireReader) each(ctx context.Context, items int, read func() error) error {
	count, err := r.header('*')
	for ; count > 0 && err == nil; count -= items {
		err = cmp.Or(read(), ctx.Err())
	}
	return err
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
