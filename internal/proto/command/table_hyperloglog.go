package command

var hyperLogLogFamily = family{
	title: "HyperLogLog", group: "hyperloglog",
	leftOut: Omission{"HyperLogLogs", "pfadd pfcount pfmerge"},
}
