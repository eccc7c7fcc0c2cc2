// Package feeds tests change feeds and keyspace notifications on real processes.
package feeds
