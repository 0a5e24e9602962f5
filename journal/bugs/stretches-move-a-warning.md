# A warning cited another place when its query was run in stretches

- **Found by:** independent tests of queries.
- **Showed as:** two places in a query raised the same warning. A node with little memory cited the line and column of one, and a node with much the other.
- **Cause:** the engine keeps one warning for each text, with the place that raised it last. The last stretch may reach only one of the places, and a subquery may be
  computed first.
- **Fix:** when the notes of parts are merged, the place wins that the engine would evaluate last in the whole query.
- **Cost:** a query is parsed once more if two of its parts have the same note.
- **Test:** `TestAWarningCitesTheSamePlaceInStretches`.
