package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"testing"
)

var testData = Dataset{Members: 100_000, Players: 50_000, Matches: 5, MatchBytes: 100}

// perSecond counts the operations of each kind in a second of the schedule.
func perSecond(schedule Schedule) (counts [Kinds]float64) {
	const seconds = 5
	stream := NewStream(testData, schedule, 0, 0)
	for range int(seconds * schedule.BurstsPerSecond()) {
		for _, op := range stream.Next() {
			counts[op.Kind] += 1.0 / seconds
		}
	}
	return counts
}

func requireNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.03*want {
		t.Errorf("%s: got %.0f, want about %.0f", what, got, want)
	}
}

func TestFinaleRates(t *testing.T) {
	counts := perSecond(Schedule{Mix: Finale, Rate: 30_000})
	requireNear(t, "score updates", counts[ScoreUpdate], 20_000)
	requireNear(t, "board reads", counts[RankRead]+counts[PageRead], 10_000)
}

func TestScreensAreTheEventInFewerBursts(t *testing.T) {
	for mix, bursts := range map[Mix]float64{Event: 310_000, Screens: 110_000} {
		schedule := Schedule{Mix: mix, Rate: 400_000}
		counts := perSecond(schedule)
		for _, kind := range []Kind{ScoreUpdate, RankRead, PageRead, AroundRead} {
			requireNear(t, string(mix)+": "+kind.String(), counts[kind], 100_000)
		}
		requireNear(t, string(mix)+": bursts", schedule.BurstsPerSecond(), bursts)
	}
}

func TestGameRates(t *testing.T) {
	counts := perSecond(Schedule{Mix: Game, Rate: 600_000, ActivePlayers: 1000, ColdLogins: 5000})
	reads := 0.0
	for kind := RankRead; kind <= HistoryRead; kind++ {
		reads += counts[kind]
	}
	requireNear(t, "score updates", counts[ScoreUpdate], 20_000)
	requireNear(t, "reads", reads, 420_000)
	requireNear(t, "cold logins", counts[ColdHistoryRead], 5000)
}

// Ledgers written on one machine are replayed on another, so a change to this
// digest needs a new ledger version.
func TestStreamIsFixed(t *testing.T) {
	stream := NewStream(testData, Schedule{Mix: Game, Seed: 1, Rate: 1000, ActivePlayers: 999, ColdLogins: 9}, 2, 3)
	var digest uint64
	for range 10_000 {
		for _, op := range stream.Next() {
			digest = Hash(digest, uint64(op.Kind), uint64(op.Subject), op.Value)
		}
	}
	if want := uint64(0x3df6b3f36d0033e8); digest != want {
		t.Errorf("digest is %#x, want %#x", digest, want)
	}
}

func TestZipfBandsAreEquallyBusy(t *testing.T) {
	generator := random(1)
	var first, fifth float64
	for range 500_000 {
		switch drawn := generator.zipf(100_000); {
		case drawn >= 100_000:
			t.Fatalf("drew %d", drawn)
		case drawn < 100:
			first++
		case drawn >= 1500 && drawn < 3100:
			fifth++
		}
	}
	requireNear(t, "draws of the first 100 keys", first, fifth)
}

func TestNames(t *testing.T) {
	for _, id := range []ID{0, 7, idLimit - 1} {
		name := Name(id)
		if parsed, ok := ParseName([]byte(name)); len(name) != 16 || !ok || parsed != id {
			t.Errorf("%d is named %q, which parses as %d, %v", id, name, parsed, ok)
		}
	}
}

func TestMatchesProveThemselves(t *testing.T) {
	match := testData.Match(3, 9)
	if tag, ok := testData.ParseMatch(3, match); !ok || tag != 9 {
		t.Errorf("intact match parses as %d, %v", tag, ok)
	}
	if _, ok := testData.ParseMatch(4, match); ok {
		t.Error("another player's match passes")
	}
	match[len(match)-1] ^= 1
	if _, ok := testData.ParseMatch(3, match); ok {
		t.Error("a damaged match passes")
	}
}

func TestMatchesAreIncompressible(t *testing.T) {
	data := Dataset{MatchBytes: 1000}
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.BestCompression)
	for i := range 100 {
		_, _ = writer.Write(data.Match(ID(i/10), uint64(i%10)))
	}
	if err := writer.Close(); err != nil || packed.Len() < 99_000 {
		t.Errorf("100,000 bytes compress to %d (error %v)", packed.Len(), err)
	}
}
