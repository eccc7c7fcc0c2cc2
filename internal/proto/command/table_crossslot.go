package command

var crossSlotFamily = family{title: "Blocks across slots", group: "transactions"}
