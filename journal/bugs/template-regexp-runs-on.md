# A template kept a core busy, and outlived its group

- **Found by** an independent test of rules.
- **How it shows.** `reReplaceAll "a*b|a"` over 64 KiB ran for minutes, and held up a stop.
- **Cause.** A replacement was charged for one search, and makes one for each match. No expansion looked at its context.
- **Fix.** Templates use the package `pattern`, which charges for each character that a search reads. Every charge looks at the context.
- **Cost.** Matches in templates cannot use the fastest of the matchers.
- **Test.** `TestAReplacementPaysForEachSearch` and `TestATemplateEndsWithItsContext`.
