package session

import (
	"bytes"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const unhandled = "(unhandled)"

// ask returns the reply to a command whose words are separated by spaces.
func ask(t *testing.T, s *Session, line string) string {
	t.Helper()
	reply, handled := s.Handle(nil, bytes.Split([]byte(line), []byte(" ")))
	if !handled {
		return unhandled
	}
	value, err := resp.Decode(reply, s.Protocol())
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return value.String()
}

// converse takes commands and the starts of their replies in turn.
func converse(t *testing.T, s *Session, script ...string) {
	t.Helper()
	for ; len(script) > 0; script = script[2:] {
		if got := ask(t, s, script[0]); !strings.HasPrefix(got, script[1]) {
			t.Errorf("%s:\n got %.300s\nwant %s", script[0], got, script[1])
		}
	}
}

func open(config Config) *Session { return NewHost(config).Open("client:1", "server:2") }

func TestPassword(t *testing.T) {
	converse(t, open(Config{Password: "secret"}),
		"PING", "-NOAUTH", "GET a", "-NOAUTH", "HELLO 3", "-NOAUTH",
		"AUTH secre", "-WRONGPASS", "AUTH admin secret", "-WRONGPASS", "AUTH", "-ERR wrong number",
		"HELLO 3 AUTH default nope", "-WRONGPASS",
		"HELLO 3 AUTH default secret NONSENSE", "-ERR Syntax error", "GET a", "-NOAUTH",
		"HELLO 3 AUTH default secret SETNAME me", `%["server" "tallow" "version" "9.0.0" "proto" :3`,
		"GET a", unhandled, "CLIENT GETNAME", `"me"`,
		"RESET", "+RESET", "GET a", "-NOAUTH",
		"AUTH default secret", "+OK", "CLIENT GETNAME", "_", "HELLO", `*["server"`)
	converse(t, open(Config{}), "AUTH x", "-ERR AUTH <password> called without", "AUTH default x", "+OK")
}

func TestEveryCommandNeedsThePassword(t *testing.T) {
	s := open(Config{Password: "secret", Cluster: true})
	for _, spec := range command.All() {
		if !strings.Contains(" auth hello quit reset ", " "+spec.Name+" ") {
			converse(t, s, spec.Name+" a b", "-NOAUTH")
		}
	}
}

func TestBasicCommands(t *testing.T) {
	converse(t, open(Config{Cluster: true}),
		"ping", "+PONG", "PING hi", `"hi"`, "PING a b", "-ERR wrong number", "ECHO", "-ERR wrong number",
		"SELECT 0", "+OK", "SELECT 1", "-ERR DB index", "HELLO 4", "-NOPROTO", "TIME", `*["`,
		"WAIT 2 0", ":1", "WAITAOF 1 1 0", "*[:1 :1]", "WAIT x 0", "-ERR value",
		"CONFIG GET save APPENDONLY [", `*["appendonly" "yes" "save" ""]`, "CONFIG SET save 1", "-ERR unknown subcommand",
		"READONLY", "+OK", "CLUSTER SLOTS", unhandled, "MULTI", unhandled, "INFO", unhandled)
	converse(t, open(Config{}), "CLUSTER SLOTS", "-"+errNoCluster, "READONLY", "-"+errNoCluster)
}

func TestInfoGivesTheSectionsAskedFor(t *testing.T) {
	value, err := resp.Decode(NewHost(Config{Cluster: true}).AppendInfo(nil, []string{"cluster"}), resp.RESP2)
	if err != nil || value.Text() != "# Cluster\r\ncluster_enabled:1\r\n" {
		t.Fatalf("got %v, %v", value, err)
	}
}

func TestClient(t *testing.T) {
	host := NewHost(Config{})
	first, second := host.Open("a:1", "s:1"), host.Open("b:1", "s:1")
	converse(t, second, "CLIENT ID", ":2", "CLIENT SETNAME a\nb", "-ERR Client names", "CLIENT SETINFO LIB-NAME x", "+OK",
		"CLIENT TRACKING ON OPTIN", "-ERR Tallow sends no invalidations", "CLIENT REPLY OFF", "-ERR unknown subcommand",
		"CLIENT INFO", `"id=2 addr=b:1 laddr=s:1 name= age=`)
	converse(t, first, "CLIENT INFO", `"id=1 addr=a:1 `)
	longest, tooLong := strings.Repeat("n", maxLabelBytes), "-ERR a client's name may have 1024 bytes"
	converse(t, first, "CLIENT SETNAME "+longest, "+OK", "CLIENT SETNAME n"+longest, tooLong, "HELLO 2 SETNAME n"+longest, tooLong)
}

func TestCommandDescriptions(t *testing.T) {
	converse(t, open(Config{}),
		"COMMAND", `*[*["`, "COMMAND DOCS", `*["`,
		"COMMAND INFO get nonsense", `*[*["get" :2 *[+readonly] :1 :1 :1 *[+@read +@string +@fast] *[] *[] *[]] _]`,
		"COMMAND INFO once", `*[*["once" :-4 *[+write] :3 :3 :1`,
		"COMMAND DOCS nonsense ping", `*["ping" *["summary"`,
		"COMMAND GETKEYS ONCE 1-a IFVERSION 3 ZUNIONSTORE d 2 a b", `*["d" "a" "b"]`,
		"COMMAND GETKEYS PING", "-ERR The command has no key arguments",
		"COMMAND GETKEYS GET", "-ERR Invalid arguments",
		"COMMAND GETKEYS nonsense", "-ERR Invalid command")
}

func TestBlockNamesItsConnectionOnlyIfItIsExecuted(t *testing.T) {
	s := open(Config{})
	queue := func(line string) {
		parsed, err := command.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(err)
		}
		if reply := s.Transaction.Queue(nil, parsed); resp.IsError(reply) {
			t.Fatalf("%s got %q", line, reply)
		}
	}
	s.Transaction.Begin(nil)
	queue("CLIENT SETNAME first")
	s.Transaction.Discard(nil)
	converse(t, s, "CLIENT GETNAME", "_")

	s.Transaction.Begin(nil)
	for _, line := range []string{"CLIENT SETNAME second", "SELECT 0", "TIME"} {
		queue(line)
	}
	if block, err := s.Transaction.Exec(); err != nil || block.Len() != 3 {
		t.Fatalf("EXEC gave %v, %v", block, err)
	}
	converse(t, s, "CLIENT GETNAME", `"second"`)
}
