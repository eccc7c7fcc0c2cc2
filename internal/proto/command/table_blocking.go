package command

var blockingListFamily = family{
	title: "Blocking pops from lists", group: "list",
	leftOut: Omission{"blocking commands", "blmove blmpop blpop brpop brpoplpush"},
}

var blockingSortedSetFamily = family{
	title: "Blocking pops from sorted sets", group: "sorted-set",
	leftOut: Omission{"blocking commands", "bzmpop bzpopmax bzpopmin"},
}
