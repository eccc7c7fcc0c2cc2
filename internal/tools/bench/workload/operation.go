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
func (d Dataset) Command(op Operation) []any {
	switch op.Kind {
	case ScoreUpdate:
		return []any{"ZINCRBY", BoardKey, int64(op.Value), Name(op.Subject)}
	case ProfileUpdate:
		return []any{"HINCRBY", Key(op.Subject, Profile), ExperienceField, int64(op.Value)}
	case WalletUpdate:
		return []any{"INCRBY", Key(op.Subject, Wallet), int64(op.Value)}
	case FriendAdd:
		return []any{"SADD", Key(op.Subject, Friends), Name(Friend(op.Subject, int(op.Value)))}
	case HistoryPush:
		return []any{"LPUSH", Key(op.Subject, History), d.Match(op.Subject, op.Value)}
	case RankRead:
		return []any{"ZREVRANK", BoardKey, Name(op.Subject), "WITHSCORE"}
	case PageRead:
		return []any{"ZREVRANGE", BoardKey, int(op.Subject), int(op.Subject) + PageSize - 1, "WITHSCORES"}
	case AroundRead:
		return []any{"ZREVAROUND", BoardKey, Name(op.Subject), Radius}
	case ProfileRead, ColdProfileRead:
		return []any{"HGETALL", Key(op.Subject, Profile)}
	case WalletRead:
		return []any{"GET", Key(op.Subject, Wallet)}
	case FriendsRead, ColdFriendsRead:
		return []any{"SMEMBERS", Key(op.Subject, Friends)}
	default:
		return []any{"LRANGE", Key(op.Subject, History), 0, PageSize - 1}
	}
}
