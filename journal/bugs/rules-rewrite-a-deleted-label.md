# Rules wrote a leaked label again after its deletion

- **Found by** an independent test that followed the manual, with a Prometheus and a rule group. No release has it.
- **How it showed.** `stemma series show` said `erased`, but look-ups, logs, parts and the next backup had the label.
- **Cause.** The manual's call gave no `end`, so its block ended at once. The rules' series vanished, and their next evaluation wrote a stale marker for each. Relabelling does not apply to rules.
- **Fix.** The manual ends the block a day later. On real processes, an end an hour ahead left the label in no answer and no file.
- **Not chosen.** A later default. A block loses rows for good, so the caller should say for how long.
