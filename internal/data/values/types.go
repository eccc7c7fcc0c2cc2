package values

import (
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Type is the kind of value that a key holds. The numbers are stored, in three bits.
type Type uint8

// The types.
const (
	TypeNone Type = iota
	TypeString
	TypeHash
	TypeSet
	TypeList
	TypeSortedSet
	TypeStream
	typeCount
)

// Traits are what code that serves every type needs to know of one.
type Traits struct {
	// Name is what TYPE replies. Encodings are Valkey's names for a short value and for a long one.
	Name      string
	Encodings [2]string
	// Level introduces the type.
	Level clustermap.Level
	Shape Shape
	// KeepsOrder says that a small value has its elements in the order of insertion. See KeyInfo.Ordered.
	KeepsOrder bool
	// ElementMemory is what each element takes beside its member, for a type that is held whole in memory while in use.
	ElementMemory int64
}

// Shape says what a value's elements are.
type Shape uint8

const (
	// Text is one element, which may be long, and whose length is in bytes.
	Text Shape = iota + 1
	// Sequence has members in an order of their own. They may repeat.
	Sequence
	// Members are distinct, and in canonical order.
	Members
	// Fields are Members that each have a Value.
	Fields
	// Scores are Members that each have a Score.
	Scores
)

// Paired reports whether an element has a second string.
func (s Shape) Paired() bool { return s == Fields || s == Scores }

// Positional reports whether elements are found by position, and not by name.
func (s Shape) Positional() bool { return s == Text || s == Sequence }

// A valueType is all that this package does differently by type, outside the type's own operations. Entries have no field names, so one that lacks a part does not compile.
type valueType struct {
	Traits
	*layout
	// all walks an open key, and add puts an element of a snapshot into one.
	all func(k *Key, yield func(Element) bool)
	add func(k *Key, element Element)
}

// A layout is how values lie in records. Types may share one.
type layout struct {
	// findNeeds adds what a hint calls for of a spread value.
	findNeeds func(*Partition, *records.Needs, *header, *Hint)
	// span covers the records of a spread value's generation.
	span func(records.Area, records.Generation) records.Span
	// fits reports whether a value is small enough for one record.
	fits func(*Packing, *header) bool
	// These pass a value's elements to a snapshot.
	exportPacked func(s *Store, kind Type, packed []byte, visitor Visitor) error
	exportSpread func(*Snapshot, records.ScanFunc, []byte, header, Visitor) error
	// stagePacked encodes the elements that a stager holds, and stageSpread writes the next one of a spread value.
	stagePacked func(*stager) error
	stageSpread func(s *stager, member, value []byte) error
	// recordCost is the size of the key's own record on the replica where that is largest.
	recordCost func(*Key) int64
	// chargeCopy precedes a copy. One that a job makes takes no memory.
	chargeCopy func(*Key)
}

var types [typeCount]valueType

func init() { // as a variable's value, the table would depend on itself
	chunks := &layout{
		(*Partition).findChunks, records.Area.Members, (*Packing).fitsText, exportText, (*Snapshot).walkChunks,
		(*stager).packText, (*stager).putChunks, (*Key).textRecordCost, (*Key).chargeTextCopy,
	}
	slots := &layout{
		(*Partition).findSlots, records.Area.Members, (*Packing).fitsList, exportStrings, (*Snapshot).walkList,
		(*stager).packStrings, (*stager).putSlot, func(*Key) int64 { return listCost }, (*Key).chargeListCopy,
	}
	members := &layout{
		(*Partition).findMembers, records.Area.Members, (*Packing).fitsMembers, exportStrings, (*Snapshot).walkMembers,
		(*stager).packStrings, (*stager).putMember, (*Key).membersRecordCost, (*Key).chargeMembersCopy,
	}
	buckets := &layout{
		(*Partition).findSortedSet, records.Area.Scores, (*Packing).fitsMembers, exportScores, (*Snapshot).walkMembers,
		(*stager).packScores, (*stager).putMember, (*Key).membersRecordCost, (*Key).chargeMembersCopy,
	}
	types = [typeCount]valueType{
		TypeNone: {Traits: Traits{Name: "none"}, layout: members, all: func(*Key, func(Element) bool) {}},
		TypeString: {
			Traits{Name: "string", Encodings: [2]string{"raw", "raw"}, Shape: Text}, chunks,
			func(k *Key, yield func(Element) bool) { yield(Element{Member: k.Value()}) },
			func(k *Key, e Element) { k.SetValue(e.Member) },
		},
		TypeHash: {
			Traits{Name: "hash", Encodings: [2]string{"listpack", "hashtable"}, Shape: Fields, KeepsOrder: true}, members,
			(*Key).allMembers,
			func(k *Key, e Element) { k.Hash().PutUntil(e.Member, e.Value, e.ExpiresAt) },
		},
		TypeSet: {
			Traits{Name: "set", Encodings: [2]string{"listpack", "hashtable"}, Shape: Members}, members,
			(*Key).allMembers,
			func(k *Key, e Element) { k.Set().Add(e.Member) },
		},
		TypeList: {
			Traits{Name: "list", Encodings: [2]string{"listpack", "quicklist"}, Shape: Sequence}, slots,
			func(k *Key, yield func(Element) bool) {
				k.List().Range(0, k.count)(func(member []byte) bool { return yield(Element{Member: member}) })
			},
			func(k *Key, e Element) { k.List().Push(Tail, e.Member) },
		},
		TypeSortedSet: {
			Traits{Name: "zset", Encodings: [2]string{"listpack", "skiplist"}, Shape: Scores, ElementMemory: records.ScoreBytes + sortedMemberOverhead}, buckets,
			func(k *Key, yield func(Element) bool) {
				k.SortedSet().Range(0, k.count, false)(func(member []byte, score float64) bool { return yield(Element{Member: member, Score: score}) })
			},
			func(k *Key, e Element) { k.SortedSet().Put(e.Member, e.Score) },
		},
		TypeStream: {
			Traits{Name: "stream", Encodings: [2]string{"stream", "stream"}, Level: clustermap.Level4, Shape: Fields}, members,
			(*Key).allMembers,
			(*Key).addPage,
		},
	}
}

// ParseType returns the type with a stored number.
func ParseType(number uint64) (_ Type, valid bool) {
	if number >= uint64(typeCount) {
		return TypeNone, false
	}
	return Type(number), Type(number) != TypeNone
}

// Traits describes the type. The caller must not change them.
func (t Type) Traits() *Traits { return &types[t].Traits }

func (t Type) String() string { return types[t].Name }

// All visits the elements of a value of any type, until yield returns false. Each is valid until the next.
func (k *Key) All(yield func(Element) bool) { types[k.kind].all(k, yield) }

func (k *Key) allMembers(yield func(Element) bool) {
	k.walkMembers(0, func(member, value []byte) bool { return yield(Element{Member: member, Value: value}) })
}

// Add puts an element of a snapshot into a key that is absent or of its type.
func (k *Key) Add(kind Type, element Element) { types[kind].add(k, element) }
