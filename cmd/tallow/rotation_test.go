package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A rotation is a cluster under load, all of whose credentials are in the files of one folder.
type rotation struct {
	*testcluster.Cluster
	t   *testing.T
	dir string
	// login is held by a client that is giving the password.
	login    sync.RWMutex
	password string
	// counts has each client's acknowledged increments, by key.
	counts  map[string]*atomic.Int64
	clients sync.WaitGroup
}

func (r *rotation) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rotation) write(name string, texts ...string) {
	if err := os.WriteFile(r.path(name), []byte(strings.Join(texts, "\n")), 0o600); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rotation) textOf(file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		r.t.Fatal(err)
	}
	return string(text)
}

func (r *rotation) install(name string, certificate testcluster.Certificate) {
	r.write(name+".key", r.textOf(certificate.Key))
	r.write(name+".pem", r.textOf(certificate.Cert))
}

// step makes a change, and waits until each of some processes has logged a message about a file once more, and each client has gone on.
func (r *rotation) step(processes []*testcluster.Process, message, file string, change func()) {
	r.t.Helper()
	times := func(p *testcluster.Process) (count int) {
		for line := range strings.Lines(p.Log()) {
			if strings.Contains(line, message) && strings.Contains(line, r.path(file)) {
				count++
			}
		}
		return count
	}
	before := map[*testcluster.Process]int{}
	for _, p := range processes {
		before[p] = times(p)
	}
	change()
	for _, p := range processes {
		r.await(p.Name+" to log "+message, func() bool { return times(p) > before[p] })
	}
	r.awaitProgress()
}

func (r *rotation) await(what string, holds func() bool) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		if r.t.Failed() {
			r.t.FailNow()
		} else if !holds() {
			return errors.New("waiting for " + what)
		}
		return nil
	})
}

func (r *rotation) awaitProgress() {
	for key, count := range r.counts {
		before := count.Load()
		r.await("the client of "+key, func() bool { return count.Load() > before+1 })
	}
}

// keepCounting has a client increment a key until ctx ends. Each reply must have the next number.
func (r *rotation) keepCounting(ctx context.Context, key string, increment func(id string) (reply string)) {
	count := new(atomic.Int64)
	r.counts[key] = count
	r.clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			next := count.Load() + 1
			if got := increment(fmt.Sprintf("%d-%d", time.Now().UnixMilli(), next)); !strings.HasSuffix(got, fmt.Sprint(":", next)) {
				r.t.Errorf("increment %d of %s: %s", next, key, got)
				return
			}
			count.Store(next)
		}
	})
}

func (r *rotation) startLoad(ctx context.Context, trust *tls.Config) {
	store, err := client.Dial(ctx, client.Options{Seeds: r.Seeds(), TLS: trust, Timeout: testcluster.Patience, Login: func() (string, string) {
		r.login.RLock()
		defer r.login.RUnlock()
		return "", r.password
	}})
	socket, dialErr := tls.Dial("tcp", r.Gateway.Addr, trust)
	if err := errors.Join(err, dialErr); err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _, _ = store.Close(), socket.Close() })
	r.keepCounting(ctx, "go", func(string) string {
		reply, err := store.Do(context.Background(), "INCR", "go")
		return fmt.Sprint(err, reply)
	})
	lasting := visitor{r.t, socket, resp.NewReader(socket)}
	lasting.want("AUTH "+r.password, "+OK")
	r.keepCounting(ctx, "lasting", func(id string) string { return lasting.ask("ONCE " + id + " INCR lasting") })
	r.keepCounting(ctx, "brief", func(id string) string {
		r.login.RLock()
		defer r.login.RUnlock()
		return converse(r.t, r.Gateway.Addr, trust, "AUTH "+r.password, "ONCE "+id+" INCR brief")
	})
}

func TestEveryCredentialRotatesWithNoFailedRequest(t *testing.T) {
	const reloaded = "reloaded credentials"
	r := &rotation{t: t, dir: t.TempDir(), password: "old-password", counts: map[string]*atomic.Int64{}}
	old, renewed := map[string]testcluster.Certificate{}, map[string]testcluster.Certificate{}
	for _, name := range []string{"member", "public"} {
		old[name], renewed[name] = testcluster.NewCertificate(t), testcluster.NewCertificate(t)
		r.install(name, old[name])
		r.write(name+".ca", r.textOf(old[name].CA))
	}
	r.write("secret", "old-secret")
	r.write("password", r.password)
	r.write("clients.ca", r.textOf(old["public"].CA), r.textOf(renewed["public"].CA))
	memberFiles := testcluster.Certificate{Cert: r.path("member.pem"), Key: r.path("member.key"), CA: r.path("member.ca")}
	r.Cluster = testcluster.Start(t, testcluster.Options{Env: append(memberEnv(memberFiles, memberFiles),
		"TALLOW_PASSWORD="+r.password, "TALLOW_CLUSTER_SECRET_FILE="+r.path("secret"),
		"TALLOW_TLS_CERT="+r.path("public.pem"), "TALLOW_TLS_KEY="+r.path("public.key"), "TALLOW_TLS_CA="+r.path("public.ca"))})
	r.Gateway = r.AddGateway("--password-file", r.path("password"))
	trust, gateway := trusting(t, testcluster.Certificate{CA: r.path("clients.ca")}), []*testcluster.Process{r.Gateway}
	readers := map[string][]*testcluster.Process{"member": slices.Concat(r.Nodes, r.Controllers), "public": slices.Concat(r.Nodes, gateway)}
	ctx, stopLoad := context.WithCancel(t.Context())
	defer r.clients.Wait()
	defer stopLoad()
	r.startLoad(ctx, trust)

	changeDefaultUser := func(rule string) {
		r.await("ACL SETUSER", func() bool {
			return converse(t, r.Gateway.Addr, trust, "AUTH "+r.password, "ACL SETUSER default "+rule) == "+OK | +OK"
		})
		r.awaitProgress()
	}
	changeDefaultUser(">new-password")
	r.step(gateway, reloaded, "password", func() {
		r.login.Lock()
		defer r.login.Unlock()
		r.password = "new-password"
		r.write("password", r.password)
	})
	changeDefaultUser("resetpass >new-password")
	r.step(readers["member"], reloaded, "secret", func() { r.write("secret", "old-secret", "new-secret") })
	r.step(readers["member"], reloaded, "secret", func() { r.write("secret", "new-secret") })
	for name, processes := range readers {
		r.step(processes, reloaded, name+".ca", func() { r.write(name+".ca", r.textOf(old[name].CA), r.textOf(renewed[name].CA)) })
		r.step(processes, "keeping the credentials", name+".key", func() { r.write(name+".key", r.textOf(renewed[name].Key)) })
		r.step(processes, reloaded, name+".pem", func() { r.install(name, renewed[name]) })
		r.step(processes, reloaded, name+".ca", func() { r.write(name+".ca", r.textOf(renewed[name].CA)) })
	}

	// Only new links show what the other processes have taken up.
	for _, restarted := range []*testcluster.Process{r.Controllers[0], r.Nodes[0]} {
		restarted.Stop()
		restarted.Env = append(restarted.Env, "TALLOW_PASSWORD="+r.password)
		restarted.Start()
		r.WaitHealthy()
	}
	for key := range r.counts {
		r.MustRun("move", "--key", key, "--to", r.Nodes[0].Name)
	}
	r.awaitProgress()
	for _, server := range readers["public"] {
		wantText(t, "the old password", converse(t, server.Addr, trusting(t, renewed["public"]), "AUTH old-password"), "-WRONGPASS")
	}
	mustRefuse(t, "TALLOW_CLUSTER_SECRET", append(memberEnv(memberFiles, memberFiles), "TALLOW_CLUSTER_SECRET=old-secret"), "status", "--controllers", r.ControllerList())
	mustRefuse(t, "certificate", append(memberEnv(old["member"], memberFiles), "TALLOW_CLUSTER_SECRET=new-secret"), "status", "--controllers", r.ControllerList())
}
