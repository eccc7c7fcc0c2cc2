package pubsub

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// split cuts every link between the relays and hubs of one side and those of the other.
func (w *world) split(how fault, side, rest string) {
	for _, ours := range parseSet(side) {
		for _, theirs := range parseSet(rest) {
			w.fail(how, ours+">"+theirs, theirs+">"+ours)
		}
	}
}

// propose has the primary ask the controllers for another set.
func (w *world) propose(inSync string) {
	w.hubs[parseSet(inSync)[0]].NoteProposal(control.SetChange{Basis: w.recorded.Changed, InSync: membersOf(inSync)})
}

// In each story, most of a set lose touch with the cluster, which goes on with another set.
var replacements = map[string]struct {
	cutOff, rest string
	play         func(*world)
}{
	"the primary replaces its backups": {"b c", "a d e", func(w *world) { w.assign("a d e", "a d e", "a d e") }},
	"the primary misses the change that it asked for": {"a b", "c d e", func(w *world) {
		w.propose("a c d")
		w.assign("c d e", "c d e", "c d e")
	}},
	"the whole set misses that change": {"a b c", "d e", func(w *world) {
		w.propose("a d")
		w.assign("d e", "d e", "d e")
	}},
	"the set has grown by as many again": {"a b", "c d e", func(w *world) {
		w.propose("a b c d e")
		w.assign("a b c d e", "a b c d e", "c d e")
	}},
}

func TestASetThatHasBeenReplacedPublishesNothing(t *testing.T) {
	for name, story := range replacements {
		inWorld(t, name, func(w *world) {
			w.split(silent, story.cutOff+" publisher", story.rest+" subscriber")
			story.play(w)
			w.setRoutes("a b c d e")
			w.listen(w.relay("subscriber"), news)
			if _, err := w.publish(w.relay("publisher"), news.Name, "m"); !errors.Is(err, ErrMayBeSent) {
				w.Errorf("a message that the subscriber can't have had got %v", err)
			}
		})
	}
}

func TestSubscribersOfASetThatHasBeenReplacedAreEnded(t *testing.T) {
	for _, name := range []string{"the primary replaces its backups", "the primary misses the change that it asked for"} {
		inWorld(t, name, func(w *world) {
			story, r := replacements[name], w.relay("subscriber")
			byChannel, byPattern := w.listen(r, news), w.listen(r, Topic{Pattern, "*"})
			w.split(silent, story.cutOff+" subscriber", story.rest)
			story.play(w)
			byChannel.expect(ErrMayHaveMissed)
			byPattern.expect(ErrMayHaveMissed)
		})
	}
}

func TestABackupThatHasSeenALaterEpochVerifiesNothing(t *testing.T) {
	inWorld(t, "", func(w *world) {
		w.assign("a b c", "b a c", "b c")
		w.fail(dead, "publisher>c")
		if _, err := w.publish(w.relay("publisher"), news.Name, "m"); err != nil {
			w.Errorf("through the new primary, got %v", err)
		}
		if _, err := w.hubs["a"].verify(w.Context(), askPrimary, "0"); err == nil {
			w.Error("the deposed primary verified its set")
		}
	})
}

func TestAMajoritySufficesUntilEveryHubCanVerify(t *testing.T) {
	inWorld(t, "", func(w *world) {
		m := w.record("a b c", "a b c")
		m.Level = clustermap.Level5
		w.tell(m, "a b c d e")
		w.fail(dead, "a")
		l := w.listen(w.relay("subscriber"), news)
		w.mustPublish(w.relay("publisher"), "m", 1)
		l.expect(nil, "m")
	})
}

// Each history splits the cluster, lets the side with the controllers change the set as failovers and repairs may, and heals.
// Relays on both sides publish and subscribe throughout.
func TestRandomSplits(t *testing.T) {
	for seed := range *seeds {
		inWorld(t, strconv.Itoa(seed), func(w *world) {
			x := &trial{world: w, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), owedFrom: map[listener]int{}}
			w.setRoutes("a b c d e")
			relays, inSync := []*Relay{w.relay("near"), w.relay("far")}, parseSet("a b c")
			for range 3 {
				hubs := parseSet("a b c d e")
				x.Shuffle(len(hubs), func(i, j int) { hubs[i], hubs[j] = hubs[j], hubs[i] })
				size := 2 + x.IntN(2)
				near, far := hubs[:size], hubs[size:]
				w.split([]fault{dead, silent}[x.IntN(2)], fmt.Sprint(near, " near"), fmt.Sprint(far, " far"))
				for range 6 {
					inSync = x.changeSet(inSync, near)
					go x.subscribe(relays[x.IntN(2)], []Topic{news, {Pattern, "*"}}[x.IntN(2)])
					time.Sleep(time.Duration(x.IntN(1500)) * time.Millisecond)
					x.publish(relays[x.IntN(2)])
					time.Sleep(time.Duration(x.IntN(1500)) * time.Millisecond)
				}
				w.split(none, fmt.Sprint(near, " near"), fmt.Sprint(far, " far"))
				w.assign("a b c d e", inSync.String(), "a b c d e")
				time.Sleep(time.Second)
			}
			time.Sleep(2 * doubtTime)
			x.judge()
		})
	}
}

// changeSet makes a new set of some hubs, if they have the primary, or all members of the set but one.
func (x *trial) changeSet(inSync, hubs set) set {
	present := slices.DeleteFunc(slices.Clone(inSync), func(member string) bool { return !slices.Contains(hubs, member) })
	if len(present) == 0 || present[0] != inSync[0] && len(present) < len(inSync)-1 {
		return inSync
	}
	next := present[:1].with(hubs...)[:2+x.IntN(len(hubs)-1)]
	x.assign("a b c d e", next.String(), hubs.String())
	return next
}
