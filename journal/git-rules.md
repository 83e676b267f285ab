# Files that git refuses

One agent could save `.gitmodules/x` or a submodule `not hex`, after which the export, its checkout or `git fsck` failed.

| Where to refuse | Verdict |
| --- | --- |
| `Header.Validate` | No. Indexers run it on replay, so stored changes would become `invalid`, and every later history hash would change. |
| Log servers | They do not decompress content, so they could check only half of the rules. |
| **The saver** | Chosen. Every interface passes through it with plain content. A retry of a sequence that exists already skips the check, and gets its receipt. |

No save-time check is complete: a put that keeps the mode does not know whether it replaces a symlink or a submodule. At first such a put applied with any content.

| Option | Verdict |
| --- | --- |
| Look up the base's mode | A read on nearly every save. `Submit` cannot wait for it, and a `base_sequence` has no entry yet. |
| Use the mode that the client has cached | The result would depend on the cache. |
| Make it a regular file | A commit id with a trailing newline would silently replace the submodule. |
| **The saver lists the refused modes in the header, and the resolver compares** | Chosen. Two spare bits of the mode byte, and no read. Stored headers lack the bits, so their outcomes stay. |

Released histories have such files anyway. So the export omits them with a warning, and verifies the rest. Failing would leave those positions unexportable for good.
Deleting the path would let one bad edit of `.gitmodules` remove every submodule's configuration.

The tests compare the rules with `git fsck --strict` (2.39.5) on 2,000 generated names, where they must agree, and 4,000 generated `.gitmodules` files.

At first the content rules could be stricter than git's, and that was wrong: a `template/.gitmodules` that does not parse stopped a whole import. We then ran 43 cases, at the root
and in a directory, through `fsck --strict`, a clone with `transfer.fsckObjects`, `status` and `pull`, with git 2.39.5 and 2.56.0.

| We refused | git | Now |
| --- | --- | --- |
| A syntax error, a missing value, `update = often` | fsck and the clone pass. Other commands exit for the root's file; see below. | Accepted below the root. |
| `shallow = 1k`, a NUL in a value, a name of 5,000 bytes, a long line after a NUL in `.gitattributes` | All pass. | Accepted. |
| `https://{{host}}/a`, a bad port or escape | 2.56.0 refuses; 2.39.5 does not. | Refused. So is a host with a colon outside brackets, which git accepts. |
| A symlink target with a NUL | All pass, but no file system holds that target. | Refused. |

The test now requires agreement in both directions, except for HTTP URLs. Three cases are easy to miss:

- git reads `.git` followed by malformed UTF-8 as `.git`.
- `~1000000` is an NTFS short name of both `.gitmodules` and `.gitattributes`.
- `git fast-import` exits at a submodule whose id is that of a blob in the same stream. The export tries again, and then sees the object's type.

Checking each component cost 584 ns for a typical path. A shortcut for paths without `.g` gained nothing, because of `.go`. With `.git` it is 168 ns (single runs).

## Review of the replaced tests

The comparison with fsck in both directions is stricter than the test that it replaced. But the same change accepted those files at the root too, deleted `TestValuesOnWhichGitExitsAreRefused`,
and changed an input of `TestSavesThatGitRefusesAreRefused`. That lost strictness. With git 2.39.5 and ten such root files, `git fetch` failed for all, even without a submodule, and
`git checkout` for eight in a tree with one. A syntax error below the root failed neither. So the root's file is refused again, the input is restored, and
`TestRootModulesFileIsRefusedExactlyWhenGitExitsOnIt` compares 32 files with those two commands.

## The resulting rules

Every interface refuses a put that would fail `git fsck` or `git checkout`, with `invalid_argument`. Each name below includes its aliases on NTFS and HFS+,
such as `GIT~1`, `gitmod~1` or `.git.`.

| File | Refused if |
| --- | --- |
| `.git` | it is any component of the path |
| `.gitmodules` | it is a directory, symlink or submodule; or `git fsck` refuses a name or value in it, such as `..`, `url = -x` or `update = !command`. At the root, also if `git fetch` or `git checkout` exits on it, as after a syntax error or `update = often`. |
| `.gitattributes` | it is a directory or submodule, has a line of more than 2,047 bytes, or exceeds 100 MiB |
| a symlink | the target is empty, exceeds 4,095 bytes or contains NUL |
| a submodule | the content is not a nonzero id of 40 or 64 lower-case hex digits |

A put without a mode that would give such content to an existing symlink or submodule is a conflict, `mode_mismatch`. Pass the mode `file` to replace it.

An earlier release may have saved such a file. It can be read and deleted.
An export omits that version with a warning, and the path stays as the branch had it.
An export also omits a version that does not decode, a path of 4,096 bytes, which git cannot check out, and a submodule whose id has the wrong length for the repository or names a blob or tree.
