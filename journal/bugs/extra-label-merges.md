# An extra label made two series of a request one

- **Found by:** an independent test of clients.
- **Showed as:** with `extra_label=job=x`, the rows of two jobs in one series, and a 2xx.
- **Cause:** the label that told them apart was replaced, and nothing compared the results.
- **Fix:** a request with extra labels remembers, for each series, a hash of what they replaced. A later series with the same labels and another hash is rejected as `bad_labels`, in every protocol.
  An import may have any number of series, so only 262,144 are remembered. The rest must all have had the same values replaced, or none, and so cannot be equal.
- **Cost:** a hash and 40 bytes for each series of such a request, up to 10 MiB. An import of more series, in which the replaced label varies, must be split.
- **Test:** `TestAnExtraLabelNeverMakesTwoSeriesOfARequestOne` and `TestAnExtraLabelJoinsNoSeriesOfALongImport`.
- **Not covered:** separate requests. To a node they are one sender's, whose label the gateway corrects, and that is what the parameter is for.
