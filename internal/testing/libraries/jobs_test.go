package libraries

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/hibiken/asynq"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A carrier is a library at work. What is sent comes out of arrived, which is closed if its program ends.
type carrier struct {
	send    func(name string)
	arrived <-chan string
}

// startProgram runs one of the folder programs, unless the command line probe shows that its library is missing.
func startProgram(t *testing.T, probe []string, args ...string) carrier {
	interpreter := testcluster.Program(t, probe[0])
	trial, program := exec.CommandContext(t.Context(), interpreter, probe[1:]...), exec.CommandContext(t.Context(), interpreter, args...)
	trial.Dir, program.Dir, program.Stderr = "programs", "programs", t.Output()
	if trial.Run() != nil {
		testcluster.Missing(t, "the library of "+args[0])
	}
	input, _ := program.StdinPipe()
	output, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	arrived := make(chan string)
	go func() {
		defer close(arrived)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			arrived <- lines.Text()
		}
	}()
	t.Cleanup(func() {
		for range arrived { //nolint:revive // The reader must reach the end.
		}
		_ = program.Wait()
	})
	return carrier{func(name string) { fmt.Fprintln(input, name) }, arrived}
}

var hasNodeLibraries = []string{"node", "--eval", "require.resolve('bullmq')"}

const jobs = 150

// expectEachJobOnce keeps some jobs under way, and kills the primary of a key a third of the way through.
func expectEachJobOnce(t *testing.T, cluster *testcluster.Cluster, key string, queue carrier) {
	primary, open := cluster.Primary(key), map[string]bool{}
	for sent, done := 0, 0; done < jobs; done++ {
		for ; sent < jobs && len(open) < workers; sent++ {
			open[fmt.Sprint("job", sent)] = true
			queue.send(fmt.Sprint("job", sent))
		}
		if done == jobs/3 {
			primary.Kill()
		}
		select {
		case name, runs := <-queue.arrived:
			if !open[name] {
				t.Fatalf("after %d jobs came %q, and the program still runs: %t", done, name, runs)
			}
			delete(open, name)
		case <-time.After(testcluster.Patience):
			t.Fatalf("after %d jobs, these never end: %v", done, open)
		}
	}
}

func TestBullMQThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	expectEachJobOnce(t, cluster, "{jobs}", startProgram(t, hasNodeLibraries, "bullmq.mjs", "redis://"+cluster.Gateway.Addr))
}

func TestCeleryThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	expectEachJobOnce(t, cluster, "celery", startProgram(t, []string{"python3", "-c", "import celery, redis"}, "celery_jobs.py", "redis://"+cluster.Gateway.Addr))
}

func TestAsynqThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway, arrived := plain(t, cluster.Gateway), make(chan string, 1000)
	server := asynq.NewServerFromRedisClient(gateway, asynq.Config{Concurrency: 4, TaskCheckInterval: 10 * time.Millisecond, LogLevel: asynq.FatalLevel})
	if err := server.Start(asynq.HandlerFunc(func(_ context.Context, task *asynq.Task) error {
		arrived <- task.Type()
		return nil
	})); err != nil {
		t.Fatal(err)
	}
	defer server.Shutdown()
	expectEachJobOnce(t, cluster, "{default}", carrier{func(name string) {
		if _, err := asynq.NewClientFromRedisClient(gateway).Enqueue(asynq.NewTask(name, nil)); err != nil {
			t.Fatal(err)
		}
	}, arrived})
	testcluster.Eventually(t, func() error {
		days, err := asynq.NewInspectorFromRedisClient(gateway).History("default", 2)
		if err == nil && days[0].Processed+days[1].Processed != jobs {
			err = fmt.Errorf("asynq has counted %+v", days[0])
		}
		return err
	})
	if _, err := asynq.NewClientFromRedisClient(gateway).Enqueue(asynq.NewTask("unserved", make([]byte, 1000)), asynq.Queue("idle")); err != nil {
		t.Fatal(err)
	}
	if queue, err := asynq.NewInspectorFromRedisClient(gateway).GetQueueInfo("idle"); err != nil || queue.Pending != 1 || queue.MemoryUsage < 1000 {
		t.Errorf("asynq describes a queue as %+v, %v", queue, err)
	}
}

// Messages are not stored, so those sent during a failover may be missed.
func TestSocketIOGoesOnAsEachNodeDies(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, DefaultTimeouts: true})
	_, port, _ := net.SplitHostPort(testcluster.Address(t))
	chat := startProgram(t, hasNodeLibraries, "socketio.mjs", "redis://"+cluster.Gateway.Addr, port)
	sent, heard := 0, map[string]bool{}
	sendSome := func() {
		for range 20 {
			sent++
			chat.send(fmt.Sprint(sent))
		}
	}
	awaitNewMessage := func() {
		first, deadline := sent, time.After(testcluster.Patience)
		for number := 0; number <= first; {
			select {
			case name, runs := <-chat.arrived:
				if _, err := fmt.Sscan(name, &number); err != nil || heard[name] {
					t.Fatalf("heard %q, and the program still runs: %t", name, runs)
				}
				heard[name] = true
			case <-time.After(100 * time.Millisecond):
				sendSome()
			case <-deadline:
				t.Fatalf("nothing after message %d has come", first)
			}
		}
	}
	for _, node := range cluster.Nodes {
		awaitNewMessage()
		node.Pause()
		sendSome()
		time.Sleep(20 * time.Millisecond) // so that some are likely to be on their way
		node.Kill()
		awaitNewMessage()
		node.Start()
		cluster.WaitHealthy()
	}
}
