package queues

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// TALLOW AGAIN is how a gateway or the Go client says that it has had no reply to the next command.
func TestResentScriptsAndStoredRefusals(t *testing.T) {
	primary := startCluster(t, testcluster.SteadyPrimaries).Primary("k")

	t.Run("OOM holds back the pipeline again", func(t *testing.T) {
		refused, behind := once("EVAL return(('x'):rep(2^30)) 1 k"), once("EVAL return(redis.call('incr','k')) 1 k")
		connect(t, primary).send(refused, behind).expect("-OOM", "-TRYAGAIN")
		connect(t, primary).send("TALLOW AGAIN", refused, behind).expect("+OK", "-OOM", "-TRYAGAIN")
		connect(t, primary).send("EXISTS k").expect(":0")
	})

	for _, suffix := range []string{"", "_RO"} {
		t.Run("a client's own retry of EVALSHA"+suffix+" runs once the script is loaded", func(t *testing.T) {
			text := "return(8)--" + suffix
			digest := command.DigestOf([]byte(text))
			byName := once("EVALSHA" + suffix + " " + string(digest[:]) + " 1 k")
			node := connect(t, primary).send(byName).expect("-NOSCRIPT")
			node.send("SCRIPT LOAD " + text).expect(`"`)
			node.send(byName).expect(":8")
		})
		t.Run("NOSCRIPT does not bind EVAL"+suffix, func(t *testing.T) {
			text := "return(7)--" + suffix
			digest := command.DigestOf([]byte(text))
			name := "EVALSHA" + suffix + " " + string(digest[:])
			byName := once(name + " 1 k")
			node := connect(t, primary).send(byName).expect("-NOSCRIPT")
			node.send("SCRIPT LOAD " + text).expect(`"`)
			node.send("TALLOW AGAIN", byName).expect("+OK", "-NOSCRIPT") // later writes may have run
			node.send("TALLOW AGAIN", strings.Replace(byName, name, "EVAL"+suffix+" "+text, 1)).expect("+OK", ":7")
			node.send("TALLOW AGAIN", byName).expect("+OK", ":7")
		})
	}
}

// The resends of two writes are sent as the Go client sends them. The first is refused, and the client never hears of it.
func TestLateFirstAttemptKeepsItsOrder(t *testing.T) {
	primary := startCluster(t, testcluster.SteadyPrimaries).Primary("jobs")
	first := once("EVAL ('x'):rep(redis.call('exists','{jobs}full')*2^30)return(redis.call('rpush','jobs','first')) 1 jobs")
	second := once("RPUSH jobs second")
	witness := connect(t, primary).send("SET {jobs}full 1").expect("+OK")

	resends := connect(t, primary).send("TALLOW RUNS", "TALLOW TAGGED").expect("+OK", "+OK")
	resends.send("TALLOW AGAIN", first, "TALLOW AGAIN", "TALLOW AFTER 1", second)
	for range 2 * 4 { // each reply follows its number
		resends.read()
	}

	witness.send("DEL {jobs}full").expect(":1")
	connect(t, primary).send(first, second).expect(":", ":")
	witness.send("LINDEX jobs 0", "LINDEX jobs 1").expect(`"first"`, `"second"`)
}
