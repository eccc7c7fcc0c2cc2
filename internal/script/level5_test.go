package script_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

func TestWideAndDeepScriptsMatchValkey(t *testing.T) {
	t.Parallel()
	compare(t, []string{
		"return select('#'," + strings.Repeat("1,nil,", 120) + "nil)",
		"local n=0 local function f() n=n+1 return n,0 end return {select(200," + strings.Repeat("f(),", 210) + "f())}",
		"local function f(...) return " + strings.Repeat("2,", 230) + "... end return {select('#',f(nil,nil)),(f())}",
		"local t={f=function(self,...) return select('#',...) end} return t:f(" + strings.Repeat("1,", 220) + "(unpack{1,2}))",
		"local a" + strings.Repeat(",a", 149) + " return select('#'," + strings.Repeat("a,", 80) + "a)",
		"return redis.call('echo',(select(240," + strings.Repeat("'a',", 239) + "'b')))",
		"local function f(...) return select('#',...) end local function g(...) local r=f(...) return r end return {pcall(g,unpack({},1,7000))}",
		"local function f(n,t) if n==0 then return 0 end local a,b=n,t return 1+f(n-1,b) end return f(15900,{})",
		"--[== title\nreturn 1",
		"return 1 --[=",
		"--[=\r--[==]\nreturn {'--[= a',\"\\\"--[= b\",[[--[= c]],[=[]]--[= d]=]} --[==[ --[= ]] ]==] --[= it's\n--[=",
		"--[==[ title\nreturn 1",
	})
}

func TestScriptsMayAskForASlot(t *testing.T) {
	if wire := run(t, "return redis.call('CLUSTER','KEYSLOT','{a}b')"); wire != ":15495\r\n" {
		t.Errorf("it replied %q", wire)
	}
}

func TestScriptsKnowNoCommandAboveTheirLevel(t *testing.T) {
	for _, spec := range command.All() {
		if spec.Level <= clustermap.Level4 {
			continue
		}
		for _, form := range []string{"redis.pcall(NAME,'k')", "redis.pcall(NAME)", "redis.pcall('strict',NAME,'k')", "select(2,pcall(redis.acl_check_cmd,NAME,'k'))"} {
			outcome := func(name string, level clustermap.Level) string {
				wire, _ := runAt(new(host), level, "return "+strings.Replace(form, "NAME", "'"+name+"'", 1))
				return wire
			}
			unknown := outcome("nonesuch", clustermap.Level4)
			if before, after := outcome(spec.Name, spec.Level-1), outcome(spec.Name, spec.Level); before != unknown || after == unknown {
				t.Errorf("%s gives %q below the level of %s, and %q at it", form, before, spec.Name, after)
			}
		}
	}
}

func TestAnyReaderCouldDropAReplyAtLevel4(t *testing.T) {
	user, err := acl.NewUser("u", "%R~k", "+get")
	if err != nil {
		t.Fatal(err)
	}
	call := acl.Named("eval", "", "0")
	call.Restrict(user.ForScripts())
	const source = "return tostring(redis.acl_check_cmd('dropreply','k','id'))..' '..tostring(redis.acl_check_cmd('dropreply','other','id'))"
	for level, want := range map[clustermap.Level]string{clustermap.Level4: "true false", clustermap.Level5: "false false"} {
		var got string
		program, failure := script.Compile(source, level)
		if failure == "" {
			failure = program.Run(new(host), &script.Request{Restrictions: call.Restrictions()}, func(reply []byte) { got = string(reply) })
		}
		if !strings.Contains(got, want) {
			t.Errorf("at level %d it replied %q%s, want %s", level, got, failure, want)
		}
	}
}

func TestScansCostMoreThanOtherCommands(t *testing.T) {
	var steps [2]host
	for i, call := range []string{"'hget','k',0", "'hscan','k',0"} {
		_, _ = steps[i].run("for i=1,1000 do redis.call(" + call + ") end")
	}
	if steps[1].steps < 5*steps[0].steps {
		t.Errorf("scans took %d steps, and gets %d", steps[1].steps, steps[0].steps)
	}
}
