# `save` guessed about copies of withheld files

**Found by** two independent testers (models) of the checkout fixes.

**Symptom.** With exit code 0, `save` published only the deletions of a directory that was renamed to a withheld name and edited. It published a withheld file that was rewritten and renamed, copied under another name, or taken out of its directory. It refused to delete an empty `__init__.py` if a newly ignored directory had one.

**Cause.** A resemblance decided whether a file was left out. A false match then split a move, and a missed one published a secret. Two earlier fixes tuned the matches, and three separate checks looked for split moves by name.

**Fix.** Only the identity of a path, or of its directory, withholds it. A resemblance by name or by lines refuses the save, with the commands that include or exclude the files. One check covers moves: a deletion is refused if a file has appeared in a withheld path, unless the save adds its name or content. Empty files are exempt.

Refusing every deletion while any path is withheld was rejected: it stops plain work beside an untouched `.env`. A file with a new name, a new inode and mostly new lines is a new file; nothing relates it to the withheld one.

**Cost.** Withheld directories are read once and listed by each scan, until they are ignored again. A copy of a withheld file needs one more command, and so can an unrelated file that resembles one.

**Test.** `test/syncs/withheld_copies_test.go`, `TestWithheldContentIsNotSavedFromAPathThatWasNeverIgnored`.
