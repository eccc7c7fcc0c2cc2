package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// startWithEdges starts a scenario whose recorded keys all share the board's slot, which has edges.
func startWithEdges(t *testing.T, nodes, edges int, seed uint64) *rig {
	t.Helper()
	r := startScenario(t, testcluster.Options{Nodes: nodes, Env: []string{"TALLOW_DROP_AFTER=1s", "TALLOW_FED_EDGES=3"}}, seed, func(r *rig) { r.hashTag, r.network.cutsEdges = board, true })
	r.update(boardMembers)
	r.MustRun("hot", board, "--edges", strconv.Itoa(edges))
	return r
}

// awaitEdges waits until all of the board's edges are open, or rest, as some may on a crowded machine. It returns the open ones.
func (r *rig) awaitEdges() (edges []*process) {
	r.t.Helper()
	r.awaitStatus("one with all edges open", func(s *admin.Status) bool {
		edges = nil
		resting := 0
		for _, hot := range s.HotSlots {
			for _, edge := range hot.Edges {
				switch edge.State {
				case "open":
					edges = append(edges, r.Node(edge.Node))
				case "resting":
					resting++
				}
			}
		}
		return len(s.HotSlots) == 1 && len(edges)+resting == s.HotSlots[0].Wanted
	})
	return edges
}

// copyRecordedSets has the edges keep copies of some sorted sets that the load uses, beside the board.
func (r *rig) copyRecordedSets(edges int) {
	r.t.Helper()
	for _, key := range append(r.load.SortedSets()[:3], board) {
		r.MustRun("hot", key, "--edges", strconv.Itoa(edges))
	}
}

// freshnessWitness raises a score, and then requires every node that answers for the board to show that.
func (r *rig) freshnessWitness() witness {
	return witness{"fresh reads at edges", func(ctx context.Context) error {
		reply, err := r.client.Do(ctx, "ZINCRBY", board, 1, "witness")
		if err != nil {
			return err
		}
		score, _ := reply.Float()
		for _, node := range r.Nodes {
			replies, err := r.converse(node.Addr, 250*time.Millisecond, []string{"ZSCORE", board, "witness"})
			if err != nil || replies[0].Kind == resp.Error {
				continue
			}
			if shown, _ := strconv.ParseFloat(replies[0].Text(), 64); shown < score {
				return breached("%s shows the score %v, after %v was acknowledged", node.Name, replies[0], score)
			}
		}
		return nil
	}}
}

func (r *rig) edgeWitnesses() []witness {
	return append(slices.Concat(r.orderWitnesses(), r.watchWitnesses()), r.freshnessWitness())
}

func TestEdgesThroughEachFault(t *testing.T) {
	t.Parallel()
	const wanted = 4 // so that some pull from others
	r := startWithEdges(t, 7, wanted, 1)
	defer r.summon(r.edgeWitnesses())()
	r.await("an edge's copy feeds another's", func() bool {
		return slices.ContainsFunc(r.Nodes, func(node *process) bool {
			info, err := ask(node, time.Second, "INFO", "copies")
			return err == nil && !strings.Contains(info.Text(), "copy_served_pulls:0")
		})
	})
	for _, fault := range []struct {
		name string
		hit  func(edge *process) (lost *process)
	}{
		{"a killed edge", func(edge *process) *process { edge.Kill(); return edge }},
		{"a paused edge", func(edge *process) *process { edge.Pause(); return edge }},
		{"an edge that only its clients reach", func(edge *process) *process { r.isolate(edge); return edge }},
		{"an edge that is cut off from the other nodes", func(edge *process) *process {
			r.network.cut(edge.Name, r.peers(edge)...)
			r.await("the edge sends its clients away", func() bool {
				reply, _ := ask(edge, time.Second, "EXISTS", board)
				return strings.HasPrefix(reply.Text(), "MOVED")
			})
			return edge
		}},
		{"a killed primary", func(*process) *process {
			primary := r.Primary(board)
			primary.Kill()
			return primary
		}},
		{"a move to an edge", func(edge *process) *process { r.lead(board, edge); return nil }},
	} {
		t.Log(time.Now().UTC().Format("15:04:05.000"), fault.name)
		r.copyRecordedSets(wanted)
		lost := fault.hit(r.awaitEdges()[0])
		r.awaitWrites()
		r.awaitStatus("one that sends no client to a lost edge", func(s *admin.Status) bool {
			return len(s.HotSlots) == 1 && !slices.ContainsFunc(s.HotSlots[0].Edges, func(edge admin.EdgeStatus) bool {
				return edge.State == "open" && r.Node(edge.Node) == lost
			})
		})
		r.undoFaults()
	}
	r.awaitWrites()
	if err := r.verdict(); err != nil {
		t.Error(err)
	}
}

// This is TestRandomFaults with all of the load on one slot that has edges.
func TestEdgesUnderRandomFaults(t *testing.T) {
	seed, rounds := uint64(setting(t, "TALLOW_TEST_SEED", 1)), setting(t, "TALLOW_TEST_ROUNDS", 2)
	t.Parallel()
	r := startWithEdges(t, 5, 3, seed)
	defer r.summon(r.edgeWitnesses())()
	random := rand.New(rand.NewPCG(seed, 2))
	for round := range rounds {
		r.copyRecordedSets(3)
		moved, to := make(chan error, 1), r.anyNode(random).Name
		go func() { _, err := r.Run("move", "--key", board, "--to", to); moved <- err }()
		r.strikeAndMend(round, strikes, random)
		t.Log("move to", to, <-moved) // it may be refused while its node or the controllers are down
		r.awaitEdges()
	}
	if err := r.verdict(); err != nil {
		t.Error(err)
	}
}
