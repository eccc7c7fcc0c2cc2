package handler

import "lanternfall.example/tallow/internal/proto/command"

func init() { bind(handlers{"publish": publish, "spublish": publish}) }

// publish serves blocks and scripts. It replies with the count in its entry, which a script's command lacks.
func publish(c *run) {
	const messageBytes = 256
	c.Tx.Charge(int64(messageBytes + len(c.args[1]) + len(c.args[2])))
	message, err := command.MessageOf(c.spec, c.args, c.Tx.Clone)
	if c.require(err == nil, command.ErrChannelTooLong) {
		c.Tx.Messages = append(c.Tx.Messages, message)
		c.count(int(c.subscribers))
	}
}
