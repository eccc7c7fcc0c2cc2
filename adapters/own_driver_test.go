package adapters

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/proxy"
)

// newOwnDriver drives the Go client.
func newOwnDriver(t *testing.T, to target) driver {
	c, err := client.New(client.Options{Seeds: []string{to.seed}, Dial: proxy.Dialer(to.proxies), Timeout: to.timeout, User: to.user, Password: to.password()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return func(o order) (replies []string) {
		ctx, caller := t.Context(), c.Caller
		if o.ID != "" {
			caller = c.Once(o.ID)
		}
		var commands []client.Command
		for _, command := range o.Commands {
			commands = append(commands, toArgs(command))
		}
		switch o.Kind {
		case "calls":
			ctx, cancel := o.context(t, to) // or a pop in doubt goes on for minutes
			defer cancel()
			for _, command := range commands {
				replies = append(replies, showOwn(caller.Do(ctx, command...)))
			}
		case "pipeline":
			for _, result := range c.Pipeline(ctx, commands...) {
				replies = append(replies, showOwn(result.Reply, result.Err))
			}
		case "stream":
			var pending sync.WaitGroup
			stream, replies := c.Stream(), make([]string, len(commands))
			for i, command := range commands {
				pending.Add(1)
				stream.Send(ctx, func(reply client.Reply, err error) {
					defer pending.Done()
					replies[i] = showOwn(reply, err)
				}, command...)
			}
			pending.Wait()
			return replies
		case "block":
			return []string{showOwn(caller.Multi(ctx, commands...))}
		case "script":
			return []string{showOwn(caller.Eval(ctx, client.NewScript(o.Commands[0][1]), []string{o.Key}))}
		case "scriptInBlock":
			return []string{showOwn(caller.Multi(ctx, client.NewScript(o.Commands[0][1]).Command([]string{o.Key})))}
		case "reuse":
			stream, scratch, results := c.Stream(), make([]byte, 1), make(chan string, 3)
			for _, scratch[0] = range []byte("ABC") {
				stream.Send(ctx, func(reply client.Reply, err error) { results <- showOwn(reply, err) }, "RPUSH", o.Key, scratch)
			}
			return []string{<-results, <-results, <-results}
		}
		return replies
	}
}

func showOwn(reply client.Reply, err error) string {
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		return "unknown " + unknown.RequestID
	}
	if err != nil {
		return "-" + err.Error()
	}
	return strings.Trim(reply.String(), "*:[]")
}
