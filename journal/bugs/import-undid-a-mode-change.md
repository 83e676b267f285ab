# Import undid a mode change

Found by an independent tester (a model) of import and export. Upstream squashed an exported `chmod +x`, an agent saved `chmod -x`,
and `import --replace` made the file executable again, with exit code 0.

The check for edits that cancel out compared only content hashes. It now also refuses if the source has a mode that the file had in between.
The cost is one export in that case.

Test: `TestImportKeepsAnUndoneModeChangeThatUpstreamSquashed`.
