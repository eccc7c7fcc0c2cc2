package workload

// Kind is a kind of operation. Each has its own row in the latency table.
type Kind uint8

// The writes come first, one for each data type. All of them commute, so the
// final state follows from which were acknowledged, in whatever order they ran.
const (
	ScoreUpdate Kind = iota
	ProfileUpdate
	WalletUpdate
	FriendAdd
	HistoryPush
	RankRead
	PageRead
	ProfileRead
	WalletRead
	FriendsRead
	HistoryRead
	ColdProfileRead
	ColdFriendsRead
	ColdHistoryRead
	AroundRead

	Kinds      = int(iota)
	WriteKinds = int(RankRead)
)

var kindNames = [Kinds]string{
	"score update", "profile update", "wallet update", "friend add", "history push",
	"rank read", "page read", "profile read", "wallet read", "friends read", "history read",
	"cold profile read", "cold friends read", "cold history read", "around read",
}

func (k Kind) String() string { return kindNames[k] }

// IsWrite reports whether operations of this kind change data.
func (k Kind) IsWrite() bool { return int(k) < WriteKinds }

// PageSize is the length of a page of the board or of a history.
const PageSize = 10

// Radius is how many neighbours on each side the page around a member has.
const Radius = PageSize / 2

// Operation is one command of a game server.
type Operation struct {
	Kind Kind
	// Subject is the member or player, or the first rank of a page.
	Subject ID
	// Value is the amount to add, the choice of friend or the tag of a match.
	Value uint64
}

// Command returns the Redis command that performs the operation.
func (d Dataset) Command(op Operation) []any { return d.CommandIn(new(Room), op) }

// A Room is the memory for one command at a time. It must not be copied.
type Room struct {
	words [5]any
	name  [len(namePrefix) + nameDigits]byte
	// nameWord is name, converted once, since each conversion allocates.
	nameWord any
}

func (r *Room) hold(words ...any) []any { return append(r.words[:0], words...) }

func (r *Room) nameOf(id ID) any {
	if name := AppendName(r.name[:0], id); r.nameWord == nil {
		r.nameWord = name
	}
	return r.nameWord
}

// CommandIn is Command, in memory that the caller reuses.
func (d Dataset) CommandIn(room *Room, op Operation) []any {
	switch op.Kind {
	case ScoreUpdate:
		return room.hold("ZINCRBY", BoardKey, int64(op.Value), room.nameOf(op.Subject))
	case ProfileUpdate:
		return room.hold("HINCRBY", Key(op.Subject, Profile), ExperienceField, int64(op.Value))
	case WalletUpdate:
		return room.hold("INCRBY", Key(op.Subject, Wallet), int64(op.Value))
	case FriendAdd:
		return room.hold("SADD", Key(op.Subject, Friends), room.nameOf(Friend(op.Subject, int(op.Value))))
	case HistoryPush:
		return room.hold("LPUSH", Key(op.Subject, History), d.Match(op.Subject, op.Value))
	case RankRead:
		return room.hold("ZREVRANK", BoardKey, room.nameOf(op.Subject), "WITHSCORE")
	case PageRead:
		return room.hold("ZREVRANGE", BoardKey, int(op.Subject), int(op.Subject)+PageSize-1, "WITHSCORES")
	case AroundRead:
		return room.hold("ZREVAROUND", BoardKey, room.nameOf(op.Subject), Radius)
	case ProfileRead, ColdProfileRead:
		return room.hold("HGETALL", Key(op.Subject, Profile))
	case WalletRead:
		return room.hold("GET", Key(op.Subject, Wallet))
	case FriendsRead, ColdFriendsRead:
		return room.hold("SMEMBERS", Key(op.Subject, Friends))
	default:
		return room.hold("LRANGE", Key(op.Subject, History), 0, PageSize-1)
	}
}
