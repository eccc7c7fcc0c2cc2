# D12: the store's files used up the descriptors

Found by a tester. Nodes exited with "too many open files", and the gateway ignored its limit.

**Cause.** Pebble kept up to 8,192 files open, whatever the limit.

**Fix.** Each process divides its limit among its parts (`sys/openfiles`), and refuses to start under one that is too small. The case now ends at that refusal, so it was also run at the least limit, 1,000: nodes of 64 MiB stored and read back 750 MiB.

**Cost.** Under a low limit, cold reads reopen files.

**Tests.** `TestStoreKeepsToItsShareOfDescriptors`, `TestSmallSegmentsKeepToTheShareOfDescriptors`, and the case `data_files_use_up_files`.
