# Closed segments filled the header budget

**Found by** an independent tester (a model) of the write path.

**Symptom.** A writer that closed its segments below 16 large headers stopped everyone's outcomes for 10 s at a time.

**Cause.** Resolvers never learned a segment's end, and kept the headers past it until they expired.

**Fix.** The leader responds to a request for a fully cut segment with `RetiredSegments`, and the resolver drops those headers.

**Cost.** One message after such a request.

**Tests.** `TestHeadersPastTheEndOfARetiredSegmentAreDropped`, `TestRequestPastTheEndOfAFullyCutSegmentGetsAResponse`.
