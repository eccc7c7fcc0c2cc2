package command

var fieldExpiryFamily = family{
	title: "Expiry of hash fields", group: "hash",
	leftOut: Omission{"expiries per hash field", "hexpire hexpireat hexpiretime hgetex hpersist hpexpire hpexpireat hpexpiretime hpttl hsetex httl"},
}
