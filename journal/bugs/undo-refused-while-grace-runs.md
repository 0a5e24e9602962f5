# A deletion could not be undone while its grace ran on

- **Found by:** an independent test of [rule 15](old-control-revives-deletion.md), which caused it.
- **Showed as:** `tenants delete --undo` refused after a power cut, for as long as one of three nodes stayed away.
- **Cause:** every change of the rules waited for half the shards to be confirmed, and the count of the grace did not.
- **Fix:** that count stands still too. An undo needs only two members of those shards, sealed or not, and the error names the missing nodes.
- **Cost:** if control's disks and one member's are old copies, and the third member is away, such an undo can supersede a later change of another tenant's rule.
- **Test:** `TestADeletionIsUndoneAfterAPowerCutWhileANodeStaysAway` and `TestNoGracePassesWhileTheRulesCannotChange`.
