# A Go search below a missing prefix found nothing

**Symptom.** `SearchFiles` below a mistyped directory, or a file, yielded no match and no error.

**Cause.** The gateway, the command line and MCP each checked the prefix themselves.

**Fix.** The reader, which all four use, fails with `not_found`. The three other checks are deleted.

**Test.** `TestInterfaces/Go_below_a_missing_prefix_or_a_file` in `test/search`.
