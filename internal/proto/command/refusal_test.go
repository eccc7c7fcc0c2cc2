package command

import "testing"

func TestErrorsAreClassifiedByWhatTheyMeanForLaterCommands(t *testing.T) {
	for err, want := range map[Error]Refusal{
		ErrNotInteger:                    NotRefused,
		"WRONGTYPE not a list":           NotRefused,
		"ERR unknown command 'TRYAGAIN'": NotRefused,
		"MOVED 1 host:2":                 Redirected,
		ErrOutOfTurn:                     OutOfTurn,
		ErrOverloaded:                    Overloaded,
		"TRYAGAIN the partition is busy": Unavailable,
		"CLUSTERDOWN no primary":         Unavailable,
		"LOADING a restore":              Restoring,
		"UNKNOWN: no code of ours":       NotRefused,
		"UNKNOWN it may commit":          InDoubt,
		ErrUnreadReplies:                 Withheld,
		ErrReplyTooLarge + " 5 bytes":    Withheld,
		errCallTooLarge:                  Withheld,
	} {
		if got := err.Refusal(); got != want {
			t.Errorf("%q is of kind %d, want %d", err, got, want)
		}
	}
}
