package importer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestExpiryIsHeldAsItComesNear(t *testing.T) {
	var sent []string
	now := time.UnixMilli(0)
	h := newHolds(&batch{send: func(_ context.Context, commands [][]string) error {
		for _, args := range commands {
			sent = append(sent, strings.Join(args, " "))
		}
		return nil
	}}, func() time.Time { return now })
	expect := func(err error, want ...string) {
		t.Helper()
		if err != nil || !slices.Equal(sent, want) {
			t.Fatalf("at %v it sent %q (error: %v), and not %q", now.UnixMilli(), sent, err, want)
		}
		sent = nil
	}
	if at := h.ofKeys(600_000, "old name"); at != "600000" {
		t.Errorf("a distant expiry became %s", at)
	}
	h.copy("old name", "session")
	h.forget("old name")
	h.ofKeys(3_600_000, "season")

	now = now.Add(6 * time.Minute)
	expect(h.sweep(t.Context()))
	now = now.Add(2 * time.Minute)
	expect(h.sweep(t.Context()), "PEXPIREAT session 31536600000 XX")
	now = now.Add(time.Minute)
	expect(h.sweep(t.Context()))
	expect(h.release(t.Context(), 0), "PEXPIREAT session 600000 XX")

	now = now.Add(time.Hour)
	if err := h.sweep(t.Context()); !errors.Is(err, errLateHold) {
		t.Errorf("after a stall past an expiry, the sweep got %v", err)
	}
}
