// Package release has only tests. They open what released versions wrote, which is
// in testdata, and check that what a later version writes is refused untouched.
//
// To write the archive of a release, name its program:
//
//	TALLOW_TEST_BINARY=/path/to/tallow go test ./internal/testing/release -run TestWriteArchive -write v2
//
// docs/formats.md has the rule that they enforce. They also build the last two releases from the git history, and roll a loaded
// cluster forward and back. exec/engine/testdata/logs has the logs of each release, with the digests that it reached. Never
// rewrite a released log or archive. To add a release's log, run this at its commit:
//
//	go test ./internal/exec/engine -record testdata/logs/NAME.zst
package release
