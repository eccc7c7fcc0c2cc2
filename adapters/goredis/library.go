package goredis

import (
	"context"
	"errors"
	"net"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"time"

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

// setReadTimeout does for a command what go-redis does for its own blocking ones.
func setReadTimeout(cmd redis.Cmder, timeout time.Duration) {
	*(**time.Duration)(reflect.ValueOf(cmd).Elem().FieldByName("_readTimeout").Addr().UnsafePointer()) = &timeout
}

// isAddingHook reports whether AddHook is under way on this very client, and not on one that was made from it.
func isAddingHook(client redis.UniversalClient) bool {
	mu := (*sync.Mutex)(reflect.ValueOf(client).Elem().FieldByName("hooksMu").UnsafePointer())
	isFree := mu.TryLock()
	if isFree {
		mu.Unlock()
	}
	return !isFree
}

// A pooled is a connection in a client's pool.
type pooled interface {
	IsUsed() bool
	UsedAt() time.Time
	GetNetConn() net.Conn
}

// interruptReads times out those of a client's commands that have waited so long for a reply, and go-redis then drops
// their connections. It does not tell which connection a command has. Subscriptions are in another pool.
func interruptReads(client *redis.Client, age time.Duration) {
	field := reflect.ValueOf(client).Elem().FieldByName("connPool")
	closeIf := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Elem().MethodByName("Filter")
	closeIf.Call([]reflect.Value{reflect.MakeFunc(closeIf.Type().In(0), func(args []reflect.Value) []reflect.Value {
		if conn := args[0].Interface().(pooled); conn.IsUsed() && time.Since(conn.UsedAt()) > age {
			_ = conn.GetNetConn().SetReadDeadline(time.Now()) // it fails only once the connection has
		}
		return []reflect.Value{reflect.ValueOf(false)}
	})})
}

var errFullDuplex = errors.New("goredis: a full-duplex AutoPipeliner would send commands without their IDs; turn FullDuplex off")

// refuseFullDuplex stops a full-duplex AutoPipeliner. That sends a command before any hook sees it, and asks only the Limiter.
func refuseFullDuplex(client *redis.Client) {
	client.Options().Limiter = halfDuplex{client.Options().Limiter}
}

// halfDuplex holds the program's own Limiter, or nil.
type halfDuplex struct{ own redis.Limiter }

func (l halfDuplex) Allow() error {
	switch {
	case isCalledBy(".fdAllow"):
		return errFullDuplex
	case l.own != nil:
		return l.own.Allow()
	}
	return nil
}

func (l halfDuplex) ReportResult(result error) {
	if l.own != nil {
		l.own.ReportResult(result)
	}
}

// isCalledBy reports whether a function of go-redis is among the two that have led to the caller.
func isCalledBy(function string) bool {
	var callers [2]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])])
	for {
		frame, more := frames.Next()
		if found := strings.HasSuffix(frame.Function, function); found || !more {
			return found
		}
	}
}
