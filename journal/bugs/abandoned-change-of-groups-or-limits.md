# An abandoned change of groups or limits undid a later one

- **Found by:** an independent test of recorded requests, as part of `abandoned-command-undoes-a-later-one`.
- **Showed as:** a frozen node woke, and carried out a load and a limit that had been interrupted and replaced.
- **Cause:** the node chose the version when it handled the request. Limits had no intents, so only the clock ordered a change that had failed.
- **Fix:** the command makes two calls. The first saves an intent, which changes nothing. The second makes that very version, and every change that began in between is above it.
- **Cost:** a rule file is sent and parsed twice, and a change of limits takes one more write. A client that makes one call, such as `mimirtool`, is protected only once its intent is saved.
- **Test:** `TestAnAbandonedChangeOfGroupsOrLimitsUndoesNoLaterOne`.
- **Not chosen:** comparing a version that the client has read. An unchanged load adds none, so it would not stop an earlier change.
