package command

var scriptFamily = family{
	title: "Scripts", group: "scripting",
	leftOut: Omission{"scripts", "eval eval_ro evalsha evalsha_ro script"},
}
