# The undo of an unconfirmed deletion did not say that the rows were purged

- **Found by** an independent test, on real processes. No release has it.
- **How it showed.** After control was lost, a tenant that had long been purged was listed as unconfirmed like any other. `delete --undo` succeeded, and said that it could be read and written. Every row was gone.
  And `delete --now` of a tenant with an unconfirmed retention failed after 15 s, with the advice to repeat it, which could never help.
- **Fix.** The list and the undo's reply give the time before which rows stay gone. `delete --now` names `tenants confirm` at once.
- **Not chosen.** Refusing that undo. If the command that was lost is a reopening, only the undo keeps the rows that were saved after it.
- **Test.** `TestTheUndoOfAnUnconfirmedDeletionSaysWhatIsPurgedAlready` and `TestADeletionAtOnceNamesTheUnconfirmedPolicyThatHoldsUpItsPurge`.
