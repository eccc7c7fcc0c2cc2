package access

import (
	"cmp"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
)

// AllowsTopics reports whether a user may have some subscriptions.
func AllowsTopics(user *acl.User, meter *acl.Meter, topics []pubsub.Topic) bool {
	for _, topic := range topics {
		if user.CheckWith(meter, acl.Named(string(topic.Kind)+"subscribe", topic.Name), true) != nil {
			return false
		}
	}
	return true
}

// RelayGuard returns a guard for the user of a relay's connection, which any goroutine may call. Its checks share a meter if one is given.
func RelayGuard(directory *users.Directory, login acl.Login, shared *acl.Meter) pubsub.Guard {
	return func(name, argument string) error {
		user := directory.Current().Table.Find(login)
		if user == nil {
			return acl.ErrGone
		} else if user.IsUnrestricted() {
			return nil
		} else if name == pubsub.AllCommands {
			return command.Error("NOPERM this takes a user with all permissions")
		}
		denial := user.CheckWith(cmp.Or(shared, new(acl.Meter)), acl.Named(name, argument), false)
		if denial == nil {
			return nil
		}
		directory.Log.Add(*denial, acl.AtTopLevel, "user="+user.Name)
		return denial.Reply()
	}
}
