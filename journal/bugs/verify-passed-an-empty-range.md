# `verify --after` at the head reported a verified history

**Found by** a developer (a model), who listed it as a known issue.

**Symptom.** It printed "verified: 0 changes" and exited 0.

**Cause.** Only a start position beyond the head was refused.

**Fix.** The head is refused too. Without `--after`, an empty or fully collected history still passes, because the user has chosen no range.

**Cost.** A script that verifies incrementally must skip the command if the head has not moved.

**Test.** `TestStartPositionAtTheHeadIsRefused`.
