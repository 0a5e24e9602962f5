# An empty rule file stopped the load of all the others

- **Found by** loading 337 public rule files, from the monitoring mixins and Awesome Prometheus Alerts. 67 are only `null`.
- **How it showed.** `rules load` checks every file first, and refused one that was empty or had only comments, `---` or `null`.
- **Cause.** The parser is our own, so that it can name lines and bound its work, and nothing compared it with Prometheus's.
- **The same kind.** Reading Prometheus's parser showed more files that promtool takes and we refused: an empty item in a list, a negative `limit`, a `!!binary` value, a second document, an `expr` that gives a range vector or a string, and a group's label with a broken template.
- **Fix.** All of those load. The last three are mistakes, so they get a warning. The limits stay, with the names that cannot be part of a URL.
- **Options that lost.** Loading the later documents too would run rules that Prometheus never ran. Leaving a broken template for the evaluation would stop its whole group on a node of 0.7.1, so the alerting rules get the error's text as their own label at the load.
- **Tests.** `TestOddFilesLoadAsInPrometheus` and `FuzzAsPromtool` compare with the code behind `promtool check rules`. `TestFilesThatPrometheusToleratesLoadBesideTheOthers` runs such rules.
