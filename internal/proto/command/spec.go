package command

import "lanternfall.example/tallow/internal/proto/clustermap"

// Opcode names a command in payloads. Logs outlive binaries, so a number is
// never changed or reused. Commands that never reach the engine have opcode 0.
type Opcode uint16

// Flags say how a command is routed and admitted. Other code asks these, never a command's name or group.
// A test of package engine watches each command run, and fails if its row lacks a flag for what it does.
type Flags uint64

const (
	// Read marks a command that looks at data and changes none.
	Read Flags = 1 << iota
	// Write marks a command that may change data, and so goes through the log.
	Write
	// MayGrow marks a write that is refused when memory or disk is short.
	MayGrow
	// PerPartition marks a keyless command that the engine answers for one
	// partition. The server sends it to each partition and merges the replies.
	PerPartition
	// Local marks a command that the connection's server answers by itself.
	// One that also has an opcode may be queued in a MULTI block.
	Local
	// Wrapper marks ONCE, IFVERSION and STRICT, which Parse strips from what they wrap.
	Wrapper
	// Extension marks a command that Valkey lacks.
	Extension
	// IgnoresFreeze marks a write that a frozen key accepts.
	IgnoresFreeze
	// FollowsPatterns marks a command that may read keys which it does not name.
	FollowsPatterns
	// Brief marks a read whose reply is a few bytes, whatever the data.
	Brief
	// CarriesID marks the wrapper whose argument is a request ID, and FailsBlock the one without an argument. The third's is a version.
	CarriesID
	FailsBlock
	// CarriesStep marks the command whose last argument is itself a payload: a step of a block across slots.
	CarriesStep
	// CarriesWatch marks a command that adds a watch to a MULTI block, and no reply to EXEC.
	CarriesWatch
	// BeforeAuth marks a command that a connection may send before it has authenticated.
	BeforeAuth
	// TendsConnection marks a command that neither reveals nor changes anything beyond its own connection.
	TendsConnection
	// AddsScores marks a write that may add the members that it names to a sorted set.
	AddsScores
	// IncrementsScore marks one of those that adds an amount to one score, and removes nothing.
	IncrementsScore
	// Trims marks a write that only shortens its one key, or sets when that expires.
	Trims
	// ReadsScores marks a read of some members' scores or ranks, or of how many a sorted set has.
	ReadsScores
	// StreamsResult marks a write whose keys' sizes tell how large a result it will store, and whether it will stream that and load nothing.
	StreamsResult
	// ReplacesFirstKey marks a write that stores its result there, and never looks at the elements that were.
	ReplacesFirstKey
	// SetsExpiry marks a write that gives a key an expiry, and OptionsSetExpiry one that may if it has options.
	SetsExpiry
	OptionsSetExpiry
	// ReadsClock marks a command whose reply may be the time.
	ReadsClock
	// ReadsVersion marks a command whose reply comes from its keys' versions.
	ReadsVersion
	// ReturnsData marks a write whose reply may hold values or elements, and OptionReturnsData one whose reply may with the option GET.
	ReturnsData
	OptionReturnsData
	// KeepsReturned marks a write that adds no data, but may return some that stays in its key.
	KeepsReturned
	// WritesIfStoring marks a write that only reads, unless an option names a second key.
	WritesIfStoring
	// OnlyDeletes marks a write that removes whole keys or replies, and rewrites nothing.
	OnlyDeletes
	// DeletesKeys marks one of those that deletes each key that it names, whatever that holds.
	DeletesKeys
	// Renames marks a write that gives its first key's value the name of its second.
	Renames
	// MovesElement marks a write that moves one from its first key to its second.
	MovesElement
	// Blocks marks a pop that waits for one of its keys to be filled, unless it is in a block or a script.
	Blocks
	// ReadsStreams marks one of those that has the options of a [StreamRead], and waits only if they say so.
	ReadsStreams
	// AddsEntry marks a write that appends one entry to a stream.
	AddsEntry
	// PubSub marks a Local command about channels, and Publishes one of those that sends a message.
	PubSub
	Publishes
	// AddsMembers marks a write that may store any argument after its key as a member,
	// and AddsFields one that may store every other one as a field. MaxMemberBytes bounds those.
	AddsMembers
	AddsFields
	// NamesFields commands depend on no fields of a hash but those among their arguments.
	NamesFields
	// Stateless marks a Local command that leaves its connection as it was, so that callers can share one.
	Stateless
	// NeverQueued marks a Local command that runs at once, even after MULTI.
	NeverQueued
	// RunsBlock marks one of those that ends the block even if it is refused.
	RunsBlock
	// ReturnsRange marks a read whose reply is streamed if it is long.
	ReturnsRange
	// ReturnsPage marks one of those that returns members of a sorted set: a RankRange, or FoundElements within a radius.
	ReturnsPage
	// Enqueues marks a write that hands work to other clients, such as a push. MayEnqueue marks one that job queues
	// use for that, and other programs for plain data. A gateway keeps both behind the writes sent ahead of them.
	Enqueues
	MayEnqueue
	// RunsScript marks a command whose first argument is a script, and NamesScript one of those that takes its digest.
	RunsScript
	NamesScript
	// ChangesShelf marks a write to a shelf of scripts. Its second argument says how.
	ChangesShelf
	// NotInScripts marks a command that a block may hold, and a script may not call.
	NotInScripts
	// Seeks marks a command that must find a place among a collection's records, however few it then looks at. It costs a script more.
	Seeks
	// TellsSlots marks a command with the subcommand KEYSLOT, which a script may call.
	TellsSlots
	// FeedsCopies marks a read whose reply is for a copy of its sorted set, and may differ among replicas. So it only runs by itself.
	FeedsCopies

	grow  = Write | MayGrow
	store = grow | StreamsResult | ReplacesFirstKey
)

// Selection says which of a value's elements a command returns or removes. The room for its reply, and for what it rewrites, is reckoned from that.
type Selection uint8

const (
	// NoElements is for a command that does neither, though it may add or count some.
	NoElements Selection = iota
	// AllElements is the whole value.
	AllElements
	// NamedElements are one for each argument after the key, at most.
	NamedElements
	// CountedElements are popped: as many as the last argument says, or else one.
	CountedElements
	// RandomElements are as many as the argument after the key says, with repeats if that is negative.
	RandomElements
	// RankRange lies between the two positions after the key, unless an option says otherwise.
	RankRange
	// OutsideRanks are all but those.
	OutsideRanks
	// ScoreRange lies between the two scores after the key.
	ScoreRange
	// NameRange lies between the two names after the key.
	NameRange
	// FoundElements can be told only by running the command.
	FoundElements
)

// Load says which part of a cold value to read from disk before a command
// runs. It is a hint: a wrong one costs time, never a right answer.
type Load uint8

const (
	// LoadHeader needs only the key's type, length, expiry and version.
	LoadHeader Load = iota
	// LoadValue needs the whole value.
	LoadValue
	// LoadMember needs the field or member named right after the keys.
	LoadMember
	// LoadMembers needs the fields or members named by all arguments after the key.
	LoadMembers
	// LoadPairs needs the fields named by every other argument after the key.
	LoadPairs
	// LoadEnds needs the two ends of a list.
	LoadEnds
	// LoadHead needs what a push to the head of a list rewrites.
	LoadHead
	// LoadTail needs what a push to its tail rewrites.
	LoadTail
	// LoadIndex needs the list element at the position after the key.
	LoadIndex
	// LoadRange needs the list elements between the two positions after the key.
	LoadRange
	// LoadTrimmed needs what a trim to the two positions after the key measures.
	LoadTrimmed
	// LoadBytes needs the part of a string between the two offsets after the key.
	LoadBytes
	// LoadPatch needs the end of a string, and what an offset and a value after the key cover.
	LoadPatch
	// LoadScore needs a sorted set, in which it looks up the member after the key.
	LoadScore
	// LoadIncrement needs a sorted set, in which the amount after the key moves the member after that.
	LoadIncrement
	// LoadTopRanks needs a sorted set, which it walks down from the rank after the key.
	LoadTopRanks
	// LoadRanks needs to find elements by rank, as every command that picks at random does.
	// Without a key, it needs that of the partition's keys.
	LoadRanks
	// LoadStream needs the pages at which every command on a stream starts.
	LoadStream
	// LoadBit needs the part of a string that has the bit at the offset after the key.
	LoadBit
)

// Merge says how several replies become one. A PerPartition command has a reply from each
// partition. A command with keys has one from each slot, if a gateway splits it.
type Merge uint8

const (
	// NoMerge marks a command that runs in one place.
	NoMerge Merge = iota
	// MergeOK replies OK if every part did.
	MergeOK
	// MergeSum adds the parts' numbers.
	MergeSum
	// MergeValues lists the parts' values in the order of the command's keys.
	MergeValues
	// MergeKeys joins the parts' lists.
	MergeKeys
	// MergePages joins the pages of a scan, under a cursor that names a partition.
	MergePages
	// MergeRandom takes one partition's reply, with a chance in proportion to its keys.
	MergeRandom
)

// Spec describes one command.
type Spec struct {
	row
	// Group is Valkey's name for the command's family, such as "sorted-set".
	Group string
	// Index is its place in All.
	Index     int
	nameBytes []byte
	access    keyAccess
}

// A row is written without field names, so one that lacks a column does not compile.
type row struct {
	Opcode Opcode
	// Name is in lower case.
	Name string
	// Level introduces the command. A primary refuses it below that, since a replica on an older release could not apply it.
	Level clustermap.Level
	// Arity counts the name too; -n means n arguments or more.
	Arity   int
	Flags   Flags
	Keys    KeyPositions
	Selects Selection
	Load    Load
	Merge   Merge
	// These are for the reference, and tests make random commands from the syntax.
	Syntax, Complexity, Summary string
}

// Is reports whether the command has any of flags.
func (s *Spec) Is(flags Flags) bool { return s.Flags&flags != 0 }

// AcceptsCount reports whether count arguments, the name included, fit the arity.
func (s *Spec) AcceptsCount(count int) bool { return fitsArity(count, s.Arity) }

func fitsArity(count, arity int) bool { return count == arity || (arity < 0 && count >= -arity) }

// IsWord reports whether arg spells word in any ASCII case. word is in lower case.
func IsWord(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, letter := range arg {
		if lower(letter) != word[i] {
			return false
		}
	}
	return true
}

func lower(letter byte) byte {
	if 'A' <= letter && letter <= 'Z' {
		return letter + 'a' - 'A'
	}
	return letter
}
