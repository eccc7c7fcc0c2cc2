package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// oddFloats are spellings on which parsers differ, and the ends of the ranges of doubles and of extended precision.
var oddFloats = append(strings.Fields(`
	0x10 0X1p4 -0x1.8 +0xAp-1 0x.8 0x1. 0x1e3 0xe 0x0 -0x0.0p1 0x 0x. 0xp1 0x1p 0x1p+ 0x1p0x1 0x_1 0x1_0 0_0 1_0 0b1 0o7 010 00x1 x1 1x 1p4 0p4
	0x1.ffffffffffffffffp0 0xffffffffffffffff8 0x1p16383 0x1p16384 0x1p-16445 0x1p-16446 0x1.8p-16446 0x1p-64 0x1p-65 -0x1p-57 -0x1p-58
	0x0p99999999999999999999 0x1p99999999999 0x1p-99999999999 0e99999999999999999999 0e+ 1e-99999999999 1e999999999 1e-999999999
	+1 +-1 .5 5. . 1e 1E5 e5 inf +inf -INF infinity infi 0xinf nan -nan nan(1) -0 -0.0 1f 1,5
	1e308 1e309 1e-323 1e-324 1e4932 1e4933 1e-4950 -1e-4950 2e-4951 1e-4951`),
	"1 ", "1\n", strings.Repeat("0", 5119), strings.Repeat("0", 5120))

func TestOddFloatsAreReadAsInValkey(t *testing.T) {
	t.Parallel()
	tallow, valkey := newNode(t, engine.Options{}), startValkey(t, resp.RESP3)
	for _, text := range oddFloats {
		for _, line := range []string{
			"INCRBYFLOAT k ?", "SET k ?; INCRBYFLOAT k 1", "HINCRBYFLOAT k f ?", "HSET k f ?; HINCRBYFLOAT k f 1",
			"ZADD k ? m", "ZINCRBY k ? m; DEL k", "ZADD k 0 a 20 b; ZCOUNT k (? inf", "ZADD k 1 m; ZUNION 1 k WEIGHTS ?", "RPUSH k ? 3; SORT k",
		} {
			for _, args := range splitBlock("DEL k;" + line) {
				for i := range args {
					args[i] = strings.Replace(args[i], "?", text, 1)
				}
				got, want := tallow.call(args...), valkey.call(args...)
				if got.Kind != want.Kind || got.Kind != resp.Double && got.String() != want.String() {
					t.Errorf("%.40q in %s: got %.60s, want %.60s", text, line, got, want)
				}
			}
		}
	}
}

func TestIncrementsOfEarlierLevelsKeepTheirOutcomes(t *testing.T) {
	t.Parallel()
	for _, level := range []clustermap.Level{0, clustermap.Level2} {
		n := newBlankNode(t, engine.Options{})
		n.changeSettings(func(s *clustermap.Settings) { s.Level = level })
		n.expect("INCRBYFLOAT k 0x10", "-ERR value is not a valid float")
		n.expect("INCRBYFLOAT k 2e-4951", "-ERR value is not a valid float")
		n.expect("INCRBYFLOAT k 1e-999999999", `"0"`)
		n.expect("HSET h f 0x10; HINCRBYFLOAT h f 1", "*[:1 -ERR hash value is not a float]")
		n.apply(n.nextEntry(call.SettingsPayload(newestSettings)), nil)
		n.expect("HINCRBYFLOAT h f 0x.8", `"16.5"`)
	}
}
