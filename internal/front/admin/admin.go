// Package admin answers the commands that concern a server or the whole cluster, and no key: INFO, CLIENT LIST, SLOWLOG, ACL and their kin.
//
// Most must ask other goroutines or processes, and a connection's worker may not wait. So each function here only
// copies what it needs from the command and the session, and returns the [Work] that the connection then runs aside.
package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/pubsub"
)

// Work returns a neutral reply, or an error reply as its error. It runs on a goroutine of its own, and may block.
type Work = func(context.Context) ([]byte, error)

func refuse(err error) Work {
	return func(context.Context) ([]byte, error) { return nil, err }
}

// Commands are those of one connection.
type Commands struct {
	Session *session.Session
	Host    *session.Host
	Users   *users.Directory
	// Cluster asks all nodes. It is nil for a server that has none.
	Cluster survey.Cluster
}

func (c Commands) ask(ctx context.Context, question survey.Question) (survey.Report, error) {
	if c.Cluster == nil {
		return survey.Report{}, command.Error("ERR this server has no nodes to ask")
	}
	return c.Cluster(ctx, question)
}

// Info answers INFO.
func (c Commands) Info(args [][]byte) Work {
	sections := session.Words(args[1:])
	return func(context.Context) ([]byte, error) { return c.Host.AppendInfo(nil, sections), nil }
}

// SlowLog answers SLOWLOG.
func (c Commands) SlowLog(args [][]byte) Work {
	user, words := c.Session.User(), session.Words(args[1:])
	return func(ctx context.Context) ([]byte, error) { return slowlog.Answer(ctx, c.ask, user, words) }
}

// Survey answers "TALLOW SURVEY question", by which a gateway asks all nodes through one.
func (c Commands) Survey(encoded []byte) Work {
	var question survey.Question
	if err := cbor.Unmarshal(encoded, &question); err != nil {
		return refuse(command.Error("ERR TALLOW SURVEY is for gateways, and this question is malformed"))
	}
	return func(ctx context.Context) ([]byte, error) {
		report, err := c.ask(ctx, question)
		if err != nil {
			return nil, err
		}
		answer, err := cbor.Marshal(report)
		return resp.AppendBulk(nil, answer), err
	}
}

// A ClientFinder describes the server's connections that match a filter, and closes them if it is told to.
type ClientFinder func(ctx context.Context, filter session.Filter, kills bool) ([]*session.Listing, error)

// Client answers CLIENT LIST and CLIENT KILL.
func (c Commands) Client(args [][]byte, find ClientFinder) Work {
	words, kills := session.Words(args[2:]), command.IsWord(args[1], "kill")
	byAddress := kills && len(words) == 1
	if byAddress {
		words = []string{"addr", words[0]}
	} else if kills {
		words = append([]string{"skipme", "yes"}, words...)
	}
	filter, err := c.Session.ParseFilter(words)
	if err != nil {
		return refuse(err)
	}
	return func(ctx context.Context) ([]byte, error) {
		switch found, err := find(ctx, filter, kills); {
		case err != nil:
			return nil, err
		case !kills:
			return appendListings(nil, found), nil
		case !byAddress:
			return resp.AppendInt(nil, int64(len(found))), nil
		case len(found) == 0:
			return nil, command.Error("ERR No such client")
		}
		return resp.AppendOK(nil), nil
	}
}

func appendListings(dst []byte, listings []*session.Listing) []byte {
	slices.SortFunc(listings, func(a, b *session.Listing) int { return cmp.Compare(a.ID, b.ID) })
	var text []byte
	for _, listing := range listings {
		text = listing.Append(text)
	}
	return resp.AppendVerbatim(dst, text)
}

// DescribeSubscriptions answers PUBSUB.
func DescribeSubscriptions(relay *pubsub.Relay, count pubsub.Counter, args [][]byte) Work {
	questions, pairs, failure := command.QuestionsOf(args)
	if failure != "" {
		return refuse(failure)
	}
	return func(ctx context.Context) ([]byte, error) {
		replies, err := relay.Answer(ctx, questions, count)
		if err != nil {
			return nil, err
		} else if !pairs {
			return replies[0], nil
		}
		reply := resp.AppendArray(nil, 2*len(replies))
		for i, q := range questions {
			reply = append(resp.AppendBulk(reply, q.Name), replies[i]...)
		}
		return reply, nil
	}
}
