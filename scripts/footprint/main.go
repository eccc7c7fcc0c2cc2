//go:build linux

// Footprint prints what the nodes under a folder take of this machine's memory and
// disk. docs/deployment.md shows its use.
//
//	go run ./scripts/footprint --every 10s ./tallow-data
package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"
)

type command struct {
	Dir   string        `arg:"" type:"existingdir" help:"Folder that holds the nodes' folders."`
	Every time.Duration `help:"Time between samples. Without it, there is only one."`
}

func main() {
	var c command
	kong.Parse(&c).FatalIfErrorf(c.run())
}

func (c *command) run() error {
	fmt.Println("seconds node rss_MiB peak_rss_MiB disk_MiB read_MiB written_MiB cpu_seconds")
	for began := time.Now(); ; time.Sleep(c.Every) {
		if err := c.sample(time.Since(began)); err != nil || c.Every == 0 {
			return err
		}
	}
}

// sample prints a line for each running node. Reads and writes are those that reached the device.
func (c *command) sample(elapsed time.Duration) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		dir := nodeDir(process)
		if !strings.HasPrefix(dir, c.Dir+"/") {
			continue
		}
		status, statusErr := process.NewStatus()
		io, ioErr := process.IO()
		stat, statErr := process.Stat()
		if errors.Join(statusErr, ioErr, statErr) == nil { // or else it has just ended
			fmt.Printf("%.0f %s %d %d %d %d %d %.1f\n", elapsed.Seconds(), filepath.Base(dir),
				status.VmRSS>>20, status.VmHWM>>20, diskBytes(dir)>>20, io.ReadBytes>>20, io.WriteBytes>>20, stat.CPUTime())
		}
	}
	return err
}

// nodeDir returns the --dir of a `tallow node`, and "" for any other process.
func nodeDir(process procfs.Proc) string {
	arguments, _ := process.CmdLine()
	if at := slices.Index(arguments, "--dir") + 1; at > 1 && at < len(arguments) && arguments[1] == "node" {
		return arguments[at]
	}
	return ""
}

// diskBytes ignores errors, since files come and go during the walk.
func diskBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			total += info.Size()
		}
		return nil
	})
	return total
}
