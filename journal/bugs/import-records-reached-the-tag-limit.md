# Import records reached the limit on tags

An independent tester (a model) of thresholds computed it, and one of operations showed it. Nobody can delete an import's records, and they count toward the 100,000 tags: 110 days at 300 imports a day.
At the limit, an import saved its changes and could not record its completion, which then blocked `gc`, exports and imports.

Fix: the records that end an import may exceed the limit by 1,024, so only a start record or an export's is refused.
Before it refuses one, the sequencer deletes the records of commits whose positions are all collected and that no command needs (`protocol.ListObsoleteRecords`). The refusal names `gc`.

Not chosen: a higher limit. Every import lists all tags several times.

Cost: a pass over all tags in the sequencer when the limit is reached. Records of directory imports are never removed. A file at the root that a removed import added no longer shows its repository.
The simulator does not reach the limit, so only a unit test covers this.

Test: `TestImportsContinueAtTheTagLimit`.
