// Package checkpoints runs the attempts at checkpoints, writes their markers, and trims what they cover.
//
// docs/internals/archive.md has the steps of an attempt. One attempt runs at a time, and a new leader starts a new one.
// CUTLOG_CHECKPOINT_INTERVAL in the sequencers' environment, such as "5s", replaces the interval of 20 s.
// CUTLOG_RESTORE_POINT_INTERVAL replaces the hour between restore points, and so scales their lifetimes, the grace
// period and the scrub.
//
// # Markers
//
// Before an attempt, the leader fetches the newest marker. It stops if a linearizable read that began after the fetch
// lacks that checkpoint. A marker names its predecessor by hash. The deletion of earlier markers frees their keys,
// so a creation counts only if a listing after it shows no later marker.
//
// The archive's first object names the history ID, and a leader that finds another writes nothing. A cluster with a
// checkpoint also writes nothing to an archive that lacks both that claim and its last marker, such as an unmounted
// directory. If only the marker is missing or corrupt, the leader writes it again.
//
// # Deletion
//
// The horizon is the last hourly restore point that is at least an hour old. A dropped point stays listed until the
// horizon reaches the checkpoint that dropped it. When the horizon advances, the leader deletes the objects of attempts
// through the horizon that no listed checkpoint names or reserves, and the markers of unlisted checkpoints. No later
// checkpoint can name them, so a deposed leader does no harm.
// A deletion reads the pins after its marker, and keeps their objects.
//
// The first checkpoint that has collected the generation of "gc --now" or "redact" drops the points that can
// hold its content, and becomes the horizon. A point from before a redaction's first position stays. For a third of an
// hour the deletion is then repeated, because an upload that its sender has abandoned can still arrive.
//
// A listed checkpoint or a pin that cannot be read keeps the objects of its attempt and of all earlier ones.
//
// # Damage
//
// A check compares every listed checkpoint with a listing of the archive. A pass reads every file and compares its
// checksum. A check confirms what a pass suspects, and a Raft command records the result. A rebuild is an attempt whose
// jobs continue the newest intact checkpoint, or an empty one. If it fails, checkpoints continue with the damage, and it is
// repeated with a growing delay. Trimming stays held until it succeeds, or an operator accepts the damage.
//
// An operator's consent to a loss names a shard, a position, and the boot ID of each of the shard's servers. The leader
// passes it to a job only after the job has failed on every running member of the group, because one may have the
// content in its cache. The job itself asks the other running members before it writes a tombstone.
//
// # Collection
//
// A collection before position N keeps:
//
//   - the rows of the trees at N − 1 and at the tagged positions;
//   - each agent's last receipt, and the last deletion of each path, which can be the winner of a later conflict;
//   - whole copies of the files that exist at N, and the versions at the tagged positions, which may be deltas on each other;
//   - the heads at N − 1 and at the tagged positions.
//
// Attempts then follow each other without a pause, and each job does a bounded part of the work. A redaction uses the
// same steps, and replaces each redacted version with a tombstone.
package checkpoints
