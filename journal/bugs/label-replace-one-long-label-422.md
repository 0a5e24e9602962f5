# One long label made `label_replace` a 422

- **Found by:** an independent test of queries.
- **Showed as:** `sum by (x) (label_replace(m, ...))` over 20,000 series was refused at 128 MiB, because one series had a label of 1.5 kB.
- **Cause:** every series was charged for the longest value of the source label.
- **Fix:** while no series has been multiplied, a made label is charged by the total length of its sources. The work that decides on pacing is counted the same way.
- **Cost:** none. The total comes from the pass that finds the longest value.
- **Test:** `TestOneLongLabelIsNotChargedForEverySeries`, which also requires a refusal where the long value is repeated.
