package survey

import (
	"maps"
	"sync"
	"time"
)

const (
	// GatewayInterval is how often a gateway leaves its report at some node.
	GatewayInterval = time.Second
	// gatewayLife is how long the node keeps it.
	gatewayLife = 3 * GatewayInterval
	// mostGateways and MostGatewayBytes, which is that of one report in CBOR, bound the node's memory.
	mostGateways, MostGatewayBytes = 1024, 32 << 10
)

// A Gateway is one's report of its traffic over a short Span.
type Gateway struct {
	Name    string        `cbor:"1,keyasint"`
	Traffic Traffic       `cbor:"2,keyasint"`
	Span    time.Duration `cbor:"3,keyasint"`
	// Age is how long a node has had it. A gateway that has turned to another node is briefly known to both.
	Age time.Duration `cbor:"4,keyasint,omitempty"`
}

// Gateways keeps the reports that were lately left at a node. Any goroutine may use it.
type Gateways struct {
	mu     sync.Mutex
	byName map[string]datedGateway
}

type datedGateway struct {
	Gateway
	at time.Time
}

// Note replaces a gateway's report.
func (g *Gateways) Note(report Gateway, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byName == nil {
		g.byName = map[string]datedGateway{}
	}
	g.forgetOld(now)
	if _, isKnown := g.byName[report.Name]; isKnown || len(g.byName) < mostGateways {
		g.byName[report.Name] = datedGateway{report, now}
	}
}

// Recent returns the reports of the gateways that are still running.
func (g *Gateways) Recent(now time.Time) (reports []Gateway) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forgetOld(now)
	for _, report := range g.byName {
		report.Age = now.Sub(report.at)
		reports = append(reports, report.Gateway)
	}
	return reports
}

func (g *Gateways) forgetOld(now time.Time) {
	maps.DeleteFunc(g.byName, func(_ string, report datedGateway) bool { return now.Sub(report.at) > gatewayLife })
}
