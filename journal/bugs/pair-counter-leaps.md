# A pair's answer depended on where the query began

- **Found by:** independent tests of queries, with real data and of suspected bugs.
- **Showed as:** a `rate` of 3,338 for a counter that rises by 1, in an instant query and not in the graph. A reset that both twins saw counted twice,
  one at a switch was lost, a series ended while a twin had it, and a window with one row of each counted both. `rate` was also up to 5% low beside a
  switch, which the manual had come to allow. Native histograms were not levelled at all.
- **Cause:** twins were joined once over whatever rows a query had read, so its first rows were guessed at. A switch was judged by the incoming twin's
  rows alone, and the time that a target was down passed for its interval.
- **Fix:** each window is joined from its own rows. A counter's window comes from one twin if one saw all of it. Otherwise `pairs/handover.go`
  measures each switch on one twin's rows and matches resets between them, for floats and histograms alike. The engine takes one series for all steps,
  so `api/prom/joined.go` wraps its functions of a range, and makes an instant selector's series for its steps.
- **Cost:** a range query over pairs takes time in proportion to steps times rows in a window, also for `rate`. A window shorter than the scrape
  interval shows the spare twin's row where the leader has none.
- **Test:** `TestAnInstantOfAPairIsTheSameStepOfAnyRange`, `TestAPairCountsAsTheTwinThatSawEverything`, `TestAPairKeepsEachResetOnceAtASwitch`,
  `TestAPairsRateIsExactWhileEitherTwinIsAway`, and the tables in `pairs/pairs_test.go`.
- **Tried and dropped:** Reading some rows beyond each end and joining once cannot make `rate` exact: a change of phase leaves a step of up to one and
  a half intervals, across which Prometheus does not extrapolate. It would also have widened every query to days that it does not ask for.
