package handler

import (
	"strings"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{
		"xgroup": handlers{
			"create": createGroup, "setid": moveGroup, "destroy": destroyGroup, "createconsumer": createConsumer, "delconsumer": deleteConsumer,
		}.runSubcommand,
		"xack": acknowledge,
	})
}

func (byName handlers) runSubcommand(c *run) {
	if name, failure := c.spec.Subcommand(c.args); c.require(failure == "", failure) {
		byName[name](c)
	}
}

func (c *run) failSubcommand() {
	c.fail(command.Error("ERR unknown subcommand or wrong number of arguments for " + command.Quote(c.args[1]) +
		". Try " + strings.ToUpper(c.spec.Name) + " HELP."))
}

const errNoStreamForGroup command.Error = "ERR The XGROUP subcommand requires the key to exist. " +
	"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically."

func noKeyOrGroup(key, group []byte) command.Error {
	return command.Error("NOGROUP No such key " + command.Quote(key) + " or consumer group " + command.Quote(group))
}

func (c *run) requireName(name []byte) {
	c.require(len(name) <= stream.MaxNameBytes, "ERR the name of a group or a consumer may have 4096 bytes at most")
}

// withGroup is withStream for a command that starts with a key and a group, both of which must exist.
func (c *run) withGroup(use func(*stream.Stream, *stream.Group)) {
	c.withStream(1, func(s *stream.Stream) {
		if group := s.Group(c.args[2]); group != nil {
			use(s, group)
		} else {
			c.fail(noKeyOrGroup(c.args[1], c.args[2]))
		}
	})
}

// withSubcommandGroup is withGroup for those that follow a subcommand, whose errors differ.
func (c *run) withSubcommandGroup(ifAbsent command.Error, use func(*stream.Stream, *stream.Group)) {
	c.withStream(2, func(s *stream.Stream) {
		if group := s.Group(c.args[3]); group != nil {
			use(s, group)
		} else if c.require(s != nil, ifAbsent) {
			c.fail(command.Error("NOGROUP No such consumer group " + command.Quote(c.args[3]) + " for key name " + command.Quote(c.args[2])))
		}
	})
}

func (c *run) saveSeen(group *stream.Group, consumer *stream.Consumer) {
	consumer.SeenAt = c.readClock()
	consumer.Save()
	group.Save()
}

func (c *run) parseGroupOptions(creates bool) (makesStream bool, read int64) {
	read = stream.Unknown
	for i := 5; i < len(c.args) && c.ok(); i++ {
		switch {
		case creates && c.is(i, "mkstream"):
			makesStream = true
		case c.isOption(i, "entriesread", 1):
			i++
			read = c.integer(i)
			c.require(read >= stream.Unknown, "ERR value for ENTRIESREAD must be positive or -1")
		default:
			c.failSubcommand()
		}
	}
	return makesStream, read
}

func createGroup(c *run) {
	makesStream, read := c.parseGroupOptions(true)
	key, _ := c.key(2, values.TypeStream)
	c.require(exists(key) || makesStream, errNoStreamForGroup)
	if c.requireName(c.args[3]); !command.IsFromNow(c.args[4]) {
		c.strictID(4)
	}
	c.withStreamMade(2, true, func(s *stream.Stream) {
		if c.require(s.Group(c.args[3]) == nil, "BUSYGROUP Consumer Group name already exists") {
			group := s.NewGroup(c.args[3])
			group.Last, group.Read = startOfRead(s, c.args[4]), read
			group.Save()
			c.okay()
		}
	})
}

func moveGroup(c *run) {
	_, read := c.parseGroupOptions(false)
	c.withSubcommandGroup(errNoStreamForGroup, func(s *stream.Stream, group *stream.Group) {
		if group.Last, group.Read = s.Last, read; !command.IsFromNow(c.args[4]) {
			group.Last = c.idOrEnd(4, 0)
		}
		if c.ok() {
			group.Save()
			c.okay()
		}
	})
}

func destroyGroup(c *run) {
	c.withStream(2, func(s *stream.Stream) {
		group := s.Group(c.args[3])
		if c.require(s != nil, errNoStreamForGroup) && group != nil {
			group.Destroy()
		}
		c.boolean(group != nil)
	})
}

func createConsumer(c *run) {
	c.requireName(c.args[4])
	c.withSubcommandGroup(errNoStreamForGroup, func(_ *stream.Stream, group *stream.Group) {
		consumer, exists := group.Consumer(c.args[4])
		if !exists {
			c.saveSeen(group, consumer)
		}
		c.boolean(!exists)
	})
}

func deleteConsumer(c *run) {
	c.withSubcommandGroup(errNoStreamForGroup, func(_ *stream.Stream, group *stream.Group) {
		consumer, exists := group.Consumer(c.args[4])
		if c.count(consumer.PendingCount()); exists {
			consumer.Remove()
			group.Save()
		}
	})
}

func acknowledge(c *run) {
	c.withStream(1, func(s *stream.Stream) {
		group := s.Group(c.args[2])
		if group == nil {
			c.count(0)
			return
		}
		before := group.PendingCount()
		if c.countIDsWhere(3, group.Acknowledge); group.PendingCount() < before {
			group.Save()
		}
	})
}
