# A sum that could overflow was not the engine's

- **Found by:** a review of the records.
- **Showed as:** an infinity or NaN from the replicas, where the engine gives a number.
- **Cause:** the replicas add in no fixed order.
- **Fix:** they decline a sum or mean with a value so large that any order could overflow, and the engine adds in the order of the labels.
- **Cost:** such a query is slower.
- **Test:** `TestASumThatCouldOverflowIsTheEngines`.
