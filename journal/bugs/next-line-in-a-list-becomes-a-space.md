# U+0085 in a list became a space

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** a list that had this character kept its series, and dropped the one with a space in its place.
- **Cause:** lists are stored as JSON and read as YAML. JSON leaves the character as it is, and YAML takes it for the end of a line.
- **Fix:** it is escaped before JSON is read as YAML, in lists that are already stored too.
- **Cost:** None.
- **Test:** `TestAValueIsStoredAsItIsMeant` and `TestADrawnSpellingMeansWhatItDoesToPrometheusAndMimir`.
