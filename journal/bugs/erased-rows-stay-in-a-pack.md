# An erasure was confirmed while a pack had the rows

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** One pack's syncs failed. `clean_tombstones` answered 204, and the pack kept the label for as long as the fault lasted.
- **Cause.** The part's mark was written but its bytes were not cleared, and the listing left the marked part out.
- **Fix.** That of [the same bug for a tenant](purged-tenant-called-gone-too-early.md). The call answers 503, and names the part.
- **Test.** `TestATenantIsFoundInAPackThatCannotBeSynced`.
