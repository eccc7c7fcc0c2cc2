package command

var pubSubFamily = family{
	title: "Pub/sub", group: "pubsub",
	leftOut: Omission{"pub/sub commands", "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe unsubscribe"},
}
