# A gap that d3e39d4 recorded may have times that are too narrow (open)

- **Found by** a review of the code. No test shows it, and it was not reproduced.
- **How it would show.** d3e39d4 could narrow the time bounds of writes after damage to an index. If it then lost those writes, its backup's gap has the narrow times, and a restore marks only those. An answer beside them is short and unmarked.
- **Considered, and not tried.** Widening each such gap to its days. A manifest does not name the release that wrote it, so the gaps of later ones that list no writes would be widened too.
