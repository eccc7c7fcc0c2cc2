package importer_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

// oldGuards makes a block of one command answer as in release 0.1, where a failed IFVERSION was only that command's error.
type oldGuards struct {
	net.Conn
	unread bytes.Buffer
}

func (g *oldGuards) Read(p []byte) (int, error) {
	if g.unread.Len() == 0 {
		received := make([]byte, 64<<10)
		n, err := g.Conn.Read(received)
		if n == 0 {
			return 0, err
		}
		g.unread.Write(bytes.ReplaceAll(received[:n], []byte("-CONFLICT"), []byte("*1\r\n-CONFLICT")))
	}
	return g.unread.Read(p)
}

func TestImportRefusesAClusterWhoseGuardsDoNotCoverABlock(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, client.Command{"SET", "greeting", "hello"})
	from, err := importer.ParseAddress(source.Options().Addr)
	if err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	target := sample.ConnectWith(t, client.Options{
		Seeds: cluster.Seeds(), Timeout: time.Minute,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return &oldGuards{Conn: socket}, err
		},
	})
	if _, err := importer.Run(t.Context(), importer.Options{From: from, Target: target, Progress: func(string) {}}); err == nil || !strings.Contains(err.Error(), "upgrade it first") {
		t.Errorf("the import ended with %v", err)
	}
	if keys, err := target.DBSize(t.Context()); keys != 0 || err != nil {
		t.Errorf("the cluster has %d keys: %v", keys, err)
	}
}
