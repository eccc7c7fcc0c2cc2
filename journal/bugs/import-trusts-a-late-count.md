# An import from a Tallow could drop the expiries of fields

**How it showed.** On a starved machine, `TestImportFromATallow` found a hash that differed after its copy.

**Cause.** An import asks for fields' expiries only if `INFO keyspace` can't rule them out, and took a missing line for an empty database. A gateway leaves that line out until its nodes have answered a survey, which may take longer than `INFO` waits. The hash was then copied without its expiries. Had the second look, before the comparison, been late too, the import would have exited with 0.

**Fix.** From a Tallow, fields' expiries are always asked for. Its `INFO` never ruled them out anyway.

**Test.** `TestImportFromATallow/whose_gateway_has_no_count_of_keys_yet`.
