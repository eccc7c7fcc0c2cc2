package luatext

import "testing"

func TestMayPublish(t *testing.T) {
	for text, want := range map[string]bool{
		"return 1": false,
		"#!lua\n-- publish\nredis.call('set', 'published', redis.sha1hex(ARGV[1])) return server.pcall('TIME')": false,
		"local rcall = redis.call\nlocal t = {} t.load = rcall('get', KEYS[1])":                                 false,
		"redis.call('SPublish', 'c', 1)":                  true,
		`redis.call('\112ublish', 'c', 1)`:                true,
		"redis.call('pub'..'lish', 'c', 1)":               true,
		"redis.pcall(unpack(ARGV))":                       true,
		"pcall(redis.call, ARGV[1], 'c', 1)":              true,
		"local rcall = redis.call rcall(ARGV[1], 'c', 1)": true,
		"local f = redis.call local g = f g(ARGV[1])":     true,
		"local r = redis r.call(ARGV[1])":                 true,
		"redis['call'](ARGV[1])":                          true,
		"_G.redis.call(ARGV[1])":                          true,
		"loadstring(ARGV[1])()":                           true,
		"return redis.call":                               true,
	} {
		if got := MayPublish(text); got != want {
			t.Errorf("%q: got %v", text, got)
		}
	}
}
