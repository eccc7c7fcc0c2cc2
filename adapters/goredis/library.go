package goredis

import (
	"context"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

// This file finds out what go-redis does not tell a hook.

// contextFields has, for each type of command, the path to its context, or nil.
var contextFields sync.Map

// queuedID returns the ID in the context that a command was made with. A pipeline's hook gets only the context of Exec.
func queuedID(cmd redis.Cmder) (id string, found bool) {
	value := reflect.Indirect(reflect.ValueOf(cmd))
	path, known := contextFields.Load(value.Type())
	if !known {
		field, _ := value.Type().FieldByName("ctx")
		if field.Type != reflect.TypeFor[context.Context]() {
			field.Index = nil
		}
		path, _ = contextFields.LoadOrStore(value.Type(), field.Index)
	}
	if path.([]int) == nil {
		return "", false
	}
	field := value.FieldByIndex(path.([]int))
	if field.IsNil() || !field.CanAddr() {
		return "", false
	}
	id, found = (*(*context.Context)(field.Addr().UnsafePointer())).Value(requestIDKey{}).(string)
	return id, found
}

// isFullDuplex reports whether a full-duplex AutoPipeliner is building the chain of hooks. It has sent its command already.
func isFullDuplex() bool {
	var callers [4]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		if found := strings.HasSuffix(frame.Function, "(*fdEngine).hostHook"); found || !more {
			return found
		}
	}
}
