package command

var geoFamily = family{
	title: "Geo", group: "geo",
	leftOut: Omission{"geo commands", "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore"},
}
