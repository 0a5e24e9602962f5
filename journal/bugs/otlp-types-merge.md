# Two OTLP streams that differed only in a type became one series

- **Found by** a review of the code.
- **How it shows.** A gauge and a sum of one name, or points with the attributes `200` and `"200"`, were saved in one series with a 200.
- **Cause.** The check for streams that share labels hashed only texts.
- **Fix.** It hashes the types of the metric and of the attributes too, in the point, its scope and its resource, so the second stream of a request is rejected.
- **Cost.** Those points are rejected as `bad_labels`. Other labels for them would split stored series.
- **Test.** `TestStreamsThatDifferOnlyInATypeShareNoSeries` and `TestSourcesThatDifferOnlyInATypeShareNoSeries`. The first fix missed scopes and resources, as an independent test showed (`otlp-source-types-merge`).
