# A proxy's maintenance page made intact parts count as damaged

**Found by** an independent test of S3.

**How it showed.** nginx answered a ranged read with a 416, since its page was short. All three replicas took their parts for cut short.

**Cause, fix and cost** are those of [s3-page-saves-parts](s3-page-saves-parts.md).

**Test.** `TestAStaticPageIsNoAnswerToAnyRequest`.
