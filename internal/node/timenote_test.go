package node

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/sys/host"
)

func TestTimeIsRecalledOnlyOnTheSameKernel(t *testing.T) {
	const s = time.Second
	note := timeNote{Epoch: 3, Time: 1_000_000, Host: host.Identity{Boot: "a"}, Uptime: uptime{500 * s, 400 * s, 390 * s}}
	for name, c := range map[string]struct {
		boot string
		now  uptime
		want int64
	}{
		"plain":          {"a", uptime{600 * s, 500 * s, 490 * s}, 1_100_000},
		"slept":          {"a", uptime{900 * s, 500 * s, 490 * s}, 1_400_000},
		"slewed":         {"a", uptime{610 * s, 510 * s, 490 * s}, 1_100_020},
		"rebooted":       {"b", uptime{600 * s, 500 * s, 490 * s}, 0},
		"no boot ID":     {"", uptime{600 * s, 500 * s, 490 * s}, 0},
		"uptime is less": {"a", uptime{100 * s, 100 * s, 100 * s}, 0},
	} {
		if got := note.recall(host.Identity{Boot: c.boot}, c.now); got.Now != c.want || got.Last != note.Time || got.Epoch != note.Epoch {
			t.Errorf("%s: recalled %+v; want %d", name, got, c.want)
		}
	}
}

func TestDamagedTimeNoteIsRefused(t *testing.T) {
	note := timeNote{Epoch: 3, Time: 1_000_000, Host: host.Identity{Boot: "a"}}
	data := note.encode()
	if got, err := decodeTimeNote(data); got != note || err != nil {
		t.Fatalf("read %+v (error: %v)", got, err)
	}
	for i := range data {
		data[i] ^= 1
		if got, err := decodeTimeNote(data); err == nil || got != (timeNote{}) {
			t.Errorf("with byte %d flipped, read %+v (error: %v)", i, got, err)
		}
		data[i] ^= 1
	}
}
