# A truncated retry gave a definite error for an applied save

**Found by** an independent tester (a model) of the clients. A save's response was lost, and the upload of its retry was cut short. The caller got `invalid_argument`, which says that the change never appears.

**Cause.** The gateway classed a body that ended early as a bad argument. net/http does the same for a header that ends early, which the search for similar cases found.

**Fix.** Both are `unavailable`.

**Cost.** None.

**Tests.** `TestRequestsAreObeyedOrRefused`; in Python, `test_save_applies_once_wherever_an_attempt_ends`.
