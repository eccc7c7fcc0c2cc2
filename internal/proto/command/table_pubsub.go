package command

import "lanternfall.example/tallow/internal/proto/clustermap"

const (
	messaging  = Local | PubSub
	publishing = messaging | Stateless | Publishes | Enqueues

	pubSubOpcode = 354
)

var pubSubFamily = family{
	title: "Pub/sub", group: "pubsub",
	rows: []row{
		{352, "publish", clustermap.Level4, 3, publishing, noKeys, NoElements, LoadHeader, NoMerge,
			"channel message", "O(subscribers + patterns)", "Sends a message to a channel's subscribers, and counts them."},
		{0, "subscribe", clustermap.Level4, -2, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"channel [channel ...]", "O(1) per channel", "Has the connection receive the messages of some channels."},
		{0, "unsubscribe", clustermap.Level4, -1, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"[channel ...]", "O(1) per channel", "Ends that, for some channels or all."},
		{0, "psubscribe", clustermap.Level4, -2, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"pattern [pattern ...]", "O(nodes) per pattern", "SUBSCRIBE for all the channels that match."},
		{0, "punsubscribe", clustermap.Level4, -1, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"[pattern ...]", "O(nodes) per pattern", "Ends that, for some patterns or all."},
		{353, "spublish", clustermap.Level4, 3, publishing, noKeys, NoElements, LoadHeader, NoMerge,
			"shardchannel message", "O(subscribers)", "PUBLISH for a shard channel, which no pattern matches."},
		{0, "ssubscribe", clustermap.Level4, -2, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"shardchannel [shardchannel ...]", "O(1) per channel", "SUBSCRIBE for shard channels."},
		{0, "sunsubscribe", clustermap.Level4, -1, messaging, noKeys, NoElements, LoadHeader, NoMerge,
			"[shardchannel ...]", "O(1) per channel", "Ends that, for some shard channels or all."},
		{pubSubOpcode, "pubsub", clustermap.Level4, -2, messaging | Stateless, noKeys, NoElements, LoadHeader, NoMerge,
			"CHANNELS|NUMSUB|NUMPAT|SHARDCHANNELS|SHARDNUMSUB [arg ...]", "O(channels + nodes)", "Lists or counts the subscriptions of the whole cluster."},
	},
}
