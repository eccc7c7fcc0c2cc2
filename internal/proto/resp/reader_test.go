package resp

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestReader(t *testing.T) {
	long := strings.Repeat("x", 3000)
	replies := []struct{ wire, want string }{
		{"+OK\r\n", "+OK"},
		{"-ERR no\r\n", "-ERR no"},
		{"$3000\r\n" + long + "\r\n", `"` + long + `"`},
		{"*3\r\n:-1\r\n*0\r\n$-1\r\n", "*[:-1 *[] _]"},
		{"%1\r\n=5\r\ntxt:k\r\n~2\r\n,1.5\r\n#t\r\n", `%["k" ~[,1.5 :1]]`},
		{"*-1\r\n", "_"},
	}
	var stream strings.Builder
	for _, reply := range replies {
		stream.WriteString(reply.wire)
	}
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
		reader := NewReaderSize(wrap(strings.NewReader(stream.String()+"*2\r\n:1\r\n")), 16)
		for _, reply := range replies {
			if got, err := reader.ReadValue(); err != nil || got.String() != reply.want {
				t.Fatalf("%q: got %v, %v", reply.wire, got, err)
			}
		}
		if _, err := reader.ReadValue(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a cut reply gave %v", err)
		}
	}
}

func TestReaderRefusesMalformedReplies(t *testing.T) {
	for _, wire := range []string{"?\r\n", "+\n", ":1x\r\n", ":9223372036854775808\r\n", "$-2\r\n", "$1\r\nabc", strings.Repeat("*1\r\n", 99) + "_\r\n"} {
		if _, err := NewReader(strings.NewReader(wire)).ReadValue(); !errors.Is(err, errMalformedReply) {
			t.Errorf("%q gave %v", wire, err)
		}
	}
}

// FuzzFrame checks that the framer and the parser agree on where a reply ends.
func FuzzFrame(f *testing.F) {
	f.Add([]byte("%1\r\n$1\r\nk\r\n*2\r\n,1.5\r\n_\r\n"))
	f.Fuzz(func(t *testing.T, wire []byte) {
		size, _ := new(Framer).Frame(wire)
		if _, err := ParseValue(wire); err == nil && size != len(wire) {
			t.Fatalf("framed %d of %d bytes", size, len(wire))
		}
	})
}

func FuzzShortBulkAgreesWithParseItem(f *testing.F) {
	for _, seed := range []string{"$0\r\n\r\n", "$10\r\n0123456789\r\n:1", "$2\r\nab\r", "$2\r\nabc\r\n", "$-1\r\n\r\n", "$001\r\na\r\n", "$1\n\ra\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		text, size := ShortBulk(input)
		if item, err := ParseItem(input); size > 0 && (item.Kind != Bulk || item.Size != size || string(item.Bytes) != string(text)) {
			t.Errorf("got %q in %d bytes, want %+v (error: %v)", text, size, item, err)
		}
	})
}
