# Three alerts, the dashboard and the image

An independent test of the manual found these (R25 is in [silent-alerts](silent-alerts.md)). The fixes cost two more metrics.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `StemmaControlDown` was silent while no node reached control | Only control said whether it was active | Each node exports `stemma_node_control_silence_seconds`, and the least of those counts too | `deploy/alerts_test.yml` |
| `StemmaDiskFailing` was silent on a failed node with nothing to write | Its metric ignores the trial file | The health `failed` counts too | The same |
| A false `StemmaRowsOnOneCopy` from nodes that were cut off | The rule took the worst of all views | It leaves out unreachable nodes, and those whose `stemma_cluster_nodes_up` is below another's | The same, and `TestANodeExportsTheStatusOfTheCluster` |
| The dashboard counted 29 of 3 control processes | It had no variable for the cluster | Every selector has one | `TestDashboardQueriesParseAndKeepToOneCluster` |
| Its rates were empty at a scrape interval of a minute | Grafana assumes 15 s | Each has a least step of a minute, and `deploy/prometheus.yml` scrapes every 15 s | The same |
| `backup`, `restore` and `salvage` failed in the image | It had no `/tmp` | It has one | `TestTheImageHasATemporaryDirectory` |

Each test was seen to fail with its part of the fix removed. Neither Grafana nor a container build was run: the tests read the files, and run the step that makes the image's directories.
