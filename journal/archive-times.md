# The time of archive members

With a constant time, extracting a second position over the first left make's outputs and Python's bytecode in place.

| Option | Verdict |
| --- | --- |
| The time of the file's change, or of the position | Older than a build that ran after the save, and wrong when going back to an earlier position. |
| Now, in whole seconds | Older than a build that ended in the same second. |
| Now, rounded up | tar and make warn about times in the future. |
| Wait for the next second | Adds 500 ms to every archive on average. |
| The PAX format throughout | The released Python client reads only GNU long names, and would truncate paths. |
| One global PAX header | Go's reader returns it as a member. |
| **A PAX header with nanoseconds before each GNU member** | Chosen. It is encoded once. |

Only the last was built. On 11,477 files the archive grew from 136 to 148 MB, and took 285, 400 and 308 ms, against 297, 320 and 252 ms with a fixed time (an overloaded machine).

Python compares size and whole seconds, so two archives within a second would still run old code. An archive with a `.py` file therefore ends only after its second.
`mtime` avoids both costs, and the Python client's `read_tree` passes it.

No header can help make if both archives are written before the first build. That needs `tar -m`.
