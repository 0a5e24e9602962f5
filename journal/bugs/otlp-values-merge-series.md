# OTLP points that differed in half a character, or beside an infinity, became one row

An independent test of clients found it. It has the cause, the fix and the tests of [lone surrogates in an import](lone-surrogates-merge-series.md).
