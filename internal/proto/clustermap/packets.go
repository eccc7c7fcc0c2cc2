package clustermap

// PacketsOfExchange is how many packets a client's request and its reply take.
const PacketsOfExchange = 2.2

// ComfortablePackets is how many packets a second a machine with so many cores can be trusted to carry, with room for a peak of twice as many.
func ComfortablePackets(cores int) int64 {
	const ofSmallMachine, coresOfSmallMachine = 45_000, 4
	return ofSmallMachine * int64(max(cores/coresOfSmallMachine, 1))
}
