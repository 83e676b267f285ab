# The advice of a refused save looped, or published more

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** The advised exclusion had no effect under a negated pattern. The advised `save --include` lacked `--resolved`, the message and the paths, so it failed or published every edit.

**Cause.** A `.gitignore` overrides `.cutlog/exclude`. The advice was built from the included paths alone.

**Fix.** Both refusals consult `.cutlog/exclude` by itself. The advice repeats the paths, `--resolved`, the agent and the message.

**Cost.** Under a negated pattern, an excluded file is still named in a warning.

**Test.** `TestAdvisedExclusionWorksUnderANegatedPattern`, `TestAdvisedInclusionKeepsTheArgumentsOfTheSave`.
