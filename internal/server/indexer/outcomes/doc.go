// Package outcomes sends outcomes from an indexer to clients, and finds a change by its agent and sequence.
//
// An outcome is sent as soon as the feed brings it. Nothing is queued for a subscription that has an old cursor or a
// full connection. It is served later from the first source that has what it lacks:
//
//  1. a resolver's memory (ReadOutcomes), which has the recent outcomes and each log's last change;
//  2. the agent's slot, which has the status and position of every change;
//  3. the resolvers' blocks, which have the conflicts. A backward scan of them also finds the receipts of a slot that
//     does not respond.
//
// Each source has its own queue and limit, so a subscription that waits for another group delays no other.
package outcomes
