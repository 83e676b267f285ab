# The client of the slot tier

## Problem

A read was up to four exchanges, and a delta named its base by locators, so any content that the cache held could be a base. With slots, a read is one call, and a delta's base
must be the operation's own. That turns the cache from an optimization into something that can lose data: content cached under the wrong version gives an applied change that nobody can decode.

## Names in the cache

| Source of a name | Decision |
| --- | --- |
| An entry in an indexer's response | Trusted. |
| An entry that the caller passes to `ReadContent` | Not trusted. `Entry` is a public struct, and a caller can change its `Path` or `Version`. A hit by hash alone would attach the content to that name, so the reader asks an indexer, which sends no content if the hash matches. |
| The agent's own save, by sequence | Only once it is durable. Until then a later epoch can take the sequence. |
| The agent's own save, by position | Only if it applied. |

The cache stays on `golang-lru`. We read otter's design and did not measure it: its admission policy may reject a new item in favour of frequent ones, and an agent reads each file once, just before it needs it as a base.

## Sizes

Deltas began at 8 KiB, because each one cost a reader another exchange. It no longer does. In the slot store's benchmark, deltas from 1 KiB cut an indexer's content from 1,926 to 1,040 bytes for each campaign put.
Changing that constant nearly broke a stored format: the size limit of the S2 encoding was defined from it. A test of the encodings failed, and the limit is now its own constant.

Writers no longer end chains; indexers do. But an indexer's content is a cache, and after an eviction it pulls the chain from the logs, where a hot file would have no whole copy since its first version.
So a writer stores a version whole if its SHA-256 starts with a zero byte. That needs no state, and costs about 55 bytes a put.

## `latest` was a valid tag name

A released cluster may have a tag `latest`, and a build that reads `at=latest` must not silently get another tree.

| Option | Result |
| --- | --- |
| Reserve the name, with an upgrade step | A missed step gives wrong builds. |
| Ask the leader whether the tag exists | Then `latest` needs a leader, which defeats it. |
| **The first leader of this release records in the view whether the tag exists** | Chosen. There, a bare `latest` stays the tag. `min_position` and `ReadLatestFile` always mean a recent position. Elsewhere the name is refused for a new tag. |

## Large files

With content in the same response as the entry, the gateway would learn a file's size only after it had received it, and a scan could hold a 128 MiB file from every group. So pages, and the gateway's reads,
omit content above 1 MiB, and take a second call for it. The Go client's `ReadFile` is one call at any size.
