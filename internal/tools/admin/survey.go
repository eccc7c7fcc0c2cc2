package admin

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/repl/peer"
)

// Survey returns the reports of the nodes that answer in time, by name.
func (c *Client) Survey(ctx context.Context, cluster *Cluster, question survey.Question) map[string]*survey.Report {
	var nodes []*clustermap.Node
	for _, node := range cluster.Nodes {
		if survey.CanAnswer(node) && cluster.Heard(node.ID) {
			nodes = append(nodes, node)
		}
	}
	hello := peer.Hello{Purpose: survey.Purpose, Cluster: fmt.Sprintf("%016x", uint64(cluster.Cluster)), Sender: "tallow top"}
	dial := func(ctx context.Context, node *clustermap.Node) (*peer.Conn, error) {
		return peer.Dial(ctx, node.PeerAddr, c.credentials, hello)
	}
	reports := map[string]*survey.Report{}
	for i, report := range survey.AskAll(ctx, nodes, question, dial) {
		if report != nil {
			reports[nodes[i].Name] = report
		}
	}
	return reports
}

// MoveStatus describes a partition that is on its way.
type MoveStatus struct {
	Partition clustermap.PartitionID `json:"partition"`
	Cause     string                 `json:"cause"`
	// To names the nodes that are to hold it, the primary first.
	To        []string `json:"to"`
	BytesLeft int64    `json:"bytes_left"`
}

// MovesUnderWay needs a cluster that was fetched in detail.
func (c *Cluster) MovesUnderWay() (moves []MoveStatus) {
	if c.View.Outlook == nil {
		return nil
	}
	for p, move := range c.moves() {
		if !p.Moving() {
			continue
		}
		status := MoveStatus{Partition: p.ID, Cause: move.Cause.String(), BytesLeft: c.bytesLeft(p, move)}
		for _, node := range move.To {
			status.To = append(status.To, c.Node(node).Name)
		}
		moves = append(moves, status)
	}
	return moves
}

func (c *Cluster) bytesLeft(p *clustermap.Partition, move placement.Move) (bytes int64) {
	for _, node := range move.To {
		if !failover.InSync(c.Map, p, node) {
			bytes += c.uncopied(p, node)
		}
	}
	return bytes
}
