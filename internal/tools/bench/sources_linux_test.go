package bench

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
)

func TestStockGameServersConnectFromAddressesOfTheirOwn(t *testing.T) {
	const servers = 6
	for sources, want := range map[netip.Prefix]int{{}: servers, netip.MustParsePrefix("127.2.0.8/30"): 4} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s := &Session{target: TallowPlain, options: client.Options{Seeds: []string{listener.Addr().String()}, Timeout: time.Minute}}
		s.setup = setup{servers: servers, lanes: 2, Habits: Habits{Sources: sources}}
		if err := s.makeServers(); err != nil {
			t.Fatal(err)
		}
		hosts := map[string]bool{}
		var connecting sync.WaitGroup
		for _, server := range s.servers {
			connecting.Go(func() { _ = server.Connect(t.Context()) }) // it never gets its slots
			conn, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.Close() })
			hosts[conn.RemoteAddr().(*net.TCPAddr).IP.String()] = true
		}
		if len(hosts) != want {
			t.Errorf("with the sources %v, the game servers come from %v", sources, hosts)
		}
		t.Cleanup(func() {
			connecting.Wait()
			s.disconnectServers()
			_ = listener.Close()
		})
	}
}
