package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func newBoard(t *testing.T) *node {
	n := newNode(t, engine.Options{})
	n.expect("ZADD {t}board 10 a 20 b 20 c 40 d 50 e", ":5")
	return n
}

func TestAround(t *testing.T) {
	n := newBoard(t)
	n.expect("ZAROUND {t}board b 1", `*[:1 :0 *[*["a" ,10] *["b" ,20] *["c" ,20]]]`)
	n.expect("ZREVAROUND {t}board b 1", `*[:3 :2 *[*["c" ,20] *["b" ,20] *["a" ,10]]]`)
	n.expect("ZREVAROUND {t}board e 1", `*[:0 :0 *[*["e" ,50] *["d" ,40]]]`)
	n.expect("ZREVAROUND {t}board a 0", `*[:4 :4 *[*["a" ,10]]]`)
	n.expect("ZREVAROUND {t}board nobody 1", "_")
	n.expect("ZREVAROUND absent a 1", "_")
	n.expect("ZREVAROUND {t}board a -1", "-ERR")
	if window := n.do("ZAROUND {t}board c 9223372036854775807").Elements[2]; len(window.Elements) != 5 {
		t.Errorf("the widest window is %s", window)
	}
	n.protocol = resp.RESP2
	n.expect("ZAROUND {t}board e 1", `*[:4 :3 *[*["d" "40"] *["e" "50"]]]`)
}

func TestRanksOfMany(t *testing.T) {
	n := newBoard(t)
	n.expect("ZMREVRANK {t}board e nobody b e", "*[*[:0 ,50] _ *[:3 ,20] *[:0 ,50]]")
	n.expect("ZMRANK {t}board e a", "*[*[:4 ,50] *[:0 ,10]]")
	n.expect("ZMRANK absent a", "*[_]")
}

func TestTieBreakDoesNotDependOnTheOrderOfArrival(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("ZINCRTIE board 10 ann 0.75; ZINCRTIE board 20 ann 0.25", "*[,10.75 ,30.25]")
	n.expect("ZINCRTIE board 20 zoe 0.25; ZINCRTIE board 10 zoe 0.75", "*[,20.25 ,30.25]")
	n.expect("ZADD board 5 plain; ZINCRTIE board 1 plain 0.5", "*[:1 ,6.5]")
}

func TestTieBreakIsNotAdded(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("ZINCRTIE board 10 early 0.75", ",10.75")
	n.expect("ZINCRTIE board 4 late 0.875", ",4.875")
	n.expect(once("a", "ZINCRTIE board 6 late 0.5"), ",10.5")
	n.expect(once("a", "ZINCRTIE board 6 late 0.5"), ",10.5")
	n.expect("ZREVRANGE board 0 -1", `*["early" "late"]`)
	n.expect("ZINCRTIE board -12 late 0.25", ",-1.75")
	n.expect("ZINCRTIE board 2 late 0", ",0")
	n.expect("ZINCRTIE board 1000000000 big 0.9999999999999999", ",1.0000000009999999e+9")
	for _, bad := range []string{"1 late 1", "1 late -0.5", "1.5 late 0", "9007199254740993 late 0"} {
		n.expect("ZINCRTIE board "+bad, "-ERR")
	}
	n.expect("ZSCORE board late", ",0")
}

func TestFreezeAndThaw(t *testing.T) {
	n := newBoard(t)
	n.expect(once("in-time", "ZINCRBY {t}board 1 a"), ",11")
	n.expect("FREEZE absent", "-ERR no such key")
	n.expect("FREEZE {t}board; FREEZE {t}board; FROZEN {t}board", "*[:1 :0 :1]")
	n.reopen()
	n.expect(once("in-time", "ZINCRBY {t}board 1 a"), ",11")
	n.expect(once("late", "ZINCRBY {t}board 1 a"), "-FROZEN")
	n.expect("COPY {t}board {t}copy; FROZEN {t}copy; ZRANGESTORE {t}top {t}board 0 1 REV", "*[:1 :0 :2]")
	n.expect("DEL {t}copy {t}board", "-FROZEN")
	n.expect("EXISTS {t}copy", ":1")
	n.expect("THAW {t}board; THAW {t}board", "*[:1 :0]")
	n.expect(once("late", "ZINCRBY {t}board 1 a"), "-FROZEN")
	n.expect("ZINCRBY {t}board 1 a", ",12")
}

func TestNoCommandChangesAFrozenKey(t *testing.T) {
	n := newNode(t, engine.Options{})
	g := newGenerator(*seedFlag, 8, func(spec *command.Spec) bool {
		return spec.Is(command.Write) && !spec.Is(command.IgnoresFreeze)
	})
	for range 200 {
		for _, args := range g.refill() {
			n.call(args...)
		}
	}
	versions := make(map[string]string)
	for _, kind := range valueTypes {
		key := kind.keys[0]
		n.expect("FREEZE "+key, ":1")
		versions[key] = n.do("VERSION " + key).String()
	}
	for range *stepsFlag {
		args := g.command()
		n.call(args...)
		for key, version := range versions {
			if n.do("VERSION "+key).String() != version {
				t.Fatalf("%q changed the frozen key %s", strings.Join(args, " "), key)
			}
		}
	}
}

func TestTinyTieBreakIsNotTakenForNone(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("ZINCRTIE board 1000000000000 ann 0.00000001; ZINCRTIE board 5 ann 0.9")
	n.do("ZINCRTIE board 5 zoe 0.9; ZINCRTIE board 1000000000000 zoe 0.00000001")
	n.do("ZINCRTIE board 1 big 0.00000001; ZINCRTIE board 1000000000000 big 0.9; ZINCRTIE board 4 big 0.9")
	const least = ",1000000000005.0001"
	n.expect("ZMSCORE board ann zoe big", "*["+least+" "+least+" "+least+"]")
	n.expect("ZINCRTIE board 4503599627370496 huge 0.5", ",4503599627370496") // which leaves no room for a fraction
}
