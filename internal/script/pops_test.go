package script

import "testing"

func TestScriptIsATakeIfItMayRemoveWhatItReturns(t *testing.T) {
	for text, want := range map[string]bool{
		`return redis.call("LPOP", KEYS[1])`: true,
		`local due = redis.call('zrangebyscore', KEYS[1], 0, ARGV[1])[1] redis.call('zrem', KEYS[1], due) return due`: true,
		`local v = redis.call('get', KEYS[1]) redis.call([[del]], KEYS[1]) return v`:                                  true,
		`return redis.call('rpoplpush', KEYS[1], KEYS[2]) -- not lpop`:                                                false,
		`redis.call('incr', KEYS[1]) redis.call('expire', KEYS[1], 5) return redis.call('get', KEYS[1])`:              false,
		`redis.call('zincrby', KEYS[1], 1, ARGV[1]) return redis.call('zpopmin', KEYS[1])`:                            false,
	} {
		if got := NewSource([]byte(text)).NamesPop(); got != want {
			t.Errorf("%s: got %t", text, got)
		}
	}
}
