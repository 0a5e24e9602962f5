# A renamed OTLP attribute could merge with another

- **Found by:** an independent test of the change that reserved source labels.
- **Showed as:** `instance="x"` and `exported_instance="x"` became one series, and a point with both was rejected. It was never released.
- **Cause:** the rename did not look at names that had the prefix already.
- **Fix:** where the source lacks the label, those get the prefix again.
- **Cost:** such an `exported_instance` starts a new series at the upgrade. Where the source has the label, the two are [told apart by another](otlp-exported-merges.md).
- **Test:** `TestARenamedAttributeNeverPassesForAnother`.
