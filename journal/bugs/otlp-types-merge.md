# Two OTLP streams that differed only in a type became one series

- **Found by** a review of the code.
- **How it shows.** A gauge and a sum of one name, or points with the attributes `200` and `"200"`, were saved in one series with a 200.
- **Cause.** The check for streams that share labels hashed only texts.
- **Fix.** It hashes the types of the metric and of the point's attributes too, so the second stream of a request is rejected.
- **Cost.** Those points are rejected as `bad_labels`. Other labels for them would split stored series.
- **Test.** `TestStreamsThatDifferOnlyInATypeShareNoSeries`.
