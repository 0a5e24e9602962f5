# A list did not mean what it means in Prometheus and Mimir

- **Found by:** an independent test, which followed other systems' reports from the field.
- **Showed as:** a rule that read `__meta_tenant_id` dropped all of a tenant's rows, with a 204. A list with YAML's `<<` was refused, and a node did not start with it.
- **Cause:** nothing set that label. Lists were rewritten as JSON by their syntax alone, which made `<<` a plain key, and a `modulus` of `0x10` a string.
- **Fix:** the label is set while the rules run. YAML's decoder reads each scalar as the type of its field, and merges are written out. The two systems use different versions of YAML, which disagree on a key with no value and on a key that comes before a `<<`. Those spellings are refused by name.
- **Cost:** None. While an upgrade rolls, nodes of 0.8.0 still read the label as empty.
- **Test:** `TestRulesReadTheTenantsNameAsInMimir`, and `TestADrawnSpellingMeansWhatItDoesToPrometheusAndMimir`, which loads each drawn list as both systems do.

This was reported as `tenant-id-rule-drops-all` and `merge-key-in-a-list-refused`.
