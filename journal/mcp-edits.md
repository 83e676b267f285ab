# Text edits through MCP

A model sends UTF-8 with LF, and sometimes the arguments of another operation. The server saved whatever resulted: `delete` with `old_text` deleted the file.
Of the 32 cases of `TestSavesKeepTheFormatOrAreRefused`, 26 failed.

| Question | Options | Choice |
| --- | --- | --- |
| LF text for a CRLF file | Refuse, or convert | Convert. The intent is clear, and a refusal would cost a further call for most edits of such a file. |
| CRLF text for an LF file | Refuse, or convert | Refuse. A model writes a CR only on purpose, so dropping it would ignore an argument. |
| Matching `old_text` | Exact bytes first, then without CRs; or always without | Always without. In a mixed file, an exact match can be unique although the model meant the other line. |
| `é` for a file that is not UTF-8 | Guess Latin-1, or refuse | Refuse. The bytes do not tell Latin-1 from other encodings. |
| A deliberate change of format | A flag, or `content_base64` | `content_base64`, which exists. A model would set a flag to get past the refusal. |

The cost is that a text `put` over an existing file now reads that file.

The SDK decodes the arguments before a handler runs, and by then a lone surrogate is U+FFFD. So the handler checks the raw arguments with `jsontext`.
The gateway's saves were strict already, but its archive and tag bodies were not; they now share one decoder.

## The resulting rules

| Case | Result |
| --- | --- |
| An argument that the `op` does not take, a repeated argument, a lone surrogate, invalid UTF-8 | Refused. |
| `old_text` does not occur exactly once | Refused. Overlapping matches count, and LF matches CRLF. With `replace_all`, every match is replaced, and there must be one. |
| A CRLF file | LF in the text becomes CRLF. |
| An LF file | Text with CRLF is refused. |
| A file with only CR endings | Text with LF is refused. |
| Mixed line endings | An edit takes the ending of the lines that it touches. If those are mixed, or for `put`, text with one kind of ending is refused. |
| A byte order mark | `put` and `edit` keep it, except in the target of a symlink. An edit cannot add one. |
| A file that is not UTF-8 | Only ASCII text is accepted; for a binary or UTF-16 file, none. |
| A symlink or submodule | Refused without `mode`: its own mode changes the target, and `file` replaces it. |
