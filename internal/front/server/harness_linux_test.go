package server

import (
	"testing"

	"lanternfall.example/tallow/internal/sys/cores"
	"lanternfall.example/tallow/internal/sys/wait"
)

func init() {
	variants = append(variants,
		variant{name: "assisted", host: assistedHost},
		variant{name: "assisted-tls", host: assistedHost, tls: true})
}

// assistedHost returns a loop that defers every short write, as a busy node's does.
func assistedHost(t testing.TB) *wait.Loop {
	host, err := wait.NewLoop(0)
	must(t, err)
	host.Fixed = func() cores.Plan { return cores.Plan{Assisted: true} }
	go host.Run(func() bool { return false })
	return host
}
