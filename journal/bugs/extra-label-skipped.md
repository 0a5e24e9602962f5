# A sender could make a node skip an extra label

- **Found by:** an independent test of the write paths.
- **Showed as:** a series with another customer's label, behind a gateway that sets two labels.
- **Cause:** the size of a replaced label was still counted, so the loop stopped as for a series that is too large, and the series, small by then, was
  accepted.
- **Fix:** all replaced labels go first, with their sizes. After that an overflow always refuses the series.
- **Cost:** None.
- **Test:** `TestEveryExtraLabelIsAppliedOrTheSeriesRefused`.
