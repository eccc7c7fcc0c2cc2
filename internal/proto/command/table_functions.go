package command

var functionFamily = family{
	title: "Functions", group: "scripting",
	leftOut: Omission{"functions", "fcall fcall_ro function"},
}
