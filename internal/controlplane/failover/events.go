package failover

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An EventsOrder makes one change to the map's Events. Repeating it changes nothing more.
type EventsOrder struct {
	Notify *clustermap.Notify `cbor:",omitempty"`
	Create *clustermap.Feed   `cbor:",omitempty"`
	Delete string             `cbor:",omitempty"`
}

// CheckEventsAllowed says why a cluster takes no such order. A sender must ask too, since an older controller would ignore it.
func CheckEventsAllowed(m *clustermap.Map) error {
	switch {
	case !m.Created():
		return errors.New("feeds and notifications can be set only after `tallow init`")
	case m.Level < clustermap.Level6:
		return errors.New("feeds and notifications need feature level 6; finish the upgrade first")
	case !m.Standby.Role.ServesClients():
		return errors.New("feeds and notifications can be set only at the cluster that takes writes")
	}
	return nil
}

func (e *edit) setEvents(order *EventsOrder) error {
	if err := CheckEventsAllowed(e.Map); err != nil {
		return err
	}
	next := e.Map.Events
	switch next.Revision++; {
	case order.Notify != nil && *order.Notify != next.Notify:
		next.Notify = *order.Notify
	case order.Create != nil:
		created, old := *order.Create, next.FeedNamed(order.Create.Name)
		if err := created.Check(); err != nil {
			return err
		}
		if old != nil {
			if created.ID = old.ID; !reflect.DeepEqual(created, *old) {
				return fmt.Errorf("feed %s exists with another definition; delete it first", old.Name)
			}
			return nil
		}
		if len(next.Feeds) == clustermap.MostFeeds {
			return fmt.Errorf("a cluster has %d feeds at most", clustermap.MostFeeds)
		}
		created.ID = next.Revision
		next.Feeds = append(slices.Clip(next.Feeds), created)
	case next.FeedNamed(order.Delete) != nil:
		next.Feeds = slices.DeleteFunc(slices.Clone(next.Feeds), func(f clustermap.Feed) bool { return f.Name == order.Delete })
		if len(next.Feeds) == 0 {
			next.Feeds = nil // as it is once it has been stored
		}
	default:
		return nil
	}
	e.changeMap().Events = next
	return nil
}
