# Commands misread flags, ignored a signal, and destroyed their output

**Found by** an independent tester (a model) of the clients. `--base-version 011` meant 9; `--mode ""` and two `--mode` values were accepted. `watch --to 3` exited 0 after SIGTERM and one change. `put` ignored SIGTERM while it read. A failed `archive -o FILE` emptied FILE.

**Cause.** pflag parses integers with base 0, and the value checks covered a list of flag types instead of all but a few. The others are omissions.

**Fix.** Integers are decimal. A bounded watch that a signal ends fails. `put` and the read commands abandon a blocked pipe. The archive is spooled, and then copied into FILE. The first fix renamed it, and a tester (a model) showed that this broke `/dev/stdout`, bind mounts and ownership. Also, on standard output a failure ends it with an invalid header, so that `| tar -x` fails too.

**Cost.** `archive -o` writes an archive twice if FILE exists. Hexadecimal flag values are refused.

**Tests.** `TestCommandsObeyTheirFlagsAndSignals`.
