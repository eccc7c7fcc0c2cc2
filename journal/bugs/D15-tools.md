# D15: `recover`, restore and import gave up on ordinary work

All were **found by** a tester, and fixed in 1f9671a. Their cases pass.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| `recover` refused although a node had room | It tried to replace only the first missing node, and the spare shared a machine with the second | It tries each missing node | `TestRecoveryUsesASpareOnADeadReplicasMachine` |
| A restore failed at its last step, after 6 s without a leader | Only requests to partitions used `--patience` | Orders do too | `TestRestoreWaitsForTheControllers` |
| Import gave up on large strings, and took seven times their size | It read thousands whole at once, and took a passing `OOM` as final | It [reads them in pieces](../backup.md#large-values), and retries | `TestImportOfLargeValuesIntoSmallNodes` |
