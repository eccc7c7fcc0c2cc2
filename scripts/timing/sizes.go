package main

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"
)

type sizesCommand struct {
	Only     *regexp.Regexp `default:"." help:"Time only the rows that match."`
	Elements []int          `default:"20000,200000" help:"Sizes of the collection."`
	Rounds   int            `default:"3" help:"How often to run each command, the systems taking turns. Each figure is the best of them."`
}

// A bulkCase is one command whose work grows with a collection. It finds that freshly loaded.
type bulkCase struct {
	data    dataset
	command string
	// each, if set, is added to the command for every element.
	each string
}

var bulkCases = []bulkCase{
	{largeHashes, "HSET $key:new", "$member $n"},
	{largeHashes, "HSET $key", "new$n $n"},
	{largeHashes, "HMGET $key", "$any"},
	{largeHashes, "HDEL $key", "$member"},
	{largeHashes, "HGETALL $key", ""},
	{largeHashes, "HRANDFIELD $key $tenth", ""},
	{largeHashes, "COPY $key $key:new", ""},
	{largeSets, "SADD $key:new", "$member"},
	{largeSets, "SADD $key", "new$n"},
	{largeSets, "SMISMEMBER $key", "new$n"},
	{largeSets, "SREM $key", "$member"},
	{largeSets, "SPOP $key $tenth", ""},
	{largeSets, "SRANDMEMBER $key -$tenth", ""},
	{largeSets, "SSCAN $key 0 COUNT $tenth", ""},
	{largeSets, "SINTERCARD 2 $key $key:twin", ""},
	{largeSets, "SDIFF $key $key:twin", ""},
	{largeSets, "SINTERSTORE $key:new $key $key:twin", ""},
	{largeSets, "SUNIONSTORE $key:new $key $key:twin", ""},
	{largeSets, "ZINTERSTORE $key:new 2 $key $key:twin", ""},
	{largeLists, "RPUSH $key", "$member"},
	{largeLists, "LPOP $key $half", ""},
	{largeLists, "LRANGE $key 0 -1", ""},
	{largeLists, "LPOS $key absent RANK -1", ""},
	{largeLists, "LINSERT $key BEFORE player:$half new", ""},
	{largeLists, "LREM $key 1 player:$half", ""},
	{largeLists, "LTRIM $key $half -1", ""},
	{largeLists, "SORT $key ALPHA LIMIT 0 10", ""},
	{largeLists, "SORT $key ALPHA STORE $key:new", ""},
	{largeBoards, "ZADD $key:new", "$n $any"},
	{largeBoards, "ZMSCORE $key", "$any"},
	{largeBoards, "ZREM $key", "$member"},
	{largeBoards, "ZPOPMIN $key $tenth", ""},
	{largeBoards, "ZREMRANGEBYRANK $key 0 $half", ""},
	{largeBoards, "ZRANDMEMBER $key $tenth", ""},
	{largeBoards, "ZRANGESTORE $key:new $key 0 -1", ""},
	{largeBoards, "ZINTERSTORE $key:new 2 $key $key:twin", ""},
	{largeBoards, "ZUNIONSTORE $key:new 2 $key $key:twin", ""},
	{largeBoards, "COPY $key $key:new", ""},
	{largeHashes, "HEXPIRE $key 9999 FIELDS $all", "$member"},
	{largeStreams, "XRANGE $key - +", ""},
	{largeStreams, "XDEL $key", "1-$n"},
	{largeStreams, "XTRIM $key MAXLEN $tenth", ""},
	{largeSketches, "PFADD $key", "$member"},
	{largeMaps, "GEOSEARCH $key FROMLONLAT 0.5 0.5 BYRADIUS 40 km ASC WITHDIST", ""},
}

func (c bulkCase) String() string {
	return "`" + strings.NewReplacer("$key:", "", "$", "", "player:", "").Replace(strings.TrimSpace(c.command+" "+c.each)) +
		strings.Repeat(" ...", min(len(c.each), 1)) + "` | " + c.data.name[strings.Index(c.data.name, " ")+1:]
}

func (c bulkCase) words() []any {
	words := c.data.expand(strings.Fields(c.command), 0, 0)
	for n := range c.data.elements {
		words = append(words, c.data.expand(strings.Fields(c.each), 0, n)...)
	}
	return words
}

func (c sizesCommand) Run(ctx context.Context, s setting) error {
	return withBothSystems(ctx, s, func(tallow, valkey *system) error {
		routes := []route{viaCluster(valkey), viaCluster(tallow)}
		fmt.Print("| command | of |")
		for _, elements := range c.Elements {
			fmt.Printf(" %d: Valkey ms | Tallow ms | ratio |", elements)
		}
		fmt.Println("\n| --- | --- |" + strings.Repeat(" ---: |", 3*len(c.Elements)))
		for _, timed := range bulkCases {
			if !c.Only.MatchString(timed.String()) {
				continue
			}
			row := fmt.Sprintf("| %v |", timed)
			for _, timed.data.elements = range c.Elements {
				best, err := c.bestTimes(ctx, routes, timed)
				if err != nil {
					return fmt.Errorf("%v: %w", timed, err)
				}
				row += fmt.Sprintf(" %.1f | %.1f | %.1f |", best[0].Seconds()*1e3, best[1].Seconds()*1e3, float64(best[1])/float64(best[0]))
			}
			fmt.Println(row)
		}
		return nil
	})
}

func (c sizesCommand) bestTimes(ctx context.Context, routes []route, timed bulkCase) ([]time.Duration, error) {
	best, words := make([]time.Duration, len(routes)), timed.words()
	for round := range max(c.Rounds, 1) {
		for i, r := range routes {
			setUp := append(timed.data.loadCommands(0), timed.data.expand([]string{"DEL", "$key:new"}, 0, 0))
			if err := r.sendInParts(ctx, setUp); err != nil {
				return nil, err
			}
			settledCPU(r.system)
			started := time.Now()
			if err := r.send(ctx, [][]any{words}); err != nil {
				return nil, err
			}
			if took := time.Since(started); round == 0 || took < best[i] {
				best[i] = took
			}
			settledCPU(r.system)
		}
	}
	return best, nil
}
