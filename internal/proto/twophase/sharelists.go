package twophase

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file lists the commands that an open share may have (G1). A command that is on no list votes, which is always safe.
// From clustermap.Level7 the lists decide which locks a logged Prepare may join, so a change to them needs a new level.

// A Sharing is the loosest way in which a share can hold its keys, and still be sure to run as its block has been told.
type Sharing uint8

const (
	// Votes binds the share to its replies.
	Votes Sharing = iota
	// Alone lets it be open. Nothing changes its keys between its trial and its Finish, so the trial has shown that it fits the limits.
	Alone
	// Together lets other open shares of its pivot hold the same keys, and calls run ahead of it.
	Together
)

// Writes that may hold a key together. What they add is in their arguments, whatever the earlier shares have left.
const boundedWrites = `
	del unlink expire pexpire expireat pexpireat persist freeze thaw
	set setnx setex psetex mset msetnx msetex append incr decr incrby decrby incrbyfloat
	hset hmset hsetnx hsetex hdel hincrby hincrbyfloat hexpire hpexpire hexpireat hpexpireat hpersist
	lpush rpush lpushx rpushx lset ltrim sadd srem smove zadd zincrby zincrtie zrem geoadd pfadd xadd xtrim xdel xack`

// So may these, but only mostPaddings of them, since a few bytes of arguments may fill a string with zeros up to MaxValueBytes.
const paddingWrites = `setrange setbit bitfield`

// mostPaddings keeps what an open share may pad to 128 MiB.
const mostPaddings = 4

// Reads that may hold a key together. They look at no more than they name or return.
const plainReads = `
	exists touch type object ttl pttl expiretime pexpiretime version writeversion frozen watchtoken watchid oncekey shelved catalog
	get mget strlen getrange substr getbit bitfield_ro
	hget hmget hexists hlen hstrlen hgetall hkeys hvals httl hpttl hexpiretime hpexpiretime
	llen lindex lrange scard sismember smismember smembers geopos geohash geodist xlen xrange xrevrange
	zcard zscore zmscore zrank zrevrank zmrank zmrevrank zcount zlexcount
	zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex zaround zrevaround`

// Commands that may be open only alone, since their work depends on what their keys hold.
const searches = `
	rename renamenx memory lpos hscan sscan zscan bitcount bitpos pfcount pfmerge xpending xinfo xgroup xsetid xload`

// So may these, from clustermap.Level7. Below that no open share is alone, so they must vote.
const searchesOfLevel7 = `
	getex hgetex delex delifeq lrem linsert zremrangebyrank zremrangebyscore zremrangebylex`

type listing struct {
	sharing           Sharing
	pads, needsLevel7 bool
}

var listings = func() (byOpcode [command.OpcodeLimit]listing) {
	for names, listed := range map[string]listing{
		boundedWrites: {sharing: Together}, paddingWrites: {sharing: Together, pads: true}, plainReads: {sharing: Together},
		searches: {sharing: Alone}, searchesOfLevel7: {sharing: Alone, needsLevel7: true},
	} {
		for name := range strings.FieldsSeq(names) {
			byOpcode[command.Lookup([]byte(name)).Opcode] = listed
		}
	}
	return byOpcode
}()

func listingOf(cmd *command.Command) listing {
	isSwap := cmd.Spec.Is(command.OptionReturnsData) && cmd.Takes()
	if !cmd.HasKey || cmd.Strict || cmd.HasVersion || isSwap {
		return listing{}
	}
	return listings[cmd.Spec.Opcode]
}

// MayOpen reports whether a command may be in an open share at any level that has those.
func MayOpen(cmd *command.Command) bool {
	listed := listingOf(cmd)
	return listed.sharing != Votes && !listed.needsLevel7
}

// NeedsLevel7 reports whether a share that can be open must still vote below clustermap.Level7.
func NeedsLevel7(share []command.Command) bool {
	return slices.ContainsFunc(share, func(cmd command.Command) bool { return listingOf(&cmd).needsLevel7 })
}

// SharingOf returns how one share can hold its keys.
func SharingOf(share []command.Command) Sharing {
	return sharingOf(share, func(*command.Command) bool { return false })
}

// SharingBeside returns the tightest Sharing among a block's shares, but for the pivot's.
func SharingBeside(pivotKey []byte, block []command.Command) Sharing {
	return sharingOf(block, func(cmd *command.Command) bool { return !cmd.HasKey || command.SameSlot(cmd.Key, pivotKey) })
}

func sharingOf(commands []command.Command, isLeftOut func(*command.Command) bool) Sharing {
	sharing, paddings := Together, map[clustermap.Slot]int{}
	// An earlier share can make a reply too long to return. A write must not then remove what has not been seen.
	returned := map[string]bool{}
	for i := range commands {
		cmd := &commands[i]
		listed := listingOf(cmd)
		if listed.sharing == Together && !listed.pads && !cmd.ReadsData() && len(returned) == 0 || isLeftOut(cmd) {
			continue
		}
		if sharing = min(sharing, listed.sharing); listed.pads {
			slot := clustermap.SlotOf(cmd.Key)
			if paddings[slot]++; paddings[slot] > mostPaddings {
				sharing = Votes
			}
		}
		for k := 0; sharing == Together && k < cmd.KeyCount(); k++ {
			if key := cmd.KeyAt(k); cmd.ReadsData() {
				returned[string(key)] = true
			} else if cmd.Changes() && returned[string(key)] {
				sharing = Alone
			}
		}
	}
	return sharing
}
