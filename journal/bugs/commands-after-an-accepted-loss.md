# Three commands mishandled an accepted loss

- **Found by** a trial on real processes, before any of them was released.
- **`tenants limits`** listed a limit of 111, although 222 had been confirmed and then lost. The read returned its gaps, and the caller dropped them. The list now has a warning for each.
  A node that restarted while that hole was open could not read the limits, and `/api/v1/status/limits` showed none. It now marks such a reply as partial, with the cause.
  The first fix took its warnings from the node's last reading of the limits. But a restore or an accepted loss changes no write, so the node did not read again. The call now looks for gaps itself, in the limits and in the tenant's recent rows.
- **`rules get`** showed the older version of a group, and dropped the API's `Warning` header. It now prints what there is and then fails, as `rules list` does.
- **`import-blocks`** reads its rows back, and took the partial answer for a passing failure, so it tried until `--patience` ended. It now counts the rows of a partial answer. If any are missing, the block still fails.
- **The kind.** An accepted loss makes a read succeed with gaps, and each of these callers knew only success and refusal. Two other callers drop their gaps on purpose:
  the count for `active_series` admits when in doubt, and the ruler's look for series that another group continues only decides on stale markers.
- **Tests.** `TestAfterAnAcceptedLossSettingsAreMarkedAndBlocksImport` and `TestANodeThatCannotReadTheLimitsSaysSo`.
