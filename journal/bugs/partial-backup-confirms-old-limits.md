# Limits from a partial backup rejected series

- **Found by** a review of the code.
- **How it showed.** A backup had a gap over the limits. In the restored cluster, nodes confirmed the limits that were left. A raised one may have been in the gap, and a sender drops the rows of a 400.
- **Cause.** A mark did not say whether anyone had accepted its gap.
- **Fix.** It does. Under a mark that nobody has accepted, the limits are not confirmed until `holes settle`.
- **Cost.** Until then new series are admitted with no cap. A control of 0.7.0 drops the new field, and the limits then apply at once.
- **Tests.** `TestLimitsFromAPartialBackupRejectNothingUntilTheyAreSettled` and `TestTheMarksOfAPartialBackupSayThatNobodyAcceptedThem`.
