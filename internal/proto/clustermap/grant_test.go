package clustermap

import (
	"bytes"
	"testing"
)

func TestSettingsKeepAGrantAndTakeNoByteForNone(t *testing.T) {
	settings := Settings{Level: Level3, CallBytes: 5}
	if got := settings.Append(nil); !bytes.Equal(got, []byte{3, 0, 0, 5, 0, 0, 0, 0}) {
		t.Errorf("without a grant the bytes are %v, which are not those of release 0.2", got)
	}
	for _, settings.DiskGrant = range []DiskGrant{{}, {Given: true}, {Given: true, Growth: 1 << 50, Spare: 7, StoppedAt: 9}} {
		if got, err := ParseSettings(settings.Append(nil)); err != nil || got != settings {
			t.Errorf("%+v came back as %+v: %v", settings, got, err)
		}
	}
}
