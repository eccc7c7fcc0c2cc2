package script_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/script"
)

func TestRunawayScriptsAreStopped(t *testing.T) {
	t.Parallel()
	const enoughSteps = 300_000
	type longEnough struct{}
	for i, source := range scriptsIn(t, "runaways.txt") {
		var counts [2]host
		for turn := range counts {
			h := &counts[turn]
			if i >= 2 { // the others need only show that their steps are counted
				h.onStep = func() {
					if h.steps > enoughSteps {
						panic(longEnough{})
					}
				}
			}
			wire, cause := h.run(source)
			if stopped := cause == (longEnough{}) || cause == (outOfMemory{}) || strings.HasPrefix(wire, "-OOM a script may run"); !stopped {
				t.Errorf("%s\nended with %.100q, %v", source, wire, cause)
			}
		}
		if a, b := counts[0], counts[1]; a.steps != b.steps || a.charged != b.charged {
			t.Errorf("%s\nwas stopped at %d steps and %d bytes, and then at %d and %d", source, a.steps, a.charged, b.steps, b.charged)
		}
	}
}

// Limits are checked between batches of steps, so replicas whose batches differ would not stop the same scripts.
func TestCensusEndsBatchesAtTheSameSteps(t *testing.T) {
	for _, keep := range []string{"tostring(t)", "coroutine.wrap(function(kept) coroutine.yield() end)(t)"} {
		source := "for i=1,60 do local t={} for j=1,i do t[j]=j%3==0 and {} end " + keep + " end " +
			"for i=1,40 do local s=('x'):rep(1e6) end for i=1,100 do redis.call('echo',1) end return 1"
		var first []int
		for turn := range 20 {
			var h host
			var heard []int
			h.onCall = func() { heard = append(heard, h.steps) }
			if wire, cause := h.run(source); wire != ":1\r\n" {
				t.Fatalf("with %s it ended with %q, %v", keep, wire, cause)
			}
			if turn == 0 {
				first = heard
			} else if !slices.Equal(heard, first) {
				t.Errorf("with %s, the host heard of the steps at other points in run %d", keep, turn)
				break
			}
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

func TestChargedMemoryCoversWhatIsHeld(t *testing.T) {
	for _, element := range []string{
		"i+0.5", "'k'..i", "{}", "{a=i,b=i}", "{i,i,i}", "function() return i end", "('x'):rep(9000):sub(1,70)", "('x'):gmatch('.')",
		"coroutine.create(function() end)", "cjson.decode('{\"a\":[1,2]}')", "select(2,pcall(function() local s=('x'):rep(9000) error(function() return i end) end))",
	} {
		for _, key := range []string{"i", "-i"} {
			var held int64
			before := liveBytes()
			h := host{onCall: func() { held = liveBytes() - before }}
			wire, cause := h.run("local t={} for i=1,30000 do t[" + key + "]=" + element + " end redis.call('echo',1) return t[0]")
			if wire != "_\r\n" || held > h.charged*3/2 {
				t.Errorf("t[%s]=%s holds %d bytes, is charged %d, and ends with %q, %v", key, element, held, h.charged, wire, cause)
			}
		}
	}
}

func TestDeepRecursionIsCharged(t *testing.T) {
	var held int64
	before := liveBytes()
	h := host{onCall: func() { held = liveBytes() - before }}
	wire, _ := h.run("local function f(n) if n==0 then return redis.call('echo',0) end return 1+f(n-1) end return f(15000)")
	if wire != ":15000\r\n" || held > h.charged*3/2 {
		t.Errorf("it holds %d bytes, is charged %d, and ends with %q", held, h.charged, wire)
	}
}

func TestNoScriptCatchesItsHostsPanic(t *testing.T) {
	before := runtime.NumGoroutine()
	for _, guarded := range []string{
		"pcall(f)", "xpcall(f,function() end)", "xpcall(error,f)", "coroutine.resume(coroutine.create(f))",
		"pcall(coroutine.wrap(function() pcall(table.sort,{1,2},f) end))", "coroutine.wrap(function() coroutine.yield() end)() pcall(f)",
	} {
		for body, h := range map[string]host{
			"redis.pcall('echo',1)": {onCall: func() { panic("the host's") }},
			"for i=1,1e6 do end":    {onStep: func() { panic("the host's") }},
		} {
			if wire, cause := h.run("local function f() " + body + " end " + guarded + " return 1"); cause != "the host's" {
				t.Errorf("%s around %s ended with %q, %v", guarded, body, wire, cause)
			}
			if wire := run(t, "return {pcall(math.abs,-1)}"); wire != "*2\r\n:1\r\n:1\r\n" {
				t.Errorf("the next script replied %q", wire)
			}
		}
	}
	if after := runtime.NumGoroutine(); after > before {
		t.Errorf("%d coroutines were left behind", after-before)
	}
}

func TestScriptsLeaveNothingForLaterOnes(t *testing.T) {
	const observer = `local names={} for k,v in pairs(_G) do names[#names+1]=k..tostring(v) end for k in pairs(math) do names[#names+1]=k end
		return {names,KEYS,ARGV,ARGV.x or 0,getmetatable(KEYS) or 0,cjson.encode(1/3),math.random(1e9),tostring({}),tostring(os.clock()),gcinfo(),true}`
	first := run(t, observer)
	scripts := append(scriptsIn(t, "same_as_valkey.txt"),
		"setmetatable(KEYS,{}) ARGV.x=1 ARGV[3]=1 cjson.encode_number_precision(2) math.randomseed(9) redis.setresp(3) tostring({})")
	for _, source := range scripts {
		run(t, source)
		if now := run(t, observer); now != first || now[0] != '*' {
			t.Fatalf("after %s\na script replies %q\nand not %q", source, now, first)
		}
	}
}

func TestScriptsThatAreCostlyToCompileAreRefused(t *testing.T) {
	var constants strings.Builder
	for i := range 20_000 {
		constants.WriteString("'" + strings.Repeat("x", i%7) + time.Duration(i).String() + "',")
	}
	for source, want := range map[string]string{
		"return " + strings.Repeat("{", 5000) + strings.Repeat("}", 5000): "syntax levels",
		"return 1" + strings.Repeat("+1", 5000):                           "syntax levels",
		strings.Repeat("do ", 5000) + strings.Repeat("end ", 5000):        "syntax levels",
		"return {" + strings.Repeat("1,", 200_000) + "}":                  "tokens",
		"return {" + strings.Repeat("function() end,", 5000) + "}":        "functions",
		"return {" + constants.String() + "}":                             "constants in a function",
		"::a:: goto a":                                                    "no goto",
	} {
		if _, failure := script.Compile(source, clustermap.NewestLevel); !strings.HasSuffix(string(failure), want) {
			t.Errorf("%.40s: got %q, want %s", source, failure, want)
		}
	}
}

// A search that compared the whole needle at each period would take hours over these.
func TestSearchOfATextThatRepeatsEnds(t *testing.T) {
	const source = "local r='player:000000001,17;' local s,p=r:rep(8e5),r:rep(4e5)..'!' for i=1,20 do assert(not s:find(p,1,true)) end return 1"
	if wire, cause := runAt(new(host), clustermap.Level4, source); wire != ":1\r\n" {
		t.Errorf("it ended with %q, %v", wire, cause)
	}
}

func TestNumbersAreParsedOnceHoweverDeepTheyLie(t *testing.T) {
	sum := "5e-324"
	for range 10 {
		sum = "(" + sum + "+" + sum + ")"
	}
	allocationsAt := func(depth int) float64 {
		source := "local x return " + strings.Repeat("x+(", depth) + sum + strings.Repeat(")", depth)
		return testing.AllocsPerRun(1, func() { _, _ = script.Compile(source, clustermap.Level4) })
	}
	if shallow, deep := allocationsAt(1), allocationsAt(400); deep > 2*shallow {
		t.Errorf("compiling took %v allocations, and beneath 400 levels %v", shallow, deep)
	}
}

// BenchmarkRunaways shows how long each keeps its partition, and how long its node at a time.
func BenchmarkRunaways(b *testing.B) {
	for _, source := range scriptsIn(b, "runaways.txt") {
		b.Run(source[max(len(source)-50, 0):], func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				last := time.Now()
				h := host{onStep: func() { longest, last = max(longest, time.Since(last)), time.Now() }}
				_, _ = h.run(source)
			}
			b.ReportMetric(longest.Seconds()*1000, "ms/slice")
		})
	}
}

func BenchmarkScripts(b *testing.B) {
	for name, source := range map[string]string{
		"empty":  "return 1",
		"update": "return redis.call('ZINCRBY',KEYS[1],ARGV[1],ARGV[2])",
		"sums":   "local n=0 for i=1,1000 do n=n+i end return n",
		"tables": "local t={} for i=1,1000 do t[i]={id=i,name='p'..i} end local n=0 for _,p in ipairs(t) do n=n+p.id end return n",
	} {
		b.Run(name, func(b *testing.B) {
			program, _ := script.Compile(source, clustermap.NewestLevel)
			h, request := new(host), script.Request{Keys: [][]byte{[]byte("season:7")}, Args: [][]byte{[]byte("25"), []byte("alice")}}
			b.ReportAllocs()
			for b.Loop() {
				h.charged = 0
				_ = program.Run(h, &request, func([]byte) {})
			}
		})
	}
}
