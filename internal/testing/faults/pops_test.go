package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// takes has, for each way to take a job, the command that stores one and then those that take it. K is its key.
var takes = [][]string{
	{"RPUSH K job", "LPOP K"},
	{"RPUSH K job", "RPOP K 2"},
	{"RPUSH K job", "LMPOP 2 {q}none K LEFT"},
	{"RPUSH K job", "BRPOP K 0"},
	{"RPUSH K job", "BLMPOP 0 1 K LEFT COUNT 2"},
	{"RPUSH K job", "MULTI", "LRANGE K 0 -1", "DEL K", "EXEC"},
	{"RPUSH K job", "MULTI", "LPOP K", "SORT K", "EXEC"},
	{"RPUSH K job", "EVAL return(redis.call('lpop',KEYS[1])) 1 K"},
	{"RPUSH K job", "EVAL return(redis.call('l'..'pop',KEYS[1])) 1 K"},
	{"ZADD K 1 job", "EVAL redis.call('zincrby',KEYS[1]..'z',1,'a')return(redis.call('zpopmin',KEYS[1])) 1 K"},
	{"SET K job", "EVAL return(redis.call('set',KEYS[1],'none','get')) 1 K"},
	{"RPUSH K job", "MULTI", "LPOP K", "UNWATCH", "EXEC"},
	{"RPUSH K job", "LPOP K", "INCR {q}n"},
	{"SADD K job", "SPOP K"},
	{"ZADD K 1 job", "ZPOPMIN K"},
	{"ZADD K 1 job", "ZMPOP 1 K MAX"},
	{"ZADD K 1 job", "BZPOPMAX K 0"},
	{"ZADD K 1 job", "BZMPOP 0 1 K MIN"},
	{"SET K job", "GETDEL K"},
	{"SET K job", "GETSET K none"},
	{"SET K job", "SET K none GET"},
	{"HSET K f job", "HGETDEL K FIELDS 1 f"},
	{"XGROUP CREATE K g $ MKSTREAM;XADD K * f job", "XREADGROUP GROUP g me NOACK STREAMS K >"},
	{"RPUSH K job", "BLPOP far K 0"},
}

const jobsForTaker = 200

// A taker takes one job after the other, each from a key of its own, and notes which it has received.
type taker struct {
	*worker
	door     *process
	name     string
	way      []string
	hangsUp  bool
	replies  atomic.Int64
	received []bool
}

func (k *taker) commandsFor(job int) (commands [][]string) {
	key := fmt.Sprint(k.name, job)
	for _, line := range k.way[1:] {
		commands = append(commands, strings.Fields(strings.NewReplacer(" K", " "+key, "{q}none", key+"none").Replace(line)))
	}
	return commands
}

func (k *taker) run(stop *atomic.Bool) {
	for reader := resp.NewReader(k); len(k.received) < jobsForTaker && !stop.Load(); k.replies.Add(1) {
		replies, err := exchange(k, reader, 2*testcluster.Patience, k.commandsFor(len(k.received)))
		if k.received = append(k.received, strings.Contains(fmt.Sprint(replies), `"job"`)); err != nil {
			return
		}
	}
}

// hireTakers fills the keys of a taker for each way, at each door, that hangs up and that does not.
func (r *rig) hireTakers(doors ...*process) (takers []*taker) {
	const fill = `for job = 0, ARGV[1] - 1 do for line in ARGV[2]:gmatch('[^;]+') do
		local words = {}
		for word in line:gmatch('%S+') do words[#words + 1] = word == 'K' and KEYS[1] .. job or word end
		redis.call(unpack(words))
	end end`
	for _, door := range doors {
		for _, way := range takes {
			if door != r.Gateway && strings.Contains(way[1], "far") {
				continue
			}
			for _, hangsUp := range []bool{false, true} {
				name := fmt.Sprintf("{q}%d.", len(takers))
				r.expect("_", "EVAL", fill, 1, name, jobsForTaker, way[0])
				takers = append(takers, &taker{worker: r.startWorker(door), door: door, name: name, way: way, hangsUp: hangsUp})
			}
		}
	}
	return takers
}

// audit takes each of a taker's jobs again. It must be there exactly if the taker has not received it.
func (r *rig) audit(k *taker) {
	for job, received := range k.received {
		if received && job < len(k.received)-3 && k.received[job+1] {
			continue
		}
		var block []client.Command
		for _, words := range k.commandsFor(job) {
			if len(words) > 1 {
				block = append(block, client.Command{words})
			}
		}
		reply, err := r.client.Multi(r.t.Context(), block...)
		if remains := strings.Contains(reply.String(), `"job"`); err != nil || remains == received {
			r.t.Errorf("%s at %s (hangs up: %t): job %d was received: %t, and remains: %t (%v)", k.way[1:], k.door.Name, k.hangsUp, job, received, remains, err)
		}
	}
}

// The backups get the primary's entries, and it hears nothing of that. So the takes under way commit only after half of their clients have left.
func TestEachJobIsReceivedOrRemains(t *testing.T) {
	for name, end := range map[string]func(r *rig, primary *process){
		"outage": func(r *rig, _ *process) { r.network.heal() },
		"kill":   changesOfPrimary["kill"], "pause": changesOfPrimary["pause"], "cut": changesOfPrimary["cut"],
		"move": func(r *rig, primary *process) {
			r.undoFaults()
			changesOfPrimary["move"](r, primary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQueueRig(t)
			primary := r.Primary("q")
			doors := []*process{r.Gateway, primary}
			if name == "kill" { // nobody can tell what a dead node has sent
				doors = doors[:1]
			}
			takers := r.hireTakers(doors...)
			var running sync.WaitGroup
			var stop atomic.Bool
			for _, seat := range r.Controllers {
				seat.Pause()
			}
			for _, k := range takers {
				running.Go(func() { k.run(&stop) })
			}
			r.await("all are taking", func() bool { return !slices.ContainsFunc(takers, func(k *taker) bool { return k.replies.Load() == 0 }) })
			r.network.cutOneWay(r.peers(primary), []string{primary.Name})
			r.startWorker(r.Gateway, "GET q").reply() // which outlasts every timeout, and every reply that was on its way
			stop.Store(true)
			for _, k := range takers {
				if k.hangsUp {
					_ = k.Close()
				}
			}
			r.startWorker(r.Gateway, "INCR q").reply()

			end(r, primary)
			for _, seat := range r.Controllers {
				seat.Resume()
			}
			if name != "outage" {
				r.Primary("q", primary)
				time.Sleep(2 * time.Second) // by when a take would have been swept, if anything wanted its key
			}
			r.undoFaults()
			running.Wait()
			r.expect("+OK", "SET", "q", 1)
			r.await("every take has had its verdict", func() bool { return r.infoField(r.Primary("q"), "block_locks") == 0 })
			for _, k := range takers {
				r.audit(k)
			}
		})
	}
}

// sendAndLeave has a command and its client's hang-up arrive in one packet.
func (r *rig) sendAndLeave(door *process, words ...string) {
	w := r.startWorker(door)
	raw, err := w.Conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) {
			_, err = syscall.SendmsgN(int(fd), resp.AppendCommand(nil, words...), nil, nil, syscall.MSG_MORE)
		})
	}
	if err = errors.Join(err, w.Close()); err != nil {
		r.t.Fatal(err)
	}
}

// Both functions are of one library, and neither has been called before.
func TestHangUpCancelsOnlyTheFunctionsThatPop(t *testing.T) {
	r := startQueueRig(t)
	r.expect(`"jobs"`, "FUNCTION", "LOAD", `#!lua name=jobs
redis.register_function('take', function(keys) redis.call('zincrby', '{q}z', 1, 'a') return redis.call('lpop', keys[1]) end)
redis.register_function('log', function(keys) redis.call('get', '{q}a') redis.call('del', '{q}b') return {redis.call('incr', keys[1])} end)`)
	r.expect(":1", "RPUSH", "q", "job")
	for _, door := range []*process{r.Gateway, r.Primary("q")} {
		counter := "{q}" + door.Name
		r.await("a write has run behind its client's hang-up", func() bool { // a stall may drop one, as too old
			r.sendAndLeave(door, "FCALL", "take", "1", "q")
			r.sendAndLeave(door, "FCALL", "log", "1", counter)
			return r.startWorker(r.Gateway, "EXISTS "+counter).reply() == ":1"
		})
	}
	r.expect(`*["job"]`, "LRANGE", "q", 0, -1)
	r.expect(":0", "EXISTS", "{q}z")
}

// Scripts meet the locks of plain pops on a key that they don't declare.
func TestScriptsThatPopAndPushToABusyUndeclaredKeyKeepMoving(t *testing.T) {
	r := startQueueRig(t)
	const workers, jobsForWorker = 3, 30
	r.expect(fmt.Sprint(":", workers*jobsForWorker), append([]any{"RPUSH", "q"}, slices.Repeat([]any{"job"}, workers*jobsForWorker)...)...)
	const script = "local job = redis.call('lpop', KEYS[1]) if job then redis.call('rpush', '{q}done', job) end return job"
	var running sync.WaitGroup
	for _, pop := range slices.Repeat([][]string{{"EVAL", script, "1", "q"}, {"LPOP", "{q}done"}}, workers) {
		w := r.startWorker(r.Gateway)
		running.Go(func() {
			reader, deadline := resp.NewReader(w), time.Now().Add(testcluster.Patience)
			for left := jobsForWorker; left > 0; {
				replies, err := exchange(w, reader, time.Until(deadline), [][]string{pop})
				if err != nil {
					t.Errorf("%s lacks %d jobs: %v", pop[0], left, err)
					return
				}
				left -= strings.Count(fmt.Sprint(replies), `"job"`)
			}
		})
	}
	running.Wait()
}

// Nobody knows that the script pops, so each worker's calls all start at once, and lock lists for which the others' first calls wait.
func TestPipelinesOfANewScriptDoNotLoseJobsToEachOther(t *testing.T) {
	r := startQueueRig(t)
	const workers, lists, patience = 12, 4, 1200 * time.Millisecond
	for _, door := range []*process{r.Gateway, r.Primary("q")} {
		var keys []string
		for i := 0; len(keys) < lists; i++ {
			if key := fmt.Sprint(door.Name, i); door == r.Gateway || r.Primary(key) == door || i > 100 {
				keys = append(keys, key)
				r.expect(fmt.Sprint(":", workers), append([]any{"RPUSH", key}, slices.Repeat([]any{"job"}, workers)...)...)
			}
		}
		var pipelines [workers][]byte
		var sockets [workers]*worker
		for i := range workers {
			for j := range lists {
				pipelines[i] = resp.AppendCommand(pipelines[i], "EVAL", "return redis.call('lpop', KEYS[1]) --"+door.Name, "1", keys[(i+j)%lists])
			}
			sockets[i] = r.startWorker(door)
		}
		door.Pause()
		for i, w := range sockets {
			_, _ = w.Write(pipelines[i])
		}
		door.Resume()
		time.Sleep(patience) // longer than a primary waits for a verdict
		for _, w := range sockets {
			_ = w.Conn.(*net.TCPConn).CloseWrite()
		}
		found := 0
		for _, w := range sockets {
			replies, _ := io.ReadAll(w)
			found += strings.Count(string(replies), "\njob\r")
		}
		for _, key := range keys {
			left, err := r.client.Do(t.Context(), "LRANGE", key, 0, -1)
			if found += strings.Count(string(left), "\njob\r"); err != nil {
				t.Fatal(err)
			}
		}
		if found != workers*lists {
			t.Errorf("at %s, %d of %d jobs were received or remain", door.Name, found, workers*lists)
		}
	}
}

// At every stage of such a block, a gateway's client closes its sending side, or the Go client's context ends.
func TestPopAcrossSlotsDoesNotEndInDoubt(t *testing.T) {
	r := startQueueRig(t)
	const jobs = 120
	r.expect(fmt.Sprint(":", jobs), append([]any{"RPUSH", "q"}, slices.Repeat([]any{"job"}, jobs)...)...)
	left := jobs
	for i := range jobs / 2 {
		patience := time.Duration(i*i) * 5 * time.Microsecond
		w := r.startWorker(r.Gateway, "MULTI", "LPOP q", "INCR far", "EXEC")
		time.Sleep(patience)
		_ = w.Conn.(*net.TCPConn).CloseWrite()
		replies, _ := io.ReadAll(w)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		reply, _ := r.client.Multi(ctx, client.Command{"LPOP", "q"}, client.Command{"INCR", "far"})
		cancel()
		left -= strings.Count(string(replies)+string(reply), "\njob\r")
	}
	r.expect(fmt.Sprint(":", left), "LLEN", "q")
}

var jobName = regexp.MustCompile(`job\d+`)

// The pops share a commit, and every third worker leaves before it. Had a later pop kept the job that it first found, a gap would show.
func TestWorkersThatStayGetTheFirstJobsOfAStack(t *testing.T) {
	for _, atGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("atGateway=", atGateway), func(t *testing.T) {
			r := startQueueRig(t)
			const jobs = 100
			var list []any
			for i := range jobs {
				list = append(list, fmt.Sprint("job", 100+i))
			}
			r.expect(fmt.Sprint(":", jobs), append([]any{"RPUSH", "q"}, list...)...)
			primary := r.Primary("q")
			door := primary
			if atGateway {
				door = r.Gateway
			}
			for _, seat := range r.Controllers {
				seat.Pause()
			}
			r.network.cutOneWay(r.peers(primary), []string{primary.Name})
			ways := [][]string{{"LPOP q"}, {"BLPOP q 0"}, {"LPOP q", "LPOP q", "LPOP q"}, {"LPOP q"}}
			var workers []*worker
			for i := range 24 {
				workers = append(workers, r.startWorker(door, ways[i%len(ways)]...))
			}
			time.Sleep(200 * time.Millisecond) // the outcome must be the same if some have yet to arrive
			for i := 0; i < len(workers); i += 3 {
				_ = workers[i].Close()
			}
			r.network.heal()
			var received []string
			for i, w := range workers {
				var own []string
				_ = w.SetReadDeadline(time.Now().Add(testcluster.Patience))
				for replies, left := resp.NewReader(w), len(w.commands); left > 0 && i%3 != 0; left-- {
					reply, err := replies.ReadRaw()
					if err != nil {
						t.Fatal(err)
					}
					own = append(own, jobName.FindAllString(string(reply), -1)...)
				}
				if received = append(received, own...); !slices.IsSorted(own) {
					t.Errorf("one pipeline got %s", own)
				}
			}
			for _, seat := range r.Controllers {
				seat.Resume()
			}
			slices.Sort(received)
			left := jobName.FindAllString(r.startWorker(r.Gateway, "LRANGE q 0 -1").reply(), -1)
			if all := append(received, left...); len(received) == 0 || len(all) != jobs || !slices.IsSorted(all) || len(slices.Compact(all)) != jobs {
				t.Errorf("the workers got %s, and the list has %s", received, left)
			}
		})
	}
}

// Other workers keep hanging up at every stage of a pop. A job that went back behind one that was delivered would come out of order.
func TestBusyListStaysInOrderWhileWorkersLeave(t *testing.T) {
	r := startQueueRig(t)
	const jobs, steady, leaving = 3000, 24, 4
	list := []any{"RPUSH", "q"}
	for i := range jobs {
		list = append(list, fmt.Sprint("job", 10_000+i))
	}
	r.expect(fmt.Sprint(":", jobs), list...)
	doors := []*process{r.Gateway, r.Gateway, r.Gateway, r.Primary("q")}
	var mu sync.Mutex
	received, latest := map[string]bool{}, ""
	var running, leavers sync.WaitGroup
	var isEmpty atomic.Bool
	for i := range steady {
		w, pop := r.startWorker(doors[i%len(doors)]), [][]string{{"LPOP", "q"}, {"BLPOP", "q", "0.01"}, {"LPOP", "q"}}[i%3]
		running.Go(func() {
			for reader := resp.NewReader(w); !isEmpty.Load(); {
				mu.Lock()
				before := latest
				mu.Unlock()
				replies, err := exchange(w, reader, testcluster.Patience, slices.Repeat([][]string{pop}, 1+i%5/4))
				own := jobName.FindAllString(fmt.Sprint(replies), -1)
				mu.Lock()
				for _, job := range own {
					if job <= before || received[job] {
						t.Errorf("%s came after %s, and has come before: %t", job, before, received[job])
					}
					before, latest, received[job] = job, max(latest, job), true
				}
				mu.Unlock()
				if err != nil || len(own) == 0 && replies[0].String() == "_" {
					isEmpty.Store(true)
				}
			}
		})
	}
	for i := range leaving {
		leavers.Go(func() {
			for turn := 0; !isEmpty.Load(); turn++ {
				w := r.startWorker(doors[i], "BLPOP q 0")
				time.Sleep(time.Duration(turn%20) * 200 * time.Microsecond)
				_ = w.Close()
			}
		})
	}
	running.Wait()
	if leavers.Wait(); len(received) == 0 {
		t.Error("no job was received")
	}
}

// freezeWaiters pauses the gateway while so many of its clients wait for q.
func (r *rig) freezeWaiters(count int) (workers []*worker) {
	for i := range count {
		workers = append(workers, r.startWorker(r.Gateway, "BLPOP q 0"))
		r.awaitWaiters(i + 1)
	}
	r.Gateway.Pause()
	return workers
}

// The push usually comes before the primary has noticed the pause, so that a job is taken for the first waiter.
func TestFrozenGatewayKeepsNoJob(t *testing.T) {
	for _, leave := range []bool{false, true} {
		t.Run(fmt.Sprint("leave=", leave), func(t *testing.T) {
			r := startQueueRig(t)
			workers := r.freezeWaiters(3)
			r.expect(":3", "RPUSH", "q", "a", "b", "c")
			r.expect(`*["a" "b" "c"]`, "LRANGE", "q", 0, -1)
			if leave {
				_ = workers[0].Close()
				workers = workers[1:]
			}
			r.Gateway.Resume()
			got := workers[0].reply()
			if !strings.Contains(got, `"a"`) {
				t.Errorf("the longest waiter got %s", got)
			}
			for _, w := range workers[1:] {
				got += w.reply()
			}
			if strings.Count(got, `"q"`) != len(workers) {
				t.Errorf("not every worker got a job: %s", got)
			}
			got += r.startWorker(r.Gateway, "LRANGE q 0 -1").reply()
			if strings.Count(got, `"a"`) != 1 || strings.Count(got, `"b"`) != 1 || strings.Count(got, `"c"`) != 1 {
				t.Errorf("the workers and the list have %s", got)
			}
		})
	}
}

// The backups store the push and the take, and the primary hears nothing of that.
func TestJobRemainsIfItsOwnerIsKilledBeforeTheCommit(t *testing.T) {
	for _, atGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("atGateway=", atGateway), func(t *testing.T) {
			r := startQueueRig(t)
			primary := r.Primary("q")
			owner := primary
			if atGateway {
				owner = r.Gateway
			}
			r.startWorker(owner, "BLPOP q 0")
			r.awaitWaiters(1)
			for _, seat := range r.Controllers {
				seat.Pause()
			}
			r.network.cutOneWay(r.peers(primary), []string{primary.Name})
			id := fmt.Sprint(time.Now().UnixMilli(), "-push")
			r.startWorker(primary, "ONCE "+id+" RPUSH q job").reply()
			owner.Kill()
			r.network.heal()
			for _, seat := range r.Controllers {
				seat.Resume()
			}
			r.expect(":1", "ONCE", id, "RPUSH", "q", "job")
			r.expect(`*["job"]`, "LRANGE", "q", 0, -1)
		})
	}
}

// A later pop of the partition is delivered meanwhile.
func TestJobRemainsIfItsGatewayIsSilentAndItsPrimaryDies(t *testing.T) {
	r := startQueueRig(t)
	r.expect(":1", "RPUSH", "q", "job")
	r.expect(":1", "RPUSH", "{q}other", "delivered")
	primary, first, second := r.replicas("q")
	sample.PopAsSilentGateway(t, primary, "q")
	r.startWorker(primary, "LPOP {q}other").expect("delivered")
	r.expect(":1", "INCR", "{q}n")
	for _, backup := range []*process{first, second} {
		reader := r.readerAt(backup)
		r.await(backup.Name+" has all that the primary sent before that write", func() bool { return reader.do("EXISTS {q}n") == ":1" })
	}
	primary.Kill()
	// The second write commits only after the backup has told the new primary what it had heard.
	r.expect(":2", "INCR", "{q}n")
	r.expect(":3", "INCR", "{q}n")
	r.expect(`*["job"]`, "LRANGE", "q", 0, -1)
	r.expect(":0", "LLEN", "{q}other")
}

func TestGatewayThatHasFallenSilentTakesNoJob(t *testing.T) {
	r := startQueueRig(t)
	workers := r.freezeWaiters(2)
	time.Sleep(3 * time.Second) // twice the silence that a node allows
	_ = workers[0].Close()
	r.expect(":1", "RPUSH", "q", "a")
	r.expect(":1", "LLEN", "q")
	r.Gateway.Resume()
	workers[1].expect(`"a"`)
}

// A block that publishes stands for all the takes that are final at once.
func TestOpenBugFinalTakeLosesItsJobAfterAHangUp(t *testing.T) {
	r := startQueueRig(t)
	r.expect(":1", "RPUSH", "q", "job")
	var symptom error
	for deadline := time.Now().Add(testcluster.Patience); symptom == nil && time.Now().Before(deadline); {
		primary := r.Primary("q") // it logs the block only until it notices the cut
		r.network.cutOneWay(r.peers(primary), []string{primary.Name})
		w := r.startWorker(primary, "MULTI", "LPOP q", "PUBLISH news taken", "EXEC")
		r.startWorker(primary, "INCR {q}n").reply()
		_ = w.Close()
		r.undoFaults()
		if r.startWorker(r.Gateway, "LLEN q").reply() == ":0" {
			symptom = errors.New("the client had left before the block could be answered, and the job is gone")
		}
	}
	knownbug.Expect(t, "A42", symptom)
}
