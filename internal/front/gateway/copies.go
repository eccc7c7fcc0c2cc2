package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/session"
)

// This file gives the reads of hot sorted sets to the gateway's copies of them. See package copies.

// A copier is what a gateway's connections share for that.
type copier struct {
	*keeper.Keeper
	turns copies.Turns
}

func (g *gateway) keepCopies(config Config) {
	config.Copies.Cluster, config.Copies.Logger, config.Copies.Finish = g.model, config.Clients.Logger, calls.Finish
	g.copies, g.copyKeys = &copier{Keeper: keeper.New(config.Copies)}, config.CopyKeys
	for _, key := range config.CopyKeys {
		g.copies.Keep(key, keeper.Wish{Source: config.Copies.Source})
	}
}

// check passes once each copy that was asked for has been ready, or can't be. A later fill takes no gateway out of service, since all may need one together.
func (c *copier) check(keys []string) error { return checkCopies(c.Status(), keys) }

func checkCopies(all []keeper.Status, keys []string) error {
	for _, status := range all {
		if slices.Contains(keys, status.Key) && !status.HasBeenReady && status.Obstacle == nil {
			return fmt.Errorf("a copy is %v", status.Phase) // its port asks for no password, so this names no key
		}
	}
	return nil
}

func (c *copier) info() session.Section {
	section := session.Section{Name: "Copies"}
	for _, count := range c.Counts() {
		section.Fields = append(section.Fields, session.Field{Name: strings.TrimSuffix(count.Name, "_total"), Value: count.Value})
	}
	for i, status := range c.Status() {
		state := status.Phase.String()
		if status.Phase == copies.Exact && !status.Ready {
			state = "stalled"
		} else if status.Phase <= copies.Filling && status.Loaded == 0 && status.Members > 0 && status.Obstacle == nil && !status.RingOnly {
			state = "queued" // for a source's turn
		}
		line := fmt.Sprintf("key=%q,state=%s,members=%d,bytes=%d,source=%s", status.Key, state, status.Members, status.Bytes, cmp.Or(status.Source, "primary"))
		if status.Obstacle != nil {
			line += fmt.Sprintf(",obstacle=%q", status.Obstacle)
		}
		section.Fields = append(section.Fields, session.Field{Name: "copy" + strconv.Itoa(i), Value: line})
	}
	return section
}
