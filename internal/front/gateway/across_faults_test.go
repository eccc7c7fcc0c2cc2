package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A roamer sends each request to any of some gateways, until it has a final reply.
type roamer struct {
	gateways []string
	socket   net.Conn
}

func (r *roamer) insist(ctx context.Context, commands ...string) (resp.Value, error) {
	for ctx.Err() == nil {
		reply, err := r.try(commands)
		code, _, _ := strings.Cut(reply.String(), " ")
		if err == nil && code != "-UNKNOWN" && code != "-CLUSTERDOWN" && code != "-TRYAGAIN" {
			return reply, nil
		}
		r.hangUp()
		time.Sleep(10 * time.Millisecond)
	}
	return resp.Value{}, ctx.Err()
}

func (r *roamer) try(commands []string) (last resp.Value, err error) {
	if r.socket == nil {
		if r.socket, err = net.Dial("tcp", r.gateways[rand.N(len(r.gateways))]); err != nil {
			return last, err
		}
	}
	_ = r.socket.SetDeadline(time.Now().Add(testcluster.Patience))
	_, err = r.socket.Write([]byte(strings.Join(commands, "\r\n") + "\r\n"))
	replies := resp.NewReader(r.socket)
	for i := 0; i < len(commands) && err == nil; i++ {
		last, err = replies.ReadValue()
	}
	return last, err
}

func (r *roamer) hangUp() {
	if r.socket != nil {
		_ = r.socket.Close()
		r.socket = nil
	}
}

// Each match adds one to a player's score, wallet and history, so every reply must have three equal numbers.
func TestBlocksStayWholeWhileGatewaysAndPrimariesDie(t *testing.T) {
	t.Parallel()
	const workers, players = 12, 8
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateways := []*testcluster.Process{cluster.Gateway, cluster.AddGateway()}
	addresses, ids := []string{gateways[0].Addr, gateways[1].Addr}, requestid.NewGenerator()
	ask := func(r *roamer, player int, commands ...string) string {
		reply, err := r.insist(t.Context(), strings.Split(strings.ReplaceAll(strings.Join(inBlock(commands...), ";"), "@", fmt.Sprint(player)), ";")...)
		numbers := strings.FieldsFunc(reply.String(), func(c rune) bool { return c < '0' || c > '9' })
		if len(reply.Elements) != 3 || len(numbers) != 3 || numbers[0] != numbers[1] || numbers[0] != numbers[2] {
			t.Errorf("%q for player %d got %v, %v", commands, player, reply, err)
			return ""
		}
		return numbers[0]
	}
	var matches [players]atomic.Int64
	play := func(r *roamer, player int) {
		ask(r, player, "ONCE "+ids.Next()+" ZINCRBY board 1 @", "INCR wallet@", "RPUSH history@ x")
		matches[player].Add(1)
	}
	read := func(r *roamer, player int) string {
		return ask(r, player, "GET wallet@", "LLEN history@", "ZSCORE board @")
	}
	auditor := &roamer{gateways: addresses}
	defer auditor.hangUp()
	for player := range players {
		play(auditor, player)
	}
	_, _ = auditor.insist(t.Context(), "ONCE "+ids.Next()+" SADD bag0 a b c d")

	var rounds atomic.Int64
	var running sync.WaitGroup
	playing, stop := context.WithCancel(t.Context())
	t.Cleanup(running.Wait)
	for range workers {
		running.Go(func() {
			r := &roamer{gateways: addresses}
			defer r.hangUp()
			for ; playing.Err() == nil && !t.Failed(); rounds.Add(1) {
				play(r, rand.N(players))
				read(r, rand.N(players))
				from := rand.N(2)
				_, _ = r.insist(t.Context(), fmt.Sprintf("SMOVE bag%d bag%d %c", from, 1-from, 'a'+rand.N(4)))
			}
		})
	}
	awaitRounds := func() {
		wanted := rounds.Load() + 3*workers
		testcluster.Eventually(t, func() error {
			if rounds.Load() < wanted && !t.Failed() {
				return errors.New("the blocks make no progress")
			}
			return nil
		})
	}
	for _, key := range []string{"board", "wallet0"} {
		for _, gateway := range gateways {
			awaitRounds()
			gateway.Restart()
		}
		awaitRounds()
		primary := cluster.Primary(key)
		gateways[0].Pause()
		primary.Kill()
		cluster.Primary(key, primary)
		gateways[0].Resume()
		awaitRounds()
		primary.Start()
		cluster.WaitHealthy()
		cluster.MustRun("move", "--key", key, "--to", primary.Name)
	}
	awaitRounds()
	stop()
	running.Wait()

	for player := range players {
		if got := read(auditor, player); got != fmt.Sprint(matches[player].Load()) {
			t.Errorf("player %d has had %d matches, and the store says %s", player, matches[player].Load(), got)
		}
	}
	bags, _ := auditor.insist(t.Context(), inBlock("SINTERCARD 2 bag0 bag1", "SUNIONSTORE both bag0 bag1")...)
	if bags.String() != "*[:0 :4]" {
		t.Errorf("of four items, the bags have in common and together: %v", bags)
	}
}

// A client without request IDs is answered in time, and is told that nothing has changed only if that stays true.
func TestBlocksAcrossSlotsInAnOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	config := Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}
	auditor := connect(t, start(t, config))
	config.Clients.PlainWriteTimeout = time.Second
	address := start(t, config)
	writer, mover := connect(t, address), connect(t, address)
	auditor.script("RPUSH jobs a b c => :3")
	for _, u := range []*user{writer, mover} {
		u.awaitValue("n", "_")
	}
	_, backups := pauseControllers(t, cluster, "n")
	for _, node := range backups {
		node.Pause()
	}
	time.Sleep(20 * time.Millisecond) // a signal takes a moment
	mover.send("RPOPLPUSH jobs taken")
	writer.script("MULTI => +OK", "INCR a => +QUEUED", "INCR n => +QUEUED", "EXEC => -CLUSTERDOWN...", "INCR behind => -TRYAGAIN...")
	if got := mover.read().String(); !strings.HasPrefix(got, "-CLUSTERDOWN") {
		t.Errorf("the move got %s", got)
	}

	for _, node := range backups {
		node.Resume()
	}
	resumeControllers(cluster)
	cluster.WaitHealthy()
	auditor.script("LLEN jobs => :3", "EXISTS a behind taken => :0", "INCR n => :1")
}
