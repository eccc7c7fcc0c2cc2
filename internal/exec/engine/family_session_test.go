package engine_test

func init() {
	addCostliest(map[string]string{
		"dropreply":  "{t}text 1-id",
		"oncekey":    "{t}text TEXT KEEP 100",
		"unwatch":    "",
		"select":     "0",
		"time":       "",
		"watchtoken": "KEYS",
		"ping":       "TEXT",
		"echo":       "TEXT",
		"exec":       "get KEY | expire KEY 100 | watched get KEY | ifversion 1 incr KEY | hincrby {t}hash NAME 1 | sismember {t}set NAME | copy KEY {t}new",
	})
}
