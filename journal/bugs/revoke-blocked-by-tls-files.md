# A revoked token kept working while a certificate would not load

- **Found by:** an independent test of the manual.
- **Showed as:** 200 for the revoked token and 401 for the new one, after a renewal that replaced only the certificate.
- **Cause:** all files were loaded as one unit.
- **Fix:** tokens, the cluster's certificates and the operator's are loaded apart, and an entry that is not understood no longer holds up the other
  tokens. `stemma_credentials_broken` has an alert.
- **Cost:** None.
- **Test:** `TestARevocationHoldsWhateverElseIsBroken`.
