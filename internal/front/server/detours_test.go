package server

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Each host looks small when its first client arrives, since the hosts before it have all theirs connected.
func TestHostsThatConnectOneAfterAnotherAreSpreadEvenly(t *testing.T) {
	const hosts, clientsOfHost, edges = 24, 125, 24
	server, sessions := &Server{dealer: dealer{turns: map[clustermap.Slot]int{}}}, session.NewHost(session.Config{Users: users.NewDirectory("")})
	hot := &hotSlot{HotSlot: &clustermap.HotSlot{}}
	for edge := range clustermap.NodeID(edges) {
		hot.open = append(hot.open, edge+1)
	}
	clients := map[clustermap.NodeID]int{}
	for i := range hosts * clientsOfHost {
		clients[server.deal(hot, sessions.Open(fmt.Sprintf("192.0.2.%d:%d", i/clientsOfHost, i), ""), 0)]++
	}
	for edge, count := range clients {
		if fair := hosts * clientsOfHost / edges; count > fair+fair/10 {
			t.Errorf("edge %d has %d clients, and its share is %d", edge, count, fair)
		}
	}
}
