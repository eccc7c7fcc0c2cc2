//go:build linux

// Package deploy_test checks the Compose file and the Helm chart as far as that goes without a container engine.
package deploy_test

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const password, secret = "the-password", "the-secret"

// A container is what an engine would be asked to run.
type container struct {
	host      string
	args, env []string
	// mounts maps each path in the container to a folder.
	mounts map[string]string
}

// standIn runs each container's command as a process with a loopback address of its own, and checks that
// the result serves through a gateway. It returns a function that runs an admin command beside the first controller.
func standIn(t *testing.T, containers []container) (admin func(args ...string) string) {
	addresses := map[string]string{}
	for _, c := range containers {
		unique := testcluster.Ports(t, 1)
		addresses[c.host] = fmt.Sprintf("127.%d.%d.1", unique>>8, unique&255)
	}
	cluster, roles := testcluster.New(t, testcluster.Options{}), map[string]*testcluster.Process{}
	for _, c := range containers {
		process := cluster.NewProcess(c.host)
		process.Args, process.Env = c.translate(c.args, addresses), c.translate(c.env, addresses)
		process.Addr, process.MayExit = addresses[c.host], c.args[0] == "init"
		process.Launch()
		roles[c.args[0]] = process
	}
	gateway := redis.NewClient(&redis.Options{Addr: net.JoinHostPort(roles["gateway"].Addr, "6379"), Password: password})
	defer gateway.Close()
	testcluster.Eventually(t, func() error {
		if log := roles["init"].Log(); !strings.Contains(log, "partitions serve") {
			return fmt.Errorf("init says %q", log)
		}
		return gateway.Set(t.Context(), "greeting", "hello", 0).Err()
	})
	return func(args ...string) (output string) {
		testcluster.Eventually(t, func() (err error) {
			output, err = run(t, roles["controller"].Env, "", roles["controller"].Binary, args...)
			return err
		})
		return output
	}
}

var hostInSetting = regexp.MustCompile(`(--advertise[=\n])([\w.-]+)()|()([\w.-]+)(:\d+)`)

// translate puts the stand-in's addresses and folders into arguments or variables.
func (c container) translate(settings []string, addresses map[string]string) []string {
	text := hostInSetting.ReplaceAllStringFunc(strings.Join(settings, "\n"), func(match string) string {
		parts := hostInSetting.FindStringSubmatch(match)
		host := strings.Replace(parts[2]+parts[5], "0.0.0.0", c.host, 1)
		if addresses[host] == "" {
			panic("no container is called " + host)
		}
		return parts[1] + addresses[host] + parts[6]
	})
	var paths []string
	for path, folder := range c.mounts {
		paths = append(paths, path, folder)
	}
	return strings.Split(strings.NewReplacer(paths...).Replace(text), "\n")
}

// run returns a program's standard output. An error includes its standard error.
func run(t *testing.T, env []string, input, program string, args ...string) (string, error) {
	var complaints strings.Builder
	command := exec.CommandContext(t.Context(), testcluster.Program(t, program), args...)
	command.Env, command.Stdin, command.Stderr = append(testcluster.Environ(), env...), strings.NewReader(input), &complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s%s", program, strings.Join(args, " "), err, output, &complaints)
	}
	return string(output), err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
