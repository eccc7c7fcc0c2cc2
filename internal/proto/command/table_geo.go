package command

import "lanternfall.example/tallow/internal/proto/clustermap"

const (
	geoUnits      = "M|KM|FT|MI"
	geoOrder      = " [ASC|DESC] [COUNT count [ANY]]"
	geoDetails    = geoOrder + " [WITHCOORD] [WITHDIST] [WITHHASH]"
	geoStore      = " [STORE destination|STOREDIST destination]"
	geoArea       = " [FROMMEMBER member|FROMLONLAT longitude latitude] [BYRADIUS radius unit|BYBOX width height unit|BYPOLYGON corners [longitude latitude ...]]"
	aroundPoint   = "key longitude latitude radius " + geoUnits + geoDetails
	aroundMember  = "key member radius " + geoUnits + geoDetails
	geoSearchCost = "O(log N + M log M) for M nearby"
)

var geoFamily = family{
	title: "Geo", group: "geo",
	rows: []row{
		{544, "geoadd", clustermap.Level4, -5, grow | AddsScores | AddsMembers, oneKey, NoElements, LoadValue, NoMerge,
			"key [NX|XX] [CH] longitude latitude member [longitude latitude member ...]", "O(log N) per member", "Adds places to a sorted set, with scores that say where they are."},
		{545, "geopos", clustermap.Level4, -2, Read, oneKey, NamedElements, LoadValue, NoMerge,
			"key [member ...]", "O(1) per member", "Returns members' longitudes and latitudes."},
		{546, "geohash", clustermap.Level4, -2, Read, oneKey, NamedElements, LoadValue, NoMerge,
			"key [member ...]", "O(1) per member", "Returns members' geohashes."},
		{547, "geodist", clustermap.Level4, -4, Read | Brief, oneKey, NoElements, LoadValue, NoMerge,
			"key member member [" + geoUnits + "]", "O(1)", "Returns the distance between two members."},
		{548, "geosearch", clustermap.Level4, -7, Read, oneKey, FoundElements, LoadValue, NoMerge,
			"key" + geoArea + geoDetails, geoSearchCost, "Finds the members in a polygon, or in a circle or box around a centre."},
		{549, "geosearchstore", clustermap.Level4, -8, grow | ReplacesFirstKey, twoKeys, NoElements, LoadValue, NoMerge,
			"destination source" + geoArea + geoOrder + " [STOREDIST]", geoSearchCost, "Stores what GEOSEARCH finds."},
		{550, "georadius", clustermap.Level4, -6, grow | WritesIfStoring, storingFrom(6), FoundElements, LoadValue, NoMerge,
			aroundPoint + geoStore, geoSearchCost, "Old form of a search in a circle."},
		{551, "georadius_ro", clustermap.Level4, -6, Read, oneKey, FoundElements, LoadValue, NoMerge,
			aroundPoint, geoSearchCost, "GEORADIUS that only reads."},
		{552, "georadiusbymember", clustermap.Level4, -5, grow | WritesIfStoring, storingFrom(5), FoundElements, LoadValue, NoMerge,
			aroundMember + geoStore, geoSearchCost, "GEORADIUS around a member."},
		{553, "georadiusbymember_ro", clustermap.Level4, -5, Read, oneKey, FoundElements, LoadValue, NoMerge,
			aroundMember, geoSearchCost, "GEORADIUSBYMEMBER that only reads."},
	},
}

// storingFrom finds a first key, and the one after the last STORE or STOREDIST among the options from a position on.
func storingFrom(first int) KeyPositions {
	return KeyPositions{First: 1, Last: 1, Step: 1, find: func(args [][]byte) (at, count int) {
		for i := first; i < len(args)-1; i++ {
			if IsWord(args[i], "store") || IsWord(args[i], "storedist") {
				i++
				at, count = i, 1
			}
		}
		return at, count
	}}
}
