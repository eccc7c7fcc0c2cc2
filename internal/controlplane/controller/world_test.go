package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

var errPowerCut = errors.New("power cut")

// world runs Cores from a seed, with a stream of nodes registering. It fails the
// test if a version of the map is ever shown to nodes with two different contents.
type world struct {
	*testing.T
	random   *rand.Rand
	now      time.Time
	machines []*machine
	inFlight []delivery
	unruly   bool   // messages are lost, repeated and held for seconds
	site     string // tells one list of controllers from another as long
	boots    uint64
	shown    map[clustermap.Version]string
	newest   clustermap.Version
}

type delivery struct {
	at      time.Time
	to      Seat
	message *Message
}

// machine is one seat's Disk and Network.
type machine struct {
	*world
	seat        Seat
	core        *Core // nil while it is off
	stored      Stored
	mute, deaf  bool
	failingSave bool
	copiesKept  int
	// Each save keeps the core for about syncTime, in which it neither hears nor sends.
	syncTime  time.Duration
	busyUntil time.Time
}

func newWorld(t *testing.T, seed uint64, seats int) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), shown: make(map[clustermap.Version]string)}
	for seat := range Seat(seats) {
		w.machines = append(w.machines, &machine{world: w, seat: seat})
	}
	for _, m := range w.machines {
		m.start()
	}
	return w
}

func (m *machine) start() {
	core, err := NewCore(CoreConfig{
		Addresses: slices.Repeat([]string{m.site}, len(m.machines)), Seat: m.seat, Stored: m.stored, Disk: m, Network: m,
		Random: rand.New(rand.NewPCG(m.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler), CompactAfter: 8,
	}, m.now)
	if err != nil {
		m.Fatal(err)
	}
	m.core, m.failingSave = core, false
	core.NodeConnected(m.now, 1)
}

// clock is the time as the machine's core has spent it.
func (m *machine) clock() time.Time { return m.now.Add(max(m.busyUntil.Sub(m.now), 0)) }

func (m *machine) Save(w Write) error {
	if m.syncTime > 0 {
		m.busyUntil = m.clock().Add(m.syncTime/2 + time.Duration(m.random.Int64N(int64(m.syncTime))))
	}
	if w.KeepCopy {
		m.copiesKept++
	}
	if !m.failingSave || m.random.IntN(2) == 0 {
		m.stored.Apply(w)
	}
	if m.failingSave {
		return errPowerCut
	}
	return nil
}

func (m *machine) ToMember(to Seat, message *Message) {
	for copies := m.copies(); copies > 0; copies-- {
		delay := time.Duration(0)
		if m.unruly && m.random.IntN(20) == 0 {
			delay = time.Duration(m.random.Int64N(int64(3 * time.Second)))
		}
		m.inFlight = append(m.inFlight, delivery{m.clock().Add(delay), to, message})
	}
}

func (m *machine) copies() int {
	switch chance := m.random.IntN(20); {
	case m.mute, m.unruly && chance == 0:
		return 0
	case m.unruly && chance == 1:
		return 2
	}
	return 1
}

func (m *machine) ToNodes(_ []LinkID, notice *Notice) {
	if len(notice.Welcomed) == 0 {
		return
	}
	whole := notice.Map
	content := fmt.Sprint(whole.Cluster)
	for _, node := range whole.Nodes {
		content += fmt.Sprint(" ", node.Member(), "@", node.ClientAddr)
	}
	if earlier, ok := m.shown[whole.To]; ok && earlier != content {
		m.Fatalf("version %d was %s, and is now %s", whole.To, earlier, content)
	}
	m.shown[whole.To], m.newest = content, max(m.newest, whole.To)
}

func (m *machine) ToAdmin(LinkID, *AdminReply) {}

func (w *world) step() {
	w.now = w.now.Add(TickInterval)
	deliveries := w.inFlight
	w.inFlight = nil
	for _, d := range deliveries {
		if to := w.machines[d.to]; d.at.After(w.now) || to.busyUntil.After(w.now) {
			w.inFlight = append(w.inFlight, d)
		} else if to.core != nil && !to.deaf {
			to.core.FromMember(w.now, d.message)
		}
	}
	for _, m := range w.machines {
		if m.core == nil || m.busyUntil.After(w.now) {
			continue
		}
		if link := m.core.links[0]; !link.registering {
			w.boots++
			*link = nodeLink{id: link.id}
			name := fmt.Sprint("n", min(len(m.core.state.Map.Nodes), clustermap.LeastCopies-1))
			registration := &control.Registration{Level: clustermap.NewestLevel, Name: name, Machine: name, Boot: w.boots, ClientAddr: fmt.Sprint(w.boots)}
			m.core.FromNode(w.now, 1, &NodeMessage{Registration: registration, Follows: m.core.state.LastIncarnation})
		}
		if err := m.core.Advance(w.now); errors.Is(err, errPowerCut) {
			m.core = nil
		} else if err != nil {
			w.Fatal(err)
		}
	}
}

func (w *world) pass(duration time.Duration) {
	for range duration / TickInterval {
		w.step()
	}
}

func (w *world) await(limit time.Duration, what string, done func() bool) {
	w.Helper()
	for deadline := w.now.Add(limit); !done(); w.step() {
		if w.now.After(deadline) {
			w.Fatalf("no %s after %s", what, limit)
		}
	}
}

// awaitProgress waits for a map newer than any that nodes have been shown.
func (w *world) awaitProgress(limit time.Duration) {
	w.Helper()
	goal := w.newest + 3
	w.await(limit, "progress", func() bool { return w.newest >= goal })
}

func (w *world) leader() *machine {
	i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.core != nil && m.core.Role() == Leader })
	if i < 0 {
		return nil
	}
	return w.machines[i]
}

// whole reports whether every seat votes in a group that has a leader.
func (w *world) whole() bool {
	leader := w.leader()
	return leader != nil && len(leader.core.group.members.VotersOutgoing) == 0 && !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.core == nil || m.core.group == nil || m.core.group.id != leader.core.group.id ||
			!slices.Contains(leader.core.group.members.Voters, uint64(m.core.id))
	})
}

// after returns the machine n seats after m.
func (m *machine) after(n int) *machine { return m.machines[(int(m.seat)+n)%len(m.machines)] }
