// Package queues tests blocking pops and pub/sub on real processes, through a node, the gateway and the Go client.
package queues
