# `replace-host` exited 0 and left fewer nodes in service

**Found by** two independent testers (models), of repair and of earlier leads.

**Vacancies.** Repair had regrouped without a dead host's indexers, and fills one vacancy each second. The command's removals deleted the other vacancies,
so their successors stayed spares for good. The removal of a vacant indexer now activates a spare, as that of an active one does.

**A host in service.** The command took any removed node of OLD as evidence of an interrupted run, and a rejoin leaves one. It then accepted a NEW
that was in service, removed OLD's nodes, and added none. No rule on the view is exact: an earlier `node remove` looks the same, and repair can give a true successor a duty.
So the command now records OLD in `hosts/NEW/replaced-host` before it adds a node, and accepts a NEW with a duty, or a gateway, only with that record.

**Cost.** An interrupted command resumes only with the same directory.

**Tests.** `TestRemovalOfAVacantIndexerActivatesASpare`, `TestHostInServiceIsRefusedAsAReplacement`.
