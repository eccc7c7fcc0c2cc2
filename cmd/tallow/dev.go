package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/sys/memory"
	"lanternfall.example/tallow/internal/tools/dev"
)

type devCommand struct {
	Dir        localPath `default:"./tallow-data" help:"Folder for every member's data and logs."`
	Nodes      int       `placeholder:"3" help:"Number of storage nodes. An existing folder keeps its own."`
	Partitions int       `placeholder:"64" help:"Number of partitions. An existing folder keeps its own."`
	Copies     int       `placeholder:"3" help:"Replicas of each partition, 3 or 5, with as many controllers and, by default, nodes. An existing folder keeps its own."`
	Listen     string    `default:"127.0.0.1" placeholder:"HOST" help:"The gateway's host, such as 0.0.0.0 in a container. Beyond loopback it needs a password. The other members stay on loopback."`
	Port       int       `default:"6379" help:"The gateway's port. The other members take the ports above it."`
	Memory     byteSize  `placeholder:"SIZE" help:"Memory budget of each node (default: 2GiB, or its share of a small machine or container)."`
	passwordFlag
}

func (*devCommand) Help() string {
	return `Starts the controllers, the nodes and a gateway, each its own process on loopback. Ctrl-C stops them all, and the same --dir brings the data back. The members inherit every TALLOW_ variable.

Examples:

  tallow dev
  tallow dev --dir /tmp/five --copies 5 --port 7000
  TALLOW_PASSWORD=secret tallow dev --listen 0.0.0.0`
}

func (c *devCommand) Run(ctx context.Context, log *logFlags) error {
	host := spellHost(strings.TrimSpace(c.Listen))
	if !isHost(host) {
		return fmt.Errorf("--listen takes a host, such as 0.0.0.0, and --port its port; %q is not one", c.Listen)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	env := append(os.Environ(), "TALLOW_LOG_LEVEL="+log.LogLevel.String(), "TALLOW_LOG_FORMAT="+log.LogFormat)
	if c.Password != "" {
		env = append(env, "TALLOW_PASSWORD="+string(c.Password))
	}
	if c.Memory != 0 {
		env = append(env, "TALLOW_MEMORY="+strconv.FormatInt(int64(c.Memory), 10))
	}
	return dev.Run(ctx, dev.Config{
		Binary: binary, Dir: string(c.Dir), Host: host, Port: c.Port, HasPassword: c.Password != "",
		Nodes: c.Nodes, Partitions: c.Partitions, Copies: c.Copies, Env: env, Output: os.Stdout,
		Memory: usableMemory(memory.Limit()),
	})
}
