package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tools/importer"
)

type importCommand struct {
	From         string    `required:"" placeholder:"URL" help:"The source, or any node of its cluster: host, host:port or redis[s]://[[user:]password@]host[:port][/database]."`
	FromPassword verbatim  `group:"Security" placeholder:"TEXT" help:"The source's password, in place of one in the URL. Prefer the variable, since other users can see flags."`
	FromTLSCA    localPath `group:"Security" name:"from-tls-ca" placeholder:"FILE" help:"PEM authority of the source's certificate, if the system doesn't know it. With it, connections to the source use TLS."`
	FromPSYNC    []string  `name:"from-psync" placeholder:"NAME" help:"The name under which the source offers PSYNC to --follow, if it has renamed that. List several if its servers differ. A dropped link may then cost a new snapshot, whatever the backlog."`
	Follow       bool      `xor:"mode" typed:"" help:"Keep up with the source's writes, until a signal asks for the cutover."`
	Replace      bool      `xor:"mode" typed:"" help:"Overwrite keys that Tallow holds with another value."`
	VerifyOnly   bool      `xor:"mode" typed:"" help:"Compare the two, and write nothing."`

	AllowPartial bool          `typed:"" help:"Succeed although keys were skipped, or other databases have keys."`
	AllowExtra   bool          `typed:"" help:"Succeed although Tallow has keys that the source lacks."`
	VerifyFor    time.Duration `default:"2s" help:"How long the cutover of --follow spends on comparing keys once more. 0 compares all."`
	bulkClientFlags
}

func (importCommand) Help() string {
	return `Copies every key with its expiry and freeze, names what it skips, and then compares every element. It only reads the source, and is safe to run again. It fails if the source is written to meanwhile.

With --follow it copies a snapshot into an empty Tallow, and then keeps up with the source's writes, as a replica does. To cut over, stop the writers and send it one SIGINT or SIGTERM. It verifies the copy, and exits with 0 when Tallow is ready for them. Examples:

  tallow import --from 10.0.0.9:6379 --seeds 10.0.0.1:6400 --follow
  TALLOW_FROM_PASSWORD=... tallow import --from rediss://default:@cache.internal:6380/2 --replace

Use rediss:// for TLS, without client certificates. A cluster must then announce names or addresses that its certificates
have, as with cluster-preferred-endpoint-type hostname. If the source's clock is over a second from Tallow's, keys and fields
keep the time that they had left.

Without --follow, it reports a key as SKIPPED if it has a module's type or is past a limit, EXTRA if only Tallow has it, KEPT
if Tallow held another value, and DIFFERENT if the copy doesn't match. A WARNING names what else stays behind: other databases,
function libraries, cached scripts, users and modules.
--replace leaves a frozen key alone, and needs room for both values of a large one.

For --follow, the source's user must be able to read, and to run PSYNC, REPLCONF, INFO, TIME, SELECT, MULTI, EXEC and
CLUSTER. The source counts the import in WAIT, like any replica, but FAILOVER never picks it. This machine needs memory for
the names of keys that expire. The cutover waits for as long as the source is written to. A second signal ends the import
with an error, and so does a last comparison that has failed for a minute.

Under Sentinel, name the master or a replica. The import asks every server that replicates with it, with the same login,
whether one has been promoted, and does not cut over while two are masters. If it can't ask one, other than a master whose
successor it follows, it says so at its start, and finishes with an error. The copy is then good only if ROLE shows that
neither that server nor a replica of it was promoted.

Some results are fetched whole from the source: what SORT or a geo search stores, the outcome of a range by name if the
scores differ, and a hash in which an expired field may have decided a command's outcome. If the source loses writes, the
error names any key that was waiting for that, and so has an earlier value. PUBLISH is not passed on, nor what Valkey tells
no replica, such as a consumer's rereading of its pending entries, or the padding by a BITFIELD that fails.`
}

func (c importCommand) Run(ctx context.Context) (err error) {
	options := importer.Options{Replace: c.Replace, VerifyOnly: c.VerifyOnly, Progress: showProgress}
	if options.From, options.Authority, err = readValkeyFlags(c.From, c.FromPassword, c.FromTLSCA); err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	if options.Target, err = c.dial(ctx); err != nil {
		return err
	}
	defer options.Target.Close()
	var report *importer.Report
	allow := importer.Allowances{Partial: c.AllowPartial, Extra: c.AllowExtra}
	if c.Follow { // the first signal asks for the cutover
		report, err = importer.Follow(context.WithoutCancel(ctx), importer.FollowOptions{
			Options: options, Allow: allow, Finish: ctx.Done(), VerifyFor: c.VerifyFor, OtherPSYNCNames: c.FromPSYNC,
		})
	} else {
		report, err = importer.Run(ctx, options)
	}
	if err != nil {
		return err
	}
	fmt.Println(report)
	return report.Verdict(allow)
}

func readValkeyFlags(url string, password verbatim, authorityFile localPath) (address importer.Address, authority *x509.CertPool, err error) {
	if address, err = importer.ParseAddress(url); err == nil && authorityFile != "" {
		authority, err = peer.LoadAuthority(string(authorityFile))
	}
	address.Password = cmp.Or(string(password), address.Password)
	return address, authority, err
}

// bulkClientFlags lead an import or an export to Tallow.
type bulkClientFlags struct {
	Seeds addressList `default:"127.0.0.1:6383" placeholder:"ADDRS" help:"Client addresses of some Tallow nodes, not of a gateway (default: one of tallow dev)."`
	loginFlags
	dialTLSFlags
}

// dial fails soon if the cluster is not there, and then allows for slow failovers.
func (c bulkClientFlags) dial(ctx context.Context) (*client.Client, error) {
	config, err := c.clientConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	target, err := client.Dial(ctx, client.Options{Seeds: c.Seeds, User: string(c.User), Password: string(c.Password), TLS: config, Timeout: time.Minute, Patient: true})
	if err != nil {
		return nil, fmt.Errorf("cannot reach Tallow at --seeds %q: %w", []string(c.Seeds), err)
	}
	return target, nil
}
