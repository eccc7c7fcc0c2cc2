package command

var bitFamily = family{
	title: "Bits", group: "bitmap",
	leftOut: Omission{"bit commands", "bitcount bitfield bitfield_ro bitop bitpos getbit setbit"},
}
