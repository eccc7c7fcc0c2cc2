package command

var streamFamily = family{
	title: "Streams", group: "stream",
	leftOut: Omission{"streams", "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup xrevrange xsetid xtrim"},
}
