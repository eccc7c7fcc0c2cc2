package server

import (
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestRefusedSettingBarsAllData(t *testing.T) {
	const noDatabase = "-ERR this connection's SELECT"
	for name, c := range map[string]struct {
		setup           []string
		refusal, remedy string
	}{
		"other database":  {[]string{"SELECT 1"}, noDatabase, "SELECT 0"},
		"no number":       {[]string{"SELECT cache"}, noDatabase, "RESET"},
		"extra argument":  {[]string{"SELECT 1 2"}, noDatabase, "SELECT 0"},
		"wrapped":         {[]string{once("SELECT 1")}, noDatabase, "SELECT 0"},
		"in a block":      {[]string{"MULTI", "SET b first", "SELECT 1", "SET b second", "EXEC"}, noDatabase, "SELECT 0"},
		"undone by abort": {[]string{"SELECT 1", "MULTI", "SELECT 0", "DISCARD"}, noDatabase, "SELECT 0"},
		"other user":      {[]string{"AUTH reader secret"}, "-NOAUTH", "AUTH default x"},
		"greeting":        {[]string{"HELLO 2 AUTH reader secret", "HELLO 2", "SELECT 0"}, "-NOAUTH", "HELLO 2 AUTH default x"},
		"user in a block": {[]string{"MULTI", "AUTH reader secret", "EXEC"}, "-NOAUTH", "RESET"},
		"silence":         {[]string{"CLIENT REPLY OFF", "CLIENT REPLY ON"}, "-ERR this connection's CLIENT REPLY", "RESET"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := start(t, variants[0], conn.Config{}, newFakeBackend()).dial()
			client.converse("SET b real", "+OK")
			for _, command := range c.setup {
				client.converse(command, "")
			}
			for _, command := range []string{"SET b cached", "GET b", "FLUSHDB", "DBSIZE", "WATCH b", "TALLOW PARTITION 0 FLUSHALL", once("DEL b")} {
				client.converse(command, c.refusal)
			}
			client.converse("MULTI", "+OK", "SET b cached", c.refusal, "EXEC", "-EXECABORT", "PING", "+PONG", "INFO server", `"`)
			client.converse(c.remedy, "", "GET b", `"real"`)
		})
	}
}

func TestSelectBeforeThePasswordIsRememberedAsRefused(t *testing.T) {
	f := start(t, variants[0], conn.Config{Password: "secret"}, newFakeBackend())
	f.dial().converse("SELECT 1", "-NOAUTH", "AUTH secret", "+OK", "SET b 1", "-ERR this connection's SELECT")
	f.dial().converse("SELECT 0", "-NOAUTH", "MULTI", "-NOAUTH", "AUTH secret", "+OK", "SET b 1", "+OK")
}

func TestSelectInABlockLiftsTheBar(t *testing.T) {
	_, c := startPlain(t)
	c.converse("SELECT 1", "-ERR", "MULTI", "+OK", "SELECT 0", "+QUEUED", "SET b 1", "+QUEUED", "EXEC", "*", "GET b", `"1"`)
}

func TestCommandsOfARefusedMultiDoNotRun(t *testing.T) {
	_, c := startPlain(t)
	c.converse("MULTI now", "-ERR wrong number", "SET b 1", "+QUEUED", "EXEC", "-EXECABORT", "GET b", "_")
	c.converse(once("MULTI"), "-ERR", "SET b 1", "+QUEUED", "EXEC", "-EXECABORT", "GET b", "_")
}

// Stock clients send these as they connect, and go on without them.
func TestRefusalsThatChangeNoMeaningBarNothing(t *testing.T) {
	_, c := startPlain(t)
	for _, command := range []string{"AUTH secret", "HELLO 4", "CLIENT MAINT_NOTIFICATIONS ON", "CLIENT TRACKING ON", "CLIENT NO-EVICT ON", "SENTINEL MASTERS"} {
		c.converse(command, "-", "SET b 1", "+OK")
	}
}

func TestOneCallersSelectDoesNotBarASharedConnection(t *testing.T) {
	_, c := startPlain(t)
	c.converse("TALLOW TAGGED", "+OK")
	c.send("MULTI", "SELECT 1", "SET b 1", "EXEC", "GET b")
	c.expect(":0", "+OK", ":1", "-ERR DB index", ":2", "+QUEUED", ":3", "-EXECABORT", ":4", "_")
}
