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
	Pipeline int            `default:"32" help:"Commands that a caller sends at once. A command on a whole large value goes singly."`
}

// A figure is what one route achieved in one case.
type figure struct {
	perSecond float64
	cpu       time.Duration // for each command, over all the system's processes
}

func (c familiesCommand) Run(ctx context.Context, s setting) error {
	return withBothSystems(ctx, s, func(tallow, valkey *system) error { return c.compare(ctx, tallow, valkey) })
}

func (c familiesCommand) compare(ctx context.Context, tallow, valkey *system) error {
	baseline, err := withScripts(ctx, viaCluster(valkey))
	if err := errors.Join(err, loadTimedScripts(ctx, tallow), loadTimedScripts(ctx, valkey)); err != nil {
		return err
	}
	direct, err := client.Dial(ctx, client.Options{Seeds: tallow.nodes(), Timeout: patience})
	if err != nil {
		return err
	}
	defer direct.Close()
	return c.printTable(ctx, []route{baseline, viaCluster(tallow), viaGoClient(tallow, direct), viaGateway(tallow)})
}

// printTable takes Valkey's route first, and then Tallow's through the same stock client.
func (c familiesCommand) printTable(ctx context.Context, routes []route) error {
	fmt.Println("| family | command | value | Valkey /s | go-redis /s | Go client /s | gateway /s | Valkey µs | go-redis µs | Go client µs | gateway µs | CPU ratio |")
	fmt.Println("|" + strings.Repeat(" --- |", 3) + strings.Repeat(" ---: |", 9))
	loaded := map[dataset]bool{}
	for _, timed := range allCases() {
		if !c.Only.MatchString(timed.String()) {
			continue
		}
		if !loaded[timed.data] {
			if err := errors.Join(load(ctx, routes[0], timed.data), load(ctx, routes[1], timed.data)); err != nil {
				return err
			}
		}
		figures, err := c.bestFigures(ctx, routes, timed)
		if err != nil {
			return fmt.Errorf("%v: %w", timed, err)
		}
		var rates, costs string
		for _, f := range figures {
			rates += fmt.Sprintf(" %.0f |", f.perSecond)
			costs += fmt.Sprintf(" %.1f |", f.cpu.Seconds()*1e6)
		}
		loaded[timed.data] = !strings.HasPrefix(timed.commands, "APPEND")
		fmt.Printf("| %v |%s%s %.1f |\n", timed, rates, costs, float64(figures[1].cpu)/float64(figures[0].cpu))
	}
	return nil
}

func (c familiesCommand) bestFigures(ctx context.Context, routes []route, timed timedCase) ([]figure, error) {
	best := slices.Repeat([]figure{{cpu: math.MaxInt64}}, len(routes))
	for range max(c.Rounds, 1) {
		for i, r := range routes {
			f, err := c.measure(ctx, r, timed)
			if err != nil {
				return nil, err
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
					if err := r.send(ctx, batch); err != nil {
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

// measure runs a closed loop. The CPU time includes what replicas and background writes still do afterwards.
func (c familiesCommand) measure(ctx context.Context, r route, timed timedCase) (figure, error) {
	workers, depth := c.Workers, c.Pipeline
	if timed.heavy {
		workers, depth = 6, 1
	}
	templates := timed.templates()
	var group errgroup.Group
	var done atomic.Int64
	cpu, started := r.system.cpu(), time.Now()
	for range workers {
		group.Go(func() error {
			for time.Since(started) < c.Duration {
				var batch [][]any
				for len(batch) < depth {
					key, n := rand.N(timed.data.keys), rand.N(timed.data.elements)
					for _, template := range templates {
						batch = append(batch, timed.data.expand(template, key, n))
					}
				}
				if err := r.send(ctx, batch); err != nil {
					return err
				}
				done.Add(int64(len(batch)))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return figure{}, err
	}
	rate := float64(done.Load()) / time.Since(started).Seconds()
	return figure{rate, (settledCPU(r.system) - cpu) / time.Duration(done.Load())}, nil
}

// settledCPU waits until a system uses less than half a core, and returns its CPU time.
func settledCPU(s *system) time.Duration {
	const step = 40 * time.Millisecond
	for before := s.cpu(); ; {
		time.Sleep(step)
		after := s.cpu()
		if after-before < step/2 {
			return after
		}
		before = after
	}
}
