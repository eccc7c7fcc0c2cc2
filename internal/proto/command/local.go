package command

import (
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A session answers these commands, and within a block the engine does.

// CheckDatabase returns the error for an argument of SELECT that does not name database 0, the only one.
func CheckDatabase(database []byte) error {
	switch number, err := strconv.Atoi(string(database)); {
	case err != nil:
		return ErrNotInteger
	case number != 0:
		return Error("ERR DB index is out of range")
	}
	return nil
}

// AppendSelectReply answers SELECT.
func AppendSelectReply(dst, database []byte) []byte {
	if err := CheckDatabase(database); err != nil {
		return resp.AppendError(dst, err.Error())
	}
	return resp.AppendOK(dst)
}

// AppendTimeReply answers TIME.
func AppendTimeReply(dst []byte, now time.Time) []byte {
	return resp.AppendBulks(resp.AppendArray(dst, 2), strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000))
}
