# A long filter beside many selectors passed the memory budget

- **Found by:** a review of the code.
- **Showed as:** one request for series, with 9,000 `match[]` and an `extra_filters[]` of 10,000 matchers, took a node of 256 MiB to 759. It ran for 20 s with a timeout of 5. One for exemplars took 825 MiB.
- **Cause:** each selector gets a copy of every filter, and the text was charged only once.
- **Fix:** a call pays for those copies before it makes them. Both requests get a 422 at once.
- **Cost:** none without filters.
- **Test:** `TestAFilterIsChargedForEachSelector`.
