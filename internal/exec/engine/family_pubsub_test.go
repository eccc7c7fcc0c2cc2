package engine_test

func init() {
	addCostliest(map[string]string{
		"publish":  "{t}channel HUGE",
		"spublish": "{t}channel HUGE",
	})
}
