package main

import (
	"net"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

// nodeLine starts a node, but for the flags that follow it.
const nodeLine = "node|--dir|d|--listen|:1|--peer-listen|:2|--name|n1|--controllers|c:1"

// parseLine parses arguments that are separated by bars, under the variables given as NAME=VALUE.
func parseLine(t *testing.T, arguments string, variables ...string) (*commandLine, error) {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	line := new(commandLine)
	_, err := parse(newParser(line), strings.Split(arguments, "|"))
	return line, err
}

func TestSettingsAreReadAsMeant(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		arguments, variable, field string
		want                       any
	}{
		{"init|--nodes|3|--partitions|010", "", "Init.Partitions", 10},
		{"init", "TALLOW_NODES= 08\r", "Init.Nodes", 8},
		{"init|--nodes|3|--id-retention|7d", "", "Init.IDRetention", 7 * day},
		{"init|--nodes|3", "TALLOW_ID_RETENTION=1w1.5d\r", "Init.IDRetention", 8*day + day/2},
		{"status", "TALLOW_JSON=True\r", "Status.JSON", true},
		{"status", "TALLOW_LOG_FORMAT=json\r", "Log.LogFormat", "json"},
		{"status", "TALLOW_CLUSTER_SECRET=secret\r", "Status.Admin.Cluster.ClusterSecret", "secret"},
		{"status|--controllers|C1.Example.:07000|--controllers|[0::1]:1", "TALLOW_CONTROLLERS=other:1", "Status.Admin.Where.Controllers",
			controllerList{"c1.example:7000", "[::1]:1"}},
		{nodeLine + "|--advertise|[::1]", "", "Node.Advertise", advertisedHost("::1")},
		{nodeLine, "TALLOW_ADVERTISE=Store1.\r", "Node.Advertise", advertisedHost("store1")},
		{nodeLine, "TALLOW_MACHINE= Store1.Example.\r", "Node.Machine", placeName("store1.example")},
		{nodeLine, "TALLOW_ZONE=EU-West ", "Node.Zone", placeName("eu-west")},
		{nodeLine, "TALLOW_HTTP_LISTEN=", "Node.HTTPListen", listenAddress("")},
		{"drain|n1\r| N2", "", "Drain.Flags.Nodes", []nodeName{"n1", "N2"}},
		{"locate| a key", "", "Locate.Key", verbatim(" a key")},
		{"hot|\xff\xfe key |--edges=1", "", "Hot.Key", verbatim("\xff\xfe key ")},
		{"move|--key= \xff|--to=n1", "", "Move.Key", new(verbatim(" \xff"))},
		{"gateway|--seeds=n:1|--listen=:1|--copy= a,\xff", "", "Gateway.Copy", []verbatim{" a,\xff"}},
		{"backup|/data/\xff", "", "Backup.Folder", backupPath("/data/\xff")},
		{"dev|--dir=/data/\xff", "", "Dev.Dir", localPath("/data/\xff")},
		{"backup|full-2027-01-06T09:30:00+01:00", "", "Backup.Folder", backupPath("full-2027-01-06T09:30:00+01:00")},
		{"backup|s3://bucket/monday\r", "", "Backup.Folder", backupPath("s3://bucket/monday")},
		{"backup|./s3:/monday\r", "", "Backup.Folder", backupPath("./s3:/monday")},
		{"backup|~/monday", "", "Backup.Folder", backupPath(kong.ExpandPath("~/monday"))},
		{"recover|--accept-data-loss", "TALLOW_ACCEPT_DATA_LOSS=true", "Recover.AcceptDataLoss", true},
		{"recover", "TALLOW_ACCEPT_DATA_LOSS=false", "Recover.AcceptDataLoss", false},
		{"dev", "TALLOW_PORT=7000", "Dev.Port", 7000},
	} {
		t.Run(c.field, func(t *testing.T) {
			line, err := parseLine(t, c.arguments, slices.DeleteFunc([]string{c.variable}, func(v string) bool { return v == "" })...)
			got := reflect.ValueOf(*line)
			for name := range strings.SplitSeq(c.field, ".") {
				got = got.FieldByName(name)
			}
			if err != nil || !reflect.DeepEqual(got.Interface(), c.want) {
				t.Errorf("%q under %q: got %#v, %v", c.arguments, c.variable, got, err)
			}
		})
	}
}

func TestDoubtfulSettingsAreRefused(t *testing.T) {
	for _, c := range [][]string{ // the complaint, the arguments, and any variables
		{"comma", nodeLine, "TALLOW_MEMORY=1,5GB"},
		{"not a whole number", "init|--nodes|0x10"},
		{"not a whole number", "init|--nodes|3|--partitions|4,096"},
		{"not a whole number", "move|--to|n1|--partition=-1"},
		{"not a duration", "init|--nodes|3|--id-retention|1,5h"},
		{"not a duration", "init|--nodes|3|--id-retention|600"},
		{"--key is given 2 times", "move|--key|a|--key|b|--to|n1"},
		{"--key (TALLOW_KEY) is empty", "move|--key||--to|n1"},
		{"is empty", "gateway|--seeds|n:1", "TALLOW_LISTEN="},
		{"listed twice", "status|--controllers|c1:7000,C1.:7000"},
		{"without a port", nodeLine + "|--advertise|host:6379"},
		{"others can reach", nodeLine + "|--advertise|0.0.0.0"},
		{"others can reach", nodeLine + "|--advertise|010.0.0.1"},
		{"quote", nodeLine, `TALLOW_MACHINE="m1"`},
		{"invisible", nodeLine, "TALLOW_ZONE=\ufeffwest"},

		{"is empty", nodeLine, "TALLOW_TLS_CERT=", "TALLOW_TLS_KEY=key.pem"},
		{"is empty", nodeLine, "TALLOW_TLS_CERT=", "TALLOW_TLS_KEY="},
		{"is empty", "status", "TALLOW_CLUSTER_TLS_CERT=", "TALLOW_CLUSTER_TLS_KEY=key.pem", "TALLOW_CLUSTER_TLS_CA=ca.pem"},
		{"is empty", "bench", "TALLOW_TLS_CA="},
		{"is empty", "dev", "TALLOW_PASSWORD="},
		{"is empty", nodeLine, "TALLOW_CLUSTER_SECRET=\r"},
		{"line end", nodeLine, "TALLOW_PASSWORD=open-sesame\r"},

		{"TALLOW_TLS_CERT_FILE", nodeLine, "TALLOW_TLS_CERT_FILE=cert.pem"},
		{"spell it TALLOW_TLS_CERT", nodeLine, "tallow_tls-cert=cert.pem"},
		{"spell it TALLOW_PASSWORD", nodeLine, "\ufeffTALLOW_PASSWORD=open-sesame"},
		{"TALLOW_HTTP_PORT", nodeLine, "TALLOW_HTTP_PORT=9400"},

		{"only on the command line", "recover", "TALLOW_ACCEPT_DATA_LOSS=true"},
		{"only on the command line", "archive|history", "TALLOW_ONCE=true"},
		{"only on the command line", "import|--from|old", "TALLOW_REPLACE=1"},
		{"only on the command line", "import|--from|old", "TALLOW_ALLOW_PARTIAL=1"},
		{"only on the command line", "restore", "TALLOW_ABANDON=1"},
		{"only on the command line", "restore|monday", "TALLOW_CHECK=1"},
		{"only on the command line", "drain|n1", "TALLOW_CANCEL=1"},
		{"only on the command line", "rebalance", "TALLOW_UNPIN=1"},

		{"is a URL", "backup|s3://bucket/monday|--work-dir|s3://bucket/work"},
		{"is a URL", "backup|gs://bucket/monday"},
		{"another host", "backup|user@host:/dir"},
		{"another host", "backup|10.0.0.11:22/dir"},
		{"another host", "restore|nas1:2027-01-06"},
		{"another host", "dev|--dir|host:data"},
		{"standard input or output", "backup|-"},
		{"standard input or output", "bench|--json=-"},
		{"is a URL", "bench|merge|a.json|gs://bucket/b.json"},
		{"meant for a shell", "dev", "TALLOW_DIR=$HOME/data"},
	} {
		t.Run(c[0], func(t *testing.T) {
			_, err := parseLine(t, c[1], c[2:]...)
			if err == nil || !strings.Contains(err.Error(), c[0]) || strings.Contains(err.Error(), "open-sesame") {
				t.Errorf("%q: got %v", c[1:], err)
			}
		})
	}
}

func TestOthersVariablesAreLetBe(t *testing.T) {
	line, err := parseLine(t, "dev", "TALLOW_SEEDS=n:1", "TALLOW_TEST_SEED=1",
		"TALLOW_PORT=tcp://10.0.0.1:6379", "TALLOW_SERVICE_HOST=10.0.0.1", "TALLOW_SERVICE_PORT=6379", "TALLOW_SERVICE_PORT_REDIS=6379",
		"TALLOW_PORT_6379_TCP=tcp://10.0.0.1:6379", "TALLOW_PORT_6379_TCP_PROTO=tcp", "TALLOW_PORT_6379_TCP_PORT=6379",
		"TALLOW_EU_GATEWAY_PORT=tcp://10.0.0.2:6379", "TALLOW_EU_GATEWAY_SERVICE_HOST=10.0.0.2", "TALLOW_0_PORT_7000_TCP_ADDR=10.0.0.3")
	if err != nil || line.Dev.Port != 6379 {
		t.Errorf("got port %d, %v", line.Dev.Port, err)
	}
}

// A new flag for a file or folder must get the type that refuses a URL.
func TestEveryPathIsLocal(t *testing.T) {
	_ = kong.Visit(newParser(new(commandLine)).Model, func(node kong.Visitable, next kong.Next) error {
		if value, ok := node.(*kong.Value); ok {
			isPath := slices.Contains([]string{"dir", "folder"}, value.Name) || slices.Contains([]string{"FILE", "DIR"}, value.Tag.PlaceHolder)
			refusesURL := slices.Contains([]reflect.Type{reflect.TypeFor[localPath](), reflect.TypeFor[backupPath]()}, value.Target.Type())
			if isPath && !refusesURL {
				t.Errorf("%s has the type %s", value.Summary(), value.Target.Type())
			}
		}
		return next(nil)
	})
}

func TestFolderNamedTildeIsNotPassedOver(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.MkdirAll("~/c1", 0o700); err != nil {
		t.Fatal(err)
	}
	var path localPath
	if err := path.UnmarshalText([]byte("~/c1")); err == nil {
		t.Errorf("the path is %s", path)
	}
	for _, text := range []string{"~/c2", "./~/c1"} {
		if err := path.UnmarshalText([]byte(text)); err != nil {
			t.Error(err)
		}
	}
}

func TestNodeAdvertisesTheHostAsWritten(t *testing.T) {
	bound := &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 6379}
	for asked, want := range map[listenAddress]string{"store1:6379": "store1:6379", ":0": "own:6379", "[::]:6379": "own:6379", "[::1]:6379": "[::1]:6379"} {
		if got := new(nodeCommand).advertised(asked, bound, "own"); got != want {
			t.Errorf("%s: got %s", asked, got)
		}
	}
}
