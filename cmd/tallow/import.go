package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tools/importer"
)

type importCommand struct {
	From         string      `required:"" placeholder:"URL" help:"The source, or any node of its cluster: host, host:port or redis[s]://[[user:]password@]host[:port][/database]."`
	FromPassword verbatim    `group:"Security" placeholder:"TEXT" help:"The source's password, in place of one in the URL. Prefer the variable, since other users can see flags."`
	FromTLSCA    localPath   `group:"Security" name:"from-tls-ca" placeholder:"FILE" help:"PEM authority of the source's certificate, if the system doesn't know it. With it, connections to the source use TLS."`
	Seeds        addressList `default:"127.0.0.1:6383" placeholder:"ADDRS" help:"Client addresses of some Tallow nodes, not of a gateway (default: one of tallow dev)."`
	Replace      bool        `xor:"mode" typed:"" help:"Overwrite keys that Tallow holds with another value."`
	VerifyOnly   bool        `xor:"mode" typed:"" help:"Compare the two, and write nothing."`

	AllowPartial bool `typed:"" help:"Succeed although keys were skipped, hash fields lost their expiry, or other databases have keys."`
	AllowExtra   bool `typed:"" help:"Succeed although Tallow has keys that the source lacks."`
	loginFlags
	dialTLSFlags
}

func (importCommand) Help() string {
	return `Copies strings, hashes, sets, lists and sorted sets with their expiry and freeze, names what it skips, and then compares every element. It only reads the source, and is safe to run again. Writes to the source during the copy may be missed, and then it fails: stop the writers for an exact copy. Examples:

  tallow import --from 10.0.0.9:6379 --seeds 10.0.0.1:6400
  TALLOW_FROM_PASSWORD=... tallow import --from rediss://default:@cache.internal:6380/2 --replace`
}

func (c importCommand) Run(ctx context.Context) (err error) {
	options := importer.Options{Replace: c.Replace, VerifyOnly: c.VerifyOnly, Progress: showProgress}
	if options.From, err = importer.ParseAddress(c.From); err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	options.From.Password = cmp.Or(string(c.FromPassword), options.From.Password)
	if c.FromTLSCA != "" {
		if options.Authority, err = peer.LoadAuthority(string(c.FromTLSCA)); err != nil {
			return err
		}
	}
	if options.Target, err = c.dial(ctx); err != nil {
		return fmt.Errorf("cannot reach Tallow at --seeds %q: %w", []string(c.Seeds), err)
	}
	defer options.Target.Close()
	report, err := importer.Run(ctx, options)
	if err != nil {
		return err
	}
	fmt.Println(report)
	return report.Verdict(importer.Allowances{Partial: c.AllowPartial, Extra: c.AllowExtra})
}

// dial fails soon if the cluster is not there, and then allows for slow failovers.
func (c importCommand) dial(ctx context.Context) (*client.Client, error) {
	config, err := c.clientConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return client.Dial(ctx, client.Options{Seeds: c.Seeds, User: string(c.User), Password: string(c.Password), TLS: config, Timeout: time.Minute, Patient: true})
}
