# Commands misread flags, ignored a signal, and destroyed their output

**Found by** an independent tester (a model) of the clients. `--base-version 011` meant 9; `--mode ""` and two `--mode` values were accepted. `watch --to 3` exited 0 after SIGTERM and one change. `put` ignored SIGTERM while it read. A failed `archive -o FILE` emptied FILE.

**Cause.** pflag parses integers with base 0, and the value checks covered a list of flag types instead of all but a few. The others are omissions.

**Fix.** Integers are decimal. A bounded watch that a signal ends fails. `put` abandons the read. The archive is renamed into place; on standard output a failure ends it with an invalid header, so that `| tar -x` fails too.

**Cost.** `archive -o` needs space for both files. Hexadecimal flag values are refused.

**Tests.** `TestCommandsObeyTheirFlagsAndSignals`.
