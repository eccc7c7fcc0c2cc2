package script_test

import "testing"

// Each of these makes strings in a place that it then can't reach, and keeps something small that lay beside them.
func TestNoScriptHidesMemory(t *testing.T) {
	for name, turn := range map[string]string{
		"failed pcall":       "pcall(function() local n,s=i,big() k[i]=function() return n end error() end)",
		"failed xpcall":      "xpcall(error,function() local n,s=i,big() k[i]=function() return n end error() end)",
		"failed coroutine":   "coroutine.resume(coroutine.create(function() local n,s=i,big() k[i]=function() return n end error() end))",
		"finished coroutine": "local s=big() k[i]=coroutine.wrap(function() local n=#s return function() return n end end)()",
		"wide stacks":        "for j=1,10 do pcall(function() local n=i k[#k+1]=function() return n end error(0,0,unpack({},1,7000)) end) end",
		"nested pcalls":      "local s=big() pcall(pcall,pcall,pcall,function() end) pcall(function() local n=#s k[i]=function() return n end pcall(pcall,type,1) end)",
		"returned frames":    "k[i]=coroutine.wrap(function() (function() local s=big() local function f() return s end (function() (function() f() end)() end)() end)() coroutine.yield() end) k[i]()",
		"earlier commands":   "local t={} for j=1,100-i do t[j]='a' end t[#t+1]=big() t[#t+1]='a' redis.pcall('none',unpack(t)) ",
		"deep stacks":        "if i<20 then k[i]=coroutine.wrap(function() local function f(n,...) if n==0 then return coroutine.yield() end f(n-1,...) end f(8,unpack({},1,7000)) end) k[i]() end",
		"blocks of numbers":  "k[i]=coroutine.wrap(function(...) local function f(n,a,b,c,d,e,g,h,j,l,m,o,p) if n==0 then coroutine.yield() else f(n-1,N(),N(),N(),N(),N(),N(),N(),N(),N(),N(),N(),N()) end end f(150) end) k[i]()",
	} {
		var held int64
		before := liveBytes()
		h := host{onCall: func() { liveBytes(); held = liveBytes() - before }} // a sync.Pool lasts for two collections
		wire, cause := h.run("local k={} local function big() return ('x'):rep(2e6) end local function N() local x=0.5 for i=1,32 do x=x+1 end return x end " +
			"for i=1,100,2 do " + turn + " end redis.call('echo',1) return k[0]")
		if wire != "_\r\n" || held > h.charged*3/2 {
			t.Errorf("with %s it holds %d bytes, is charged %d, and ends with %q, %v", name, held, h.charged, wire, cause)
		}
	}
}

func TestPivotsOfNestedSortsAreCharged(t *testing.T) {
	wire, cause := new(host).run(`local function f(n) local t,calls={1,('x'):rep(2e6),3,4},0
		table.sort(t,function(a,b) calls=calls+1 if calls==4 then a,b,t[3]=0,0,0 if n>0 then f(n-1) end end end) end f(60) return 1`)
	if cause != (outOfMemory{}) {
		t.Errorf("it held 120 MB, and ended with %q, %v", wire, cause)
	}
}
