// Package workload describes Lanternfall: the data that is loaded and the
// operations that game servers send. Both are pure functions of a few numbers,
// so a checker can rebuild what any machine sent without a log of it.
package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// ID numbers a player, who is also the board's member of that number.
type ID uint32

// BoardKey is the sorted set that holds the season's scores.
const BoardKey = "bench:board"

// Each player has a key of each of these kinds, all in one slot.
const (
	Profile = "profile" // a hash: ProfileFields and ExperienceField
	Wallet  = "wallet"  // a string that counts coins
	Friends = "friends" // a set of names
	History = "history" // a list of matches, newest first
)

// ExperienceField is the one field of a profile that changes.
const ExperienceField = "xp"

// Every profile starts with LoadedExperience and every wallet with LoadedCoins.
const (
	LoadedExperience = 1000
	LoadedCoins      = 100
)

// FriendSet says which of a player's FriendChoices possible friends are
// friends. The bound keeps the busiest players' sets at a believable size.
type FriendSet uint32

// FriendChoices is the number of bits in a FriendSet; LoadedFriends are those
// set at the start.
const (
	FriendChoices           = 32
	LoadedFriends FriendSet = 1<<8 - 1
)

const (
	namePrefix    = "player:"
	nameDigits    = 9
	idLimit       = 1_000_000_000
	tiesPerScore  = 100
	matchTagBytes = 8
	minMatchBytes = 2 * matchTagBytes
	maxMatchBytes = 1 << 20
)

// Dataset gives the size of the loaded data, which fixes all its contents.
type Dataset struct {
	Members    int `json:"members"`
	Players    int `json:"players"`
	Matches    int `json:"matches"`     // in each player's history
	MatchBytes int `json:"match_bytes"` // of each match, incompressible
	// Veterans gives each player statistics and old friends too, and histories of unequal lengths.
	Veterans bool `json:"veterans,omitempty"`
}

// Validate reports the first size that is out of range.
func (d Dataset) Validate() error {
	switch {
	case d.Members < PageSize || d.Members > idLimit:
		return fmt.Errorf("members must be from %d to %d", PageSize, idLimit)
	case d.Players < 0 || d.Players > idLimit-friendReach:
		return fmt.Errorf("players must be from 0 to %d", idLimit-friendReach)
	case d.Matches < 1:
		return fmt.Errorf("matches must be at least 1, not %d", d.Matches)
	case d.MatchBytes < minMatchBytes || d.MatchBytes > maxMatchBytes:
		return fmt.Errorf("match bytes must be from %d to %d", minMatchBytes, maxMatchBytes)
	}
	return nil
}

// ScoreLevels is the number of different scores on the loaded board.
func (d Dataset) ScoreLevels() int { return d.Members/tiesPerScore + 1 }

// LoadedScore is a member's score before any run. About 100 members share each.
func (d Dataset) LoadedScore(member ID) int64 {
	generator := random(member)
	return int64(generator.below(d.ScoreLevels()))
}

// AppendName appends the player's 16-byte name. Names sort as their IDs do.
func AppendName(dst []byte, id ID) []byte {
	var digits [nameDigits]byte
	for i := range digits {
		digits[nameDigits-1-i] = byte('0' + id%10)
		id /= 10
	}
	return append(append(dst, namePrefix...), digits[:]...)
}

// Name returns the player's name.
func Name(id ID) string { return string(AppendName(make([]byte, 0, 16), id)) }

// ParseName is the inverse of Name.
func ParseName(name []byte) (ID, bool) {
	if len(name) != len(namePrefix)+nameDigits || string(name[:len(namePrefix)]) != namePrefix {
		return 0, false
	}
	var id ID
	for _, digit := range name[len(namePrefix):] {
		if digit-'0' > 9 {
			return 0, false
		}
		id = 10*id + ID(digit-'0')
	}
	return id, true
}

// Key returns the player's Profile, Wallet, Friends or History key.
func Key(player ID, part string) string {
	key := append(make([]byte, 0, 40), "bench:{"...)
	key = append(AppendName(key, player), "}:"...)
	return string(append(key, part...))
}

// Field is one field of a hash.
type Field struct{ Name, Value string }

var (
	regions = [...]string{"africa", "americas", "asia", "europe", "oceania"}
	avatars = [...]string{"lamplighter", "moth-keeper", "night-ferryman", "wick-cutter"}
)

// ProfileFields returns the fields of a profile that never change.
func ProfileFields(player ID) [3]Field {
	return [...]Field{
		{"name", Name(player)},
		{"region", regions[int(player)%len(regions)]},
		{"avatar", avatars[int(player)%len(avatars)]},
	}
}

// Friend returns the player's possible friend number choice.
func Friend(player ID, choice int) ID { return player + 1 + ID(choice) }

// FriendChoice is the inverse of Friend.
func FriendChoice(player, friend ID) (choice int, ok bool) {
	offset := friend - player - 1
	return int(offset), offset < FriendChoices
}

// Match returns one entry of a player's history: the tag, then noise that
// follows from the player and the tag, so that every entry proves itself
// intact. The loaded matches have the tags from 0 on, head first.
//
//	| tag: 8 bytes, little-endian | noise: MatchBytes-8 bytes |
func (d Dataset) Match(player ID, tag uint64) []byte {
	return d.appendMatch(make([]byte, 0, d.MatchBytes+matchTagBytes), player, tag)
}

func (d Dataset) appendMatch(empty []byte, player ID, tag uint64) []byte {
	match := binary.LittleEndian.AppendUint64(empty, tag)
	noise := random(Hash(uint64(player), tag))
	for len(match) < d.MatchBytes {
		match = binary.LittleEndian.AppendUint64(match, noise.next())
	}
	return match[:d.MatchBytes]
}

// ParseMatch returns the tag of an intact entry of the player's history.
func (d Dataset) ParseMatch(player ID, match []byte) (tag uint64, ok bool) {
	if len(match) != d.MatchBytes {
		return 0, false
	}
	var scratch [256]byte
	tag = binary.LittleEndian.Uint64(match)
	return tag, bytes.Equal(d.appendMatch(scratch[:0], player, tag), match)
}
