package gateway

import (
	"context"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Many clients send INFO whenever they connect. So it must neither wait out a fault, nor keep a large cluster busy with surveys.
const (
	censusPatience = 250 * time.Millisecond
	// A census is reused for so long for each node.
	censusLifeByNode = 10 * time.Millisecond
)

// A census keeps the sum of what the nodes hold.
type census struct {
	ask survey.Cluster

	mu      sync.Mutex
	latest  survey.Data
	expires time.Time
	// awaited is set during a survey, and ends when that does or has taken too long.
	awaited context.Context
}

// get returns the last figures if new ones are late.
func (c *census) get() survey.Data {
	if awaited := c.refresh(); awaited != nil {
		<-awaited.Done()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

func (c *census) refresh() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited == nil && !time.Now().Before(c.expires) {
		var done context.CancelFunc
		c.awaited, done = context.WithTimeout(context.Background(), censusPatience)
		go c.take(done)
	}
	return c.awaited
}

func (c *census) take(done func()) {
	defer done()
	report, err := c.ask(context.Background(), survey.Question{Data: true})
	c.mu.Lock()
	defer c.mu.Unlock()
	if isWhole := len(report.Silent) == 0; err == nil && (isWhole || c.latest.Nodes == 0) {
		c.latest = report.Data
	}
	c.awaited, c.expires = nil, time.Now().Add(time.Duration(max(c.latest.Nodes, 1))*censusLifeByNode)
}

func (g *gateway) info() []session.Section {
	retries, data := g.retries(), g.census.get()
	return append(session.DataSections(data), session.Section{Name: "Gateway", Fields: []session.Field{
		{Name: "gateway_buffered_bytes", Value: g.server.Recorder().Totals().BufferedBytes},
		{Name: "gateway_resends", Value: retries.Resends},
		{Name: "gateway_redirects", Value: retries.Redirects},
		{Name: "gateway_overloads", Value: retries.Overloads},
		{Name: "cluster_partitions", Value: g.model.PartitionCount()},
		{Name: "cluster_id_retention_milliseconds", Value: data.IDRetention},
	}}, g.copies.info())
}
