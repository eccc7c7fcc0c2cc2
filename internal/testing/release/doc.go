// Package release has only tests. They open what released versions wrote, which is
// in testdata, and check that what a later version writes is refused untouched.
//
// To write the archive of a release, name its program:
//
//	TALLOW_TEST_BINARY=/path/to/tallow go test ./internal/testing/release -run TestWriteArchive -write v2
package release
