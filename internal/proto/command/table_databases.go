package command

var databaseFamily = family{
	title: "Numbered databases", group: "generic",
	leftOut: Omission{"numbered databases", "move swapdb"},
}
