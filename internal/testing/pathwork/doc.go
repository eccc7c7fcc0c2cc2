// Package pathwork keeps everyday commands from growing dearer unseen.
//
// Its test sends GET, SET, LPOP and a score update to a node and through a gateway, alone and in pipelines, and holds the
// counted work of each (package workcount) to testdata/work.txt. The connections, driver, replicas and engines are the shipped
// code, on a stopped clock. Sockets are pipes and the log keeps nothing, so system calls and the log's encoding are left out.
//
// After a change that is worth its cost, or that saves work, record the new counts:
//
//	TALLOW_TEST_RECORD=1 go test -count=1 ./internal/testing/pathwork
package pathwork
