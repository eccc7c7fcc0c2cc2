package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
)

type familiesCommand struct {
	Only     *regexp.Regexp `default:"." help:"Time only the rows that match."`
	Duration time.Duration  `default:"300ms" help:"How long to run each row through each client."`
	Rounds   int            `default:"3" help:"How often to do that, the clients taking turns. Each figure is the best of them."`
	Workers  int            `default:"48" help:"Callers at once. A command on a whole large value gets 6."`
	Pipeline int            `default:"32" help:"Commands that a caller sends at once. One on a whole large value or across slots goes singly, as does a blocking pop."`
}

// A figure is what one route achieved in one case.
type figure struct {
	perSecond float64
	cpu       time.Duration // for each command, over all the system's processes
}

func (c familiesCommand) Run(ctx context.Context, s setting) error {
	return withBothSystems(ctx, s, func(tallow, valkey *system) error { return c.compare(ctx, tallow, valkey) })
}

// These are the columns of the tables.
const (
	valkeyColumn = iota
	syncedColumn
	stockColumn
	adapterColumn
	goClientColumn
	gatewayColumn
)

var columnNames = []string{"Valkey", "synced Valkey", "go-redis", "adapter", "Go client", "gateway"}

func (c familiesCommand) compare(ctx context.Context, tallow, valkey *system) error {
	synced, err := newSystem(valkey.setting)
	if err != nil {
		return err
	}
	defer synced.stop()
	// A rewrite of its log would go on during the other systems' turns.
	syncing := strings.Fields("--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0")
	if err := synced.startValkey(ctx, valkey.setting.Port+40, syncing...); err != nil {
		return err
	}
	routes := make([]route, len(columnNames))
	for column, s := range []*system{valkeyColumn: valkey, syncedColumn: synced} {
		routes[column], err = withScripts(ctx, viaCluster(s))
		if err := errors.Join(err, loadTimedScripts(ctx, s)); err != nil {
			return err
		}
	}
	if err := loadTimedScripts(ctx, tallow); err != nil {
		return err
	}
	direct, err := client.Dial(ctx, client.Options{Seeds: tallow.nodes(), Timeout: patience})
	if err != nil {
		return err
	}
	defer direct.Close()
	routes[stockColumn], routes[adapterColumn] = viaCluster(tallow), viaAdapter(tallow)
	routes[goClientColumn], routes[gatewayColumn] = viaGoClient(tallow, direct), viaGateway(tallow)
	return c.printTables(ctx, routes)
}

func (c familiesCommand) printTables(ctx context.Context, routes []route) error {
	fmt.Print(tableHeading())
	var rows []row
	loaded := map[dataset]bool{}
	for _, timed := range allCases() {
		if !c.Only.MatchString(timed.String()) {
			continue
		}
		if !loaded[timed.data] {
			var loads errgroup.Group
			for _, r := range routes[:stockColumn+1] {
				loads.Go(func() error { return load(ctx, r, timed.data) })
			}
			if err := loads.Wait(); err != nil {
				return fmt.Errorf("load %s: %w", timed.data.name, err)
			}
		}
		figures, err := c.bestFigures(ctx, routes, timed)
		if err != nil {
			return fmt.Errorf("%v: %w", timed, err)
		}
		loaded[timed.data] = !strings.HasPrefix(timed.commands, "APPEND")
		rows = append(rows, row{timed, figures})
		fmt.Println(rows[len(rows)-1])
	}
	fmt.Print("\n", summary(rows))
	return nil
}

func (c familiesCommand) bestFigures(ctx context.Context, routes []route, timed timedCase) ([]figure, error) {
	best := slices.Repeat([]figure{{cpu: math.MaxInt64}}, len(routes))
	for range max(c.Rounds, 1) {
		for i, r := range routes {
			f, err := c.measure(ctx, r, timed)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", columnNames[i], err)
			}
			best[i] = figure{max(best[i].perSecond, f.perSecond), min(best[i].cpu, f.cpu)}
		}
	}
	return best, nil
}

func load(ctx context.Context, r route, data dataset) error {
	const loaders, batchCommands = 12, 100
	var group errgroup.Group
	for first := range loaders {
		group.Go(func() error {
			var batch [][]any
			for key := first; key < data.keys; key += loaders {
				if batch = append(batch, data.loadCommands(key)...); len(batch) >= batchCommands || key+loaders >= data.keys {
					if err := r.sendInParts(ctx, batch); err != nil {
						return err
					}
					batch = nil
				}
			}
			return nil
		})
	}
	defer settledCPU(r.system)
	return group.Wait()
}

func (r route) sendInParts(ctx context.Context, commands [][]any) error {
	for part := range slices.Chunk(commands, 1000) {
		if err := r.send(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// measure runs a closed loop. The CPU time includes what replicas and background writes still do afterwards.
func (c familiesCommand) measure(ctx context.Context, r route, timed timedCase) (figure, error) {
	workers, depth := c.Workers, c.Pipeline
	if timed.heavy {
		workers = 6
	}
	if timed.heavy || timed.family == blockingPops || timed.family == acrossSlots {
		depth = 1
	}
	ctx, cancel := context.WithTimeout(ctx, c.Duration+patience)
	defer cancel()
	audience, err := listen(ctx, r, timed)
	if err != nil {
		return figure{}, err
	}
	templates := timed.templates()
	var group errgroup.Group
	var done atomic.Int64
	cpu, started := r.system.cpu(), time.Now()
	for range workers {
		group.Go(func() error {
			for time.Since(started) < c.Duration {
				batch := timed.data.randomCommands(templates, depth)
				done.Add(int64(len(batch)))
				if timed.family == acrossSlots && !r.spansSlots {
					batch = splitByKey(batch)
				}
				if err := r.send(ctx, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return figure{}, err
	}
	if timed.family == pubSub {
		err = audience.awaitMessages(ctx, done.Load())
	}
	rate := float64(done.Load()) / time.Since(started).Seconds()
	err = errors.Join(err, audience.stop())
	return figure{rate, (settledCPU(r.system) - cpu) / time.Duration(done.Load())}, err
}

func (d dataset) randomCommands(templates [][]string, least int) (commands [][]any) {
	for len(commands) < least {
		key, n := rand.N(d.keys), rand.N(d.elements)
		for _, template := range templates {
			commands = append(commands, d.expand(template, key, n))
		}
	}
	return commands
}

// settledCPU waits until a system uses less than half a core, or its setting allows no longer, and returns its CPU time.
func settledCPU(s *system) time.Duration {
	const step = 40 * time.Millisecond
	for before, started := s.cpu(), time.Now(); ; {
		time.Sleep(step)
		after := s.cpu()
		if after-before < step/2 || time.Since(started) >= s.setting.Settle {
			return after
		}
		before = after
	}
}
