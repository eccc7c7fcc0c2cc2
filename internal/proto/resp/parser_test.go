package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

var smallLimits = Limits{Arguments: 4, ArgumentBytes: 16, RequestBytes: 48}

// parseAll feeds input to a parser step bytes at a time, in a fresh buffer each
// time, and describes every request and the error, if any.
func parseAll(input string, step int, limits *Limits) []string {
	var parser Parser
	var found []string
	for start, end := 0, 0; ; {
		args, size, err := parser.Parse([]byte(input[start:end]), nil, limits)
		switch {
		case err != nil:
			return append(found, err.Error())
		case size > 0:
			found, start = append(found, fmt.Sprintf("%q", args)), start+size
		case end == len(input):
			return found
		default:
			end = min(end+step, len(input))
		}
	}
}

var parserCases = []struct{ input, want string }{
	{"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n", `["GET" ""]|["a\r\nb"]`},
	{"*0\r\n*-1\r\n\r\nPING\n", `[]|[]|[]|["PING"]`},
	{`SET "a b\x41\n" 'c\'\n' x"y" ""` + "\r\n", `["SET" "a bA\n" "c'\\n" "xy" ""]`},
	{"*2\r\n$3\r\nGET\r\n$1", ""},
	{"GET \"a\r\n", "Protocol error: unbalanced quotes in request"},
	{`SET "a"b """c"d'-'e"f g" 'h'` + "\n", `["SET" "ab" "cd-ef g" "h"]`},
	{"GET \"a\"b\"c\r\n", "Protocol error: unbalanced quotes in request"},
	{"GET 'a'b'\n", "Protocol error: unbalanced quotes in request"},
	{"*x\r\n", "Protocol error: invalid multibulk length"},
	{"*99999999999999999999\r\n", "Protocol error: invalid multibulk length"},
	{"*1\r\n\nx", `Protocol error: expected '$', got '\n'`},
	{"*1\r\n$-1\r\n", "Protocol error: invalid bulk length"},
	{"*1\r\n$1\r\nabc", "Protocol error: invalid CRLF in request"},
	{"*5\r\n", "Protocol error: invalid multibulk length: the number of arguments exceeds the limit of 4"},
	{"*1\r\n$17\r\n", "Protocol error: invalid bulk length: an argument's size in bytes exceeds the limit of 16"},
	{"*2\r\n$16\r\n0123456789abcdef\r\n$16\r\n", "Protocol error: the request's size in bytes exceeds the limit of 48"},
	{strings.Repeat("a", 48), "Protocol error: too big inline request: its size in bytes exceeds the limit of 48"},
}

func TestParse(t *testing.T) {
	for _, test := range parserCases {
		for _, step := range []int{1, 2, 7, 1000} {
			if got := strings.Join(parseAll(test.input, step, &smallLimits), "|"); got != test.want {
				t.Errorf("%q in steps of %d:\n got %s\nwant %s", test.input, step, got, test.want)
			}
		}
	}
}

func TestParseDoesNotAllocate(t *testing.T) {
	input := AppendCommand(nil, "ONCE", "1799145600000-a", "ZINCRBY", "season:7", "25", "alice")
	scratch := make([][]byte, 8)
	var parser Parser
	allocations := testing.AllocsPerRun(100, func() {
		if _, size, _ := parser.Parse(input, scratch, &DefaultLimits); size != len(input) {
			t.Fatalf("parsed %d of %d bytes", size, len(input))
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations a request", allocations)
	}
}

// FuzzParse checks that how input is cut up never changes what it means, and
// that whatever is accepted survives being written and parsed again.
func FuzzParse(f *testing.F) {
	for _, test := range parserCases {
		f.Add(test.input, uint8(0))
	}
	f.Fuzz(func(t *testing.T, input string, step uint8) {
		whole, pieces := parseAll(input, len(input), &smallLimits), parseAll(input, int(step)+1, &smallLimits)
		if !slices.Equal(whole, pieces) {
			t.Fatalf("whole: %q\nin pieces: %q", whole, pieces)
		}
		args, size, _ := new(Parser).Parse([]byte(input), nil, &smallLimits)
		if size == 0 {
			return
		}
		if again := parseAll(string(AppendCommand(nil, args...)), 1000, &DefaultLimits); again[0] != whole[0] {
			t.Fatalf("%s became %s", whole[0], again[0])
		}
	})
}
