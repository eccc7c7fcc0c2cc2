package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/backup"
)

func (c restoreCommand) restoreKeys(ctx context.Context, options backup.Options) error {
	plan, err := backup.RestoreKeys(ctx, backup.KeyOptions{Options: options, Match: string(*c.Match), Prefix: string(c.Prefix), Confirm: func(plan *backup.Plan) error {
		if showPlan(plan); c.Yes {
			return nil
		}
		return askToGoOn(ctx)
	}})
	if err != nil {
		return err
	}
	if plan.Lapsed > 0 {
		fmt.Printf("left out %s whose expiry passed meanwhile\n", keyCount(plan.Lapsed))
	}
	fmt.Printf("restored %s from %q\n", keyCount(plan.Overwritten.Count+plan.Created.Count-plan.Lapsed), c.Folder)
	return nil
}

func keyCount(count int64) string { return english.Plural(int(count), "key", "") }

func showPlan(plan *backup.Plan) {
	if plan.Instant.IsZero() {
		fmt.Println("WARNING the backup's partitions are of different instants")
	} else {
		fmt.Printf("as of %s\n", control.FormatInstant(plan.Instant.UnixMilli()))
	}
	showKeys("OVERWRITE", plan.Overwritten)
	showKeys("create", plan.Created)
	if plan.Expired > 0 {
		fmt.Printf("it will leave out %s whose expiry has passed\n", keyCount(plan.Expired))
	}
}

func showKeys(verb string, keys backup.KeyList) {
	fmt.Printf("it will %s %s\n", verb, keyCount(keys.Count))
	for _, key := range keys.Largest {
		value := key.Type.String()
		if key.Type != values.TypeString && key.Type != values.TypeStream { // a stream's elements are its pages
			value += " of " + english.Plural(key.Elements, "element", "")
		}
		fmt.Printf("  %.200q, with a %s\n", key.Name, value)
	}
	if more := keys.Count - int64(len(keys.Largest)); more > 0 {
		fmt.Printf("  and %d more\n", more)
	}
}

func askToGoOn(ctx context.Context) error {
	fmt.Print("Type yes to go on: ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no input is no consent
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "yes" || answer == "y" {
			return nil
		}
	case <-ctx.Done():
	}
	fmt.Println()
	return errors.New("nothing was changed; answer yes, or give --yes")
}
