# T47: an export of a quiet cluster reported writes

**Found by** a tester, with no fault. With keys named 0 to 999, half of them with an expiry, `export --to` failed with "Tallow was written to meanwhile". Release 0.3 passes.

**Cause.** The census hashed a key's name with its version as the seed. XXH3 only XORs the seed into a name of up to three bytes, so pairs collided, and a lasting key was counted as a mortal one.

**Fix.** Name and version are one input (`importer/census.go`).

**Elsewhere.** No other hash has a version as its seed. Their seeds are hashes or constants, or a count beside an empty input or a request ID.

**Cost.** A copy of each name.

**Test.** `TestCensusTellsShortNamesApart`.
