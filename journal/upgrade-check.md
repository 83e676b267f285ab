# Upgrades from all five releases

**Question.** `test/upgrade` opens recorded `cutlog dev` directories. Do the steps of CHANGELOG.md also work on a cluster of several hosts with TLS, which each released binary has just written?

**Method.** For each release, a script set up three hosts in three zones on loopback, with `cluster init`, `bootstrap` and `serve`.
It wrote an import of 306 files, a file of 20 MiB and its edit, two changes that lost, a tag and an export. Its checkout had a conflict, an ignored file, and unsaved edits, among them a deletion and an edit of the large file.
The script recorded the history, and for each of the 16 positions the head, the listing and the hash of every file, with a token that the release had created. It also recorded the losers' content.

It then upgraded, and compared those records three times: after the start, after `set-archive`, `backup` and the trimming of every old log file, and after emptying the indexers.

**Result.** All were equal for e4d9ce4, 1a5332c, 85212ec, f23ab09 and ce48c43. Each checkout listed the same changes as before, and saved them once its conflict was resolved.
The next import merged upstream's edit with the checkout's, the next export descended from it, and `verify` passed. No step of CHANGELOG.md had to change; its steps for Python, the service file and the alerts were not run.

**What the tests lacked.** They trimmed only the first and the last release, and had a checkout with its cluster only for the last. Both now cover all five. A large file, TLS, and an import by an earlier release than the last are only in this check.

The first two releases did not withhold a file that a sync had stopped ignoring. Such a file is an ordinary new file after the upgrade too, and the next `save` publishes it.
