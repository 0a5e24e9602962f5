# Paying as a query goes

A query pauses between steps, between series and within slow matches, and is charged for every label that it makes.
[The bug](bugs/label-replace-stops-others-writes.md) has the reasons.
