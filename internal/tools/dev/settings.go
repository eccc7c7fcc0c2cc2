package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// defaultPartitions gives each of three nodes about as many replicas as a node of a large cluster holds.
// See journal/everyday-commands.md.
const defaultPartitions = 64

const (
	settingsFile = "dev.json"
	// Version 2 only keeps out the releases without feature level 5.
	settingsVersion = 2
)

// settings are fixed when a folder is made.
type settings struct {
	Version    int `json:"version"`
	Nodes      int `json:"nodes"`
	Partitions int `json:"partitions"`
	// Copies is what the cluster began with, and its number of controllers.
	Copies int `json:"copies"`
}

func (s settings) portCount() int { return PortCount(s.Copies, s.Nodes) }

// loadSettings returns the folder's settings, or those asked for if it has none.
func loadSettings(config Config) (s settings, isNew bool, err error) {
	path := filepath.Join(config.Dir, settingsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		copies := cmp.Or(config.Copies, clustermap.LeastCopies)
		return settings{settingsVersion, cmp.Or(config.Nodes, copies), cmp.Or(config.Partitions, defaultPartitions), copies}, true, nil
	}
	if err != nil {
		return s, false, err
	}
	if err := json.Unmarshal(text, &s); err != nil || s.Version < 1 || s.Version > settingsVersion {
		return s, false, fmt.Errorf("%q is damaged or was written by another version of tallow; use another --dir", path)
	}
	if cmp.Or(config.Nodes, s.Nodes) != s.Nodes || cmp.Or(config.Partitions, s.Partitions) != s.Partitions {
		return s, false, fmt.Errorf("%q was made with --nodes %d --partitions %d; keep those, or use another --dir", config.Dir, s.Nodes, s.Partitions)
	}
	s.Copies = cmp.Or(s.Copies, clustermap.LeastCopies) // release 0.2 did not write it
	if cmp.Or(config.Copies, s.Copies) != s.Copies {
		return s, false, fmt.Errorf("%q was made with --copies %d; start it that way and run `tallow copies`, or use another --dir", config.Dir, s.Copies)
	}
	return s, false, nil
}

func (s settings) validate(port int) error {
	if err := clustermap.CheckCopies(s.Copies); err != nil {
		return fmt.Errorf("--copies: %w", err)
	}
	switch {
	case s.Nodes < s.Copies || s.Nodes > math.MaxUint16:
		return fmt.Errorf("--nodes is %d, but a partition needs %d, and each node takes ports", s.Nodes, s.Copies)
	case s.Partitions < 1 || s.Partitions > clustermap.SlotCount:
		return fmt.Errorf("--partitions is %d, but must be from 1 to %d", s.Partitions, clustermap.SlotCount)
	case port < 1 || port > math.MaxUint16+1-s.portCount():
		return fmt.Errorf("--port is %d, but must be from 1 to %d, to leave room for the ports above it", port, math.MaxUint16+1-s.portCount())
	}
	return nil
}

// save writes the file whole or not at all.
func (s settings) save(dir string) error {
	path := filepath.Join(dir, settingsFile)
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(s), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
